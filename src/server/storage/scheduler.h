// Takes a loop's replicas through a turn. It polls only those that have work, and does their lookups in
// groups that span shards, so that the cache misses overlap however little each shard brings.
#pragma once

#include "server/storage/replica/replica.h"

namespace metalog::storage {

class Scheduler {
 public:
  explicit Scheduler(Context& context) : context_(context) {}

  // These must live until the next call.
  void assign(const std::vector<Replica*>& replicas);
  // The shard's replica, or null.
  Replica* find(ShardId shard) const { return has(shard) ? slots_[places_[shard]].replica : nullptr; }

  // The shard has a message, or a cut has ordered more of it.
  void wake(ShardId shard) {
    if (has(shard)) slots_[places_[shard]].wait.time = {};
  }
  // The next turn polls every replica, and they do the work that isn't urgent too.
  void wake_all() { all_ = true; }
  void poll();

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
  };

  bool has(ShardId shard) const { return shard < places_.size() && places_[shard] != kNowhere; }
  void choose_awake();
  // Notes when the replica asks for its next turn.
  template <class Call>
  void run(Slot& slot, Call call);
  void run_in_groups(Replica::Stage stage);

  Context& context_;
  std::vector<Slot> slots_;
  std::vector<uint16_t> places_;  // In `slots_`, by shard.
  std::vector<Slot*> awake_;
  bool all_ = false;
  uint64_t seen_checkpoints_ = 0;
};

}  // namespace metalog::storage
