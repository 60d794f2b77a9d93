// What tells a late attempt of an API call from a new call. docs/protocol/late-calls.md has the whole.
#pragma once

#include "common/base/text.h"
#include "common/base/types.h"
#include "metalog/types.h"

namespace metalog::dispatcher {

// A client that still waits sends the call again at once, with `seq` as its `upto`.
inline client::Error needs_new_date(uint64_t tail) {
  return {.code = client::ErrorCode::kConflict,
          .retry = true,
          .seq = tail,
          .message =
              text("this attempt did nothing, since it may be a late one. Send it again with upto=", tail)};
}

struct CallDate {
  // A request without a date counts as new for this long after its arrival.
  static constexpr Duration kGrace = 500ms;

  // Whether the call must not replace what this record has set.
  bool precedes(uint64_t record, Time now) const {
    return upto && record > *upto && (!is_of_arrival || now >= arrived_after + kGrace);
  }
  client::Error refusal(uint64_t tail) const {
    if (!is_of_arrival) return needs_new_date(tail);
    return {.retry = true,
            .message = "nothing was done: the request was held up, and its target has changed meanwhile"};
  }

  Time arrived_after{};
  std::optional<uint64_t> since{};  // The trim point when the call began.
  std::optional<uint64_t> upto{};   // The tail at a moment at which its caller still waited.
  bool is_of_arrival = false;       // The caller gave no `upto`, so the engine has.
};

}  // namespace metalog::dispatcher
