#include "server/storage/scheduler.h"

#include "common/base/memory.h"

namespace metalog::storage {
namespace {

// Enough lookups to overlap their misses. What many more had prefetched would leave the cache unused.
constexpr size_t kGroupSize = 64;

}  // namespace

void Scheduler::assign(const std::vector<Replica*>& replicas) {
  static_assert(kSlots < kNowhere);
  slots_.clear();
  places_.assign(context_.state().shard_count(), kNowhere);
  for (Replica* replica : replicas) {
    places_[replica->shard()] = static_cast<uint16_t>(slots_.size());
    slots_.push_back({replica});
  }
  wake_all();
}

void Scheduler::choose_awake() {
  using Event = Replica::Wait::Event;
  all_ |= std::exchange(seen_checkpoints_, context_.checkpoints_done) != context_.checkpoints_done;
  all_ |= context_.log.has_damage();
  const uint64_t durable = context_.log.durable_position();
  awake_.clear();
  for (Slot& slot : slots_) {
    const Replica::Wait& wait = slot.wait;
    const bool may_change = all_ || wait.position <= durable || wait.event == Event::kTurn;
    if (!may_change && !context_.due(wait.time)) continue;
    slot.changed |= may_change;
    slot.wait = {};
    prefetch_memory(slot.replica);
    awake_.push_back(&slot);
  }
}

template <class Call>
void Scheduler::run(Slot& slot, Call call) {
  const Time others = std::exchange(context_.next_turn, kNever);
  call(*slot.replica);
  slot.wait.time = std::min(slot.wait.time, context_.next_turn);
  context_.wake_at(others);
}

void Scheduler::run_in_groups(Replica::Stage stage) {
  for (size_t first = 0; first < awake_.size();) {
    size_t end = first;
    size_t announced = 0;
    for (; end < awake_.size() && announced < kGroupSize; ++end) {
      announced += awake_[end]->replica->announce(stage, kGroupSize - announced);
    }
    for (size_t i = first; announced > 0 && i < end; ++i) {
      run(*awake_[i], [&](Replica& replica) { replica.serve(stage); });
    }
    // The replica that filled the group may have more.
    first = announced < kGroupSize ? end : end - 1;
  }
}

void Scheduler::poll() {
  using Stage = Replica::Stage;
  choose_awake();
  const bool all = std::exchange(all_, false);
  for (const Slot* slot : awake_) slot->replica->prefetch();
  for (const Stage stage : {Stage::kSettle, Stage::kAppend, Stage::kFetch}) {
    for (Slot* slot : awake_) run(*slot, [&](Replica& replica) { replica.prepare(stage); });
    if (stage != Stage::kSettle) run_in_groups(stage);
  }
  for (Slot* slot : awake_) {
    run(*slot, [&](Replica& replica) { replica.end_turn(all, slot->wait); });
  }
}

}  // namespace metalog::storage
