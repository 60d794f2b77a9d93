#include "server/engine/roll_call.h"

namespace metalog::engine {
namespace {

// For a barrier, and for a round's answers.
constexpr Duration kPatience = 100ms;
constexpr Duration kLeastPause = 2ms;

}  // namespace

RollCall::Round RollCall::join(BarrierTicket ticket, Time deadline) {
  if (std::exchange(ticket_, ticket) <= context_.feed.passed_barrier())
    ask_at_ = context_.env.now + kPatience;
  wanted_until_ = std::max(wanted_until_, deadline);
  return wanted_ = next_;
}

// A newer member could be the only one to have an erasure, and it isn't asked.
bool RollCall::on_answer(Address from, const wire::TellErasureCount& told) {
  const State& state = context_.state();
  if (told.asked.boot != context_.env.boot || told.asked.round >= next_ ||
      told.incarnation != state.incarnations().current() || told.erasures > state.erasures().count() ||
      told.members_index > state.members_index())
    return false;
  answered_[from] = std::max(answered_[from], told.asked.round);
  Round least = told.asked.round;
  for (const Address loop : loops_of(state, Role::kStorage)) least = std::min(least, answered_[loop]);
  if (least <= passed_) return false;
  passed_ = least;
  ask_at_ = std::min(ask_at_, context_.env.now + kLeastPause);
  return true;
}

Time RollCall::poll() {
  Env& env = context_.env;
  const BarrierTicket passed = context_.feed.passed_barrier();
  if (ticket_ <= passed || wanted_ <= passed_ || env.now >= wanted_until_) return kNever;
  // There, each election would have every engine connect to every loop.
  if (context_.feed.upstream().in_large_cluster()) return kNever;
  if (std::exchange(passed_barrier_, passed) != passed) ask_at_ = env.now + kPatience;
  if (env.now < ask_at_) return ask_at_;
  context_.router.keep_direct_connections();
  const wire::AskErasureCount ask{env.boot, next_++};
  for (const Address loop : loops_of(context_.state(), Role::kStorage)) env.send(loop, ask);
  return ask_at_ = env.now + kPatience;
}

}  // namespace metalog::engine
