#include "server/storage/scheduler.h"

#include "common/base/memory.h"

namespace metalog::storage {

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
  for (Slot& slot : slots_) {
    const Replica::Wait& wait = slot.wait;
    const bool is_busy = all_ || wait.event == Event::kTurn;
    const bool has_synced = wait.position <= durable;
    const bool has_progress = std::exchange(slot.has_progress, false) || has_synced;
    slot.changed |= is_busy || has_synced;
    if (is_busy || (has_progress && !wait.only_follows) || context_.due(wait.time)) {
      add_awake(slot);
    } else if (has_progress) {
      prefetch_memory(slot.replica);
      following_.push_back(&slot);
    }
  }
}

// Among many shards a batch has a record or two, and a whole turn would cost a follower more than those do.
void Scheduler::follow() {
  for (const Slot* slot : following_) slot->replica->prefetch_log();
  for (const Slot* slot : following_) slot->replica->prefetch_batches();
  for (Slot* slot : following_) {
    if (!slot->replica->follow(slot->wait)) add_awake(*slot);
  }
  following_.clear();
}

void Scheduler::add_awake(Slot& slot) {
  slot.wait = {};
  slot.is_awake = true;
  prefetch_memory(slot.replica);
  awake_.push_back(&slot);
}

template <class Call>
void Scheduler::run(Slot& slot, Call call) {
  const Time others = std::exchange(context_.next_turn, kNever);
  call(*slot.replica);
  slot.wait.time = std::min(slot.wait.time, context_.next_turn);
  context_.wake_at(others);
}

void Scheduler::run_in_groups(std::span<Slot* const> slots, Replica::Stage stage) {
  for (size_t first = 0; first < slots.size();) {
    size_t end = first;
    size_t announced = 0;
    for (; end < slots.size() && announced < kGroupSize; ++end) {
      announced += slots[end]->replica->announce(stage, kGroupSize - announced);
    }
    for (size_t i = first; announced > 0 && i < end; ++i) {
      run(*slots[i], [&](Replica& replica) { replica.serve(stage); });
    }
    // The replica that filled the group may have more.
    first = announced < kGroupSize ? end : end - 1;
  }
}

void Scheduler::prepare() {
  using Stage = Replica::Stage;
  const auto slots = std::span(awake_).subspan(std::exchange(prepared_, awake_.size()));
  for (const Slot* slot : slots) slot->replica->prefetch();
  for (const Stage stage : {Stage::kSettle, Stage::kAppend, Stage::kFetch}) {
    for (Slot* slot : slots) run(*slot, [&](Replica& replica) { replica.prepare(stage); });
    if (stage == Stage::kAppend) run_in_groups(slots, stage);
  }
}

void Scheduler::begin_turn() {
  choose_awake();
  follow();
  is_thorough_ = std::exchange(all_, false);
  prepare();
}

void Scheduler::end_turn() {
  prepare();
  run_in_groups(awake_, Replica::Stage::kFetch);
  for (Slot* slot : awake_) {
    run(*slot, [&](Replica& replica) { replica.end_turn(is_thorough_, slot->wait); });
    slot->is_awake = false;
  }
  awake_.clear();
  prepared_ = 0;
}

}  // namespace metalog::storage
