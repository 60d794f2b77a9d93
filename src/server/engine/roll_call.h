// A read of what is ordered takes a barrier only to learn of erasures. While no barrier comes, the storage
// loops can stand in: an erasure returns only once one of them has it. See docs/protocol/erasing.md.
#pragma once

#include <map>

#include "common/wire/erasure.h"
#include "server/engine/context.h"

namespace metalog::engine {

class RollCall {
 public:
  // They rise, and zero names none.
  using Round = uint64_t;

  explicit RollCall(const Context& context) : context_(context) {}

  // For a read that has just taken this ticket. Once either has passed, the State has every erasure that
  // had returned by now.
  Round join(BarrierTicket ticket, Time deadline);
  bool has_passed(Round round) const { return round != 0 && round <= passed_; }
  // True if a further round has passed.
  [[nodiscard]] bool on_answer(Address from, const wire::TellErasureCount& told);
  Time poll();

 private:
  Context context_;
  Round next_ = 1;
  Round wanted_ = 0;
  Round passed_ = 0;
  std::map<Address, Round> answered_;  // By loops that knew of nothing new.
  BarrierTicket ticket_;               // The newest of those that have joined,
  Time wanted_until_{};                // and their last deadline.
  BarrierTicket passed_barrier_;
  Time ask_at_{};
};

}  // namespace metalog::engine
