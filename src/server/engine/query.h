// What reads by tag and reads of the whole log have in common: a range, a snapshot and a page.
#pragma once

#include <algorithm>
#include <optional>

#include "server/engine/context.h"

namespace metalog::engine {

struct Query {
  // Also gives the caller the time to wait.
  void reset(const wire::Read& request, Caller& caller, const Env& env) {
    after = request.after;
    request.upto ? void(upto = *request.upto) : upto.reset();
    limit = std::min(request.limit, wire::kMaxPageRecords);
    backward = request.backward;
    wait_until = env.now;
    if (request.wait_ms == 0) return;
    // No sooner than its caller, who began before sending it, would say.
    wait_until = env.read_clock() + std::chrono::milliseconds(request.wait_ms);
    timeout = caller.deadline - env.now;
    caller.blocking = true;
    renew_deadline(caller, env.now);
  }
  // A blocking read's wait is for a record. For a barrier or a shard it waits about as long as any other
  // read, each time that it wakes, since this engine may be cut off from them.
  void renew_deadline(Caller& caller, Time now) const {
    constexpr Duration kLeastTimeout = 2s;
    caller.deadline = std::min(wait_until + timeout, now + std::max(timeout, kLeastTimeout));
  }

  SeqNum furthest() const { return std::max(after, upto.value_or(after)); }
  // A read within what is ordered already has its records without one.
  bool needs_barrier(const Context& context) const {
    return !upto || !context.may_serve() || furthest() > context.state().tail();
  }
  // But their data may have been erased. For that alone, a RollCall is as good as a barrier.
  bool must_hear_of_erasures() const { return limit > 0; }
  // After the barrier, if it needed one: sets `least`. False if the range lies `beyond` the tail.
  [[nodiscard]] bool pin(SeqNum tail, SeqNum barrier_tail) {
    least = upto ? *upto : std::max(after, barrier_tail);
    return furthest() <= tail;
  }
  Refusal beyond(SeqNum tail) const;
  bool waits(Time now) const { return now < wait_until; }
  // `last` is that of the last of the items.
  wire::Page page(const Caller& caller, SeqNum snapshot, Bytes items, SeqNum last, bool more) const {
    if (!backward) return {caller.request, snapshot, more ? last : std::max(after, snapshot), more, items};
    more = more && last > after + 1;
    return {caller.request, snapshot, more ? last - 1 : after, more, items};
  }

  SeqNum after;
  std::optional<SeqNum> upto;
  uint32_t limit = 0;
  bool backward = false;
  Time wait_until;
  Duration timeout{};  // Only a blocking read's.
  SeqNum least;        // The oldest snapshot that will do.
};

Refusal trimmed(SeqNum before);

}  // namespace metalog::engine
