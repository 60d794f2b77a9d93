// A blocking read asks nothing while it sleeps, so on an engine that is cut off it would sleep through the
// records that others acknowledge. This takes a barrier now and then, to show that the engine would hear of
// them.
#pragma once

#include "server/engine/context.h"

namespace metalog::engine {

class Vigil {
 public:
  explicit Vigil(const Context& context) : context_(context) {}

  // Call it in each turn. If it says so, the sleepers are to be refused, so that they ask another engine.
  [[nodiscard]] bool has_lost_touch() {
    const Time now = context_.env.now;
    if (!context_.clients.has_blocking_reads()) {
      look_at_ = kNever;
      vain_looks_ = 0;
      return false;
    }
    if (look_at_ == kNever) look_at_ = now + kPeriod;
    if (now < look_at_) return false;
    look_at_ = now + kPeriod;
    if (ticket_ > context_.feed.passed_barrier()) {
      const bool hears = now - context_.feed.upstream().served_at() < kPeriod;
      return ++vain_looks_ >= (hears ? kMostVainLooksWhileItHears : kMostVainLooks);
    }
    ticket_ = context_.feed.request_barrier();
    vain_looks_ = 0;
    return false;
  }
  Refusal refusal() const { return context_.timed_out("the sequencers"); }
  Time next_timer() const { return look_at_; }

 private:
  static constexpr Duration kPeriod = 1s;
  // Longer than an election. Looks are counted, and not time, since the engine itself may have been paused.
  static constexpr uint32_t kMostVainLooks = 2;
  // While a publisher serves it, new records wake its reads, and the barrier may only have a slow way.
  static constexpr uint32_t kMostVainLooksWhileItHears = 10;

  Context context_;
  BarrierTicket ticket_;
  Time look_at_ = kNever;
  uint32_t vain_looks_ = 0;
};

}  // namespace metalog::engine
