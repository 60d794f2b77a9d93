// Takes a loop's replicas through a turn. It polls only those that have work, and does their lookups in
// groups that span shards, so that the cache misses overlap however little each shard brings.
#pragma once

#include "server/storage/replica/replica.h"

namespace metalog::storage {

// Enough lookups to overlap their misses. What many more had prefetched would leave the cache unused.
inline constexpr size_t kGroupSize = 64;

class Scheduler {
 public:
  explicit Scheduler(Context& context) : context_(context) {}

  // These must live until the next call.
  void assign(const std::vector<Replica*>& replicas);
  // The shard's replica, or null.
  Replica* find(ShardId shard) const { return has(shard) ? slots_[places_[shard]].replica : nullptr; }

  // The shard's primary has sent a batch, or a cut has ordered more of it or a record that has a link here.
  void note_progress(ShardId shard) {
    if (has(shard)) slots_[places_[shard]].has_progress = true;
  }
  // The shard has any other message.
  void wake(ShardId shard) {
    if (has(shard)) slots_[places_[shard]].wait.time = {};
  }
  // The next turn polls every replica, and they do the work that isn't urgent too.
  void wake_all() { all_ = true; }

  // Settles what is ordered, and admits appends.
  void begin_turn();
  // The replica has been given a fetch since then.
  void join_turn(ShardId shard) {
    if (Slot& slot = slots_[places_[shard]]; !slot.is_awake) add_awake(slot);
  }
  // Answers the replicas' fetches, and does the rest of their work.
  void end_turn();

  void note_changed(size_t place) { slots_[place].changed = true; }
  // Visits the places, in the list that was assigned, of the replicas whose durable length or epoch may have
  // changed since the last call.
  template <class Visit>
  void take_changed(Visit visit) {
    for (size_t place = 0; place < slots_.size(); ++place) {
      if (std::exchange(slots_[place].changed, false)) visit(place);
    }
  }

 private:
  static constexpr uint16_t kNowhere = UINT16_MAX;

  struct Slot {
    Replica* replica = nullptr;
    Replica::Wait wait;
    bool changed = false;
    bool is_awake = false;
    bool has_progress = false;
  };

  bool has(ShardId shard) const { return shard < places_.size() && places_[shard] != kNowhere; }
  void choose_awake();
  void add_awake(Slot& slot);
  void follow();
  // Takes those that have woken since the last call up to their fetches.
  void prepare();
  // Notes when the replica asks for its next turn.
  template <class Call>
  void run(Slot& slot, Call call);
  void run_in_groups(std::span<Slot* const> slots, Replica::Stage stage);

  Context& context_;
  std::vector<Slot> slots_;
  std::vector<uint16_t> places_;  // In `slots_`, by shard.
  std::vector<Slot*> following_;
  std::vector<Slot*> awake_;
  size_t prepared_ = 0;  // At the front of `awake_`.
  bool all_ = false;
  bool is_thorough_ = false;  // This turn has all.
  uint64_t seen_checkpoints_ = 0;
};

}  // namespace metalog::storage
