// An append's date: a trim point that the log had reached before its call began. With a later one, the repeat
// of a record that is trimmed during the call would land again. With too early a one, a new call is refused.
#pragma once

#include <algorithm>

#include "common/wire/client.h"

namespace metalog::client {

// Its times are real ones.
class Dates {
 public:
  struct Beginning {
    Time time;
    SeqNum trimmed_before;  // As far as the client knew.
  };

  Beginning begin(Time now) const { return {now, trimmed_before_}; }
  // If not, an append first asks.
  bool is_fresh(Time now) const { return now < fresh_until_; }

  SeqNum date_of(const Beginning& call) const {
    if (call.trimmed_before >= trimmed_before_) return trimmed_before_;
    const auto trim = std::ranges::find_if(told_, [&](const wire::AgedTrim& told) {
      return told.age_us >= static_cast<uint64_t>(std::chrono::ceil<std::chrono::microseconds>(
                                                      std::max(told_at_, call.time) - call.time)
                                                      .count());
    });
    return trim == told_.end() ? call.trimmed_before : std::max(call.trimmed_before, trim->before);
  }

  // No later trim was acknowledged before the call, if the ages left after `asked_at`.
  SeqNum date_at_best(const Beginning& call, Time asked_at) const {
    return date_of({call.time + (told_at_ - asked_at) - wire::kAllowedAgeDelay, call.trimmed_before});
  }

  // From an answer that needed the quorum. After a restore it may be lower than the last.
  void renew(SeqNum trimmed_before, Time now) {
    trimmed_before_ = trimmed_before;
    fresh_until_ = now + wire::kDateLifetime;
  }

  // `now` must have been read after the message had come.
  void hear(std::vector<wire::AgedTrim> newest_first, Time now) {
    told_ = std::move(newest_first);
    told_at_ = now;
    trimmed_before_ = std::max(trimmed_before_, told_.front().before);
  }

 private:
  SeqNum trimmed_before_{1};
  Time fresh_until_{};
  std::vector<wire::AgedTrim> told_;
  Time told_at_;
};

}  // namespace metalog::client
