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
  // Whether the call must not replace what this record has set.
  bool precedes(uint64_t record) const { return upto && record > *upto; }

  Time arrived_after{};
  std::optional<uint64_t> since{};  // The trim point when the call began.
  std::optional<uint64_t> upto{};   // The tail at a moment at which its caller still waited.
};

}  // namespace metalog::dispatcher
