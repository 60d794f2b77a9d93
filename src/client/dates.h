// An append's date: the newest trim point that its client knew. By that the cluster refuses an attempt which
// is so late that the ID of the call's record may be gone.
#pragma once

#include "common/base/types.h"

namespace metalog::client {

// Its times are real ones.
class Dates {
 public:
  // A call that is older may have had a record with its ID at its start, so it gets no new date.
  static constexpr Duration kRedatingTime = 10s;

  // Zero if an append should first ask.
  SeqNum date(Time now) const { return now < fresh_until_ ? trimmed_before_ : SeqNum(); }

  // From an answer that needed the quorum. After a restore it may be lower than the last.
  void renew(SeqNum trimmed_before, Time now) {
    constexpr Duration kLifetime = 1s;
    trimmed_before_ = trimmed_before;
    fresh_until_ = now + kLifetime;
  }

 private:
  SeqNum trimmed_before_;
  Time fresh_until_{};
};

}  // namespace metalog::client
