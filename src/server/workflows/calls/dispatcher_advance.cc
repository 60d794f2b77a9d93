#include "server/workflows/calls/dispatcher.h"

namespace metalog::dispatcher {

using objects::Done;
using objects::from_callback;
using objects::Task;

uint64_t Dispatcher::rests_until_ms() const {
  if (partitions_.empty() || needs_functions() || calls_.scheduler().is_busy() || calls_.is_reviewing())
    return 0;
  const Time paced = calls_.limits().rests_until();
  if (paced <= context_.now()) return 0;
  uint64_t due_ms =
      paced == kNever ? Workflow::kNoTime : context_.log_time_ms() + (paced - context_.now()) / 1ms;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_whole() || partition->table().active() > 0) return 0;
    due_ms = std::min(due_ms, partition->table().first_due_ms());
  }
  return due_ms;
}

Task<Done> Dispatcher::advance(uint64_t to_ms) {
  const auto is_at_rest = [this] { return rests_until_ms() >= context_.wall_clock_ms(); };
  for (;;) {
    do {
      co_await from_callback<Done>(
          [&](const auto& done) { context_.after(200us, [done] { done(Done()); }); });
    } while (!is_at_rest());
    // The tables may yet lack a note that the test has appended, or the last call.
    const uint64_t changes = changes_;
    for (const auto& partition : partitions_) {
      if (!partition) continue;
      co_await from_callback<Done>(
          [&](const auto& done) { partition->soon_after_notes([done] { done(Done()); }); });
    }
    if (changes_ != changes || !is_at_rest()) continue;
    const uint64_t now_ms = context_.wall_clock_ms();
    if (now_ms >= to_ms) co_return Done();
    const uint64_t next_ms = std::min(rests_until_ms(), to_ms - 1) + 1;
    context_.skip_to(next_ms);
    calls_.limits().note_skip(std::chrono::milliseconds(next_ms - std::min(next_ms, now_ms)));
  }
}

}  // namespace metalog::dispatcher
