#include "server/sequencer/lifetime/forgetter.h"

namespace metalog {
namespace {

constexpr size_t kManyForgettings = 4096;
// Meanwhile the other shards hold back the conditions that the forgetting reaches.
constexpr Duration kPatience = 1s;
// A new epoch drops a shard's pending entries and restarts the timers of its failover. So a slow shard must
// get time for both before the next.
constexpr Duration kPauseAfterNewEpochs = 10s;

// Every node keeps a forgetting until a trim has passed the tail of its time. So once there are many, each
// waits until the log has grown by its share.
bool has_room_for_forgetting(const State& state) {
  const Trims& trims = state.trims();
  if (trims.forgettings.size() < kManyForgettings) return true;
  const uint64_t growth = state.tail() - trims.forgettings.back().at;
  return growth == 0 || growth * kManyForgettings > state.tail() + 1 - trims.before;
}

entry::Trim forgetting(const State& state, SeqNum before) {
  return {std::max(state.trims().before, before), before};
}

}  // namespace

void Forgetter::announce(SeqNum before) {
  const State& tip = raft_.tip();
  if (before <= std::max(tip.trims().forgotten_before(), SeqNum(1)) || tip.is_forgetting() ||
      clock_.now() < announce_at_ || !has_room_for_forgetting(tip))
    return;
  raft_.propose(entry::ComingForgetting{before});
  epochs_.clear();
  for (ShardId id = 0; id < raft_.tip().shard_count(); ++id) epochs_.push_back(raft_.tip().shard(id).epoch);
  ready_.clear();
  overdue_at_ = clock_.now() + kPatience;
}

void Forgetter::on_ready(wire::ReadyToForget ready) {
  if (ready.term != raft_.tip().term() || ready.before != raft_.tip().coming_forgetting() ||
      ready.boot != raft_.tip().boot_of(ready.loop))
    return;
  const Address loop = ready.loop;
  ready_[loop] = std::move(ready);
  poll();
}

bool Forgetter::waits_for(ShardId id) const {
  const ShardState& shard = raft_.tip().shard(id);
  if (shard.epoch == Epoch() || shard.epoch != epochs_[id]) return false;
  const auto ready = ready_.find(shard.primary);
  return ready == ready_.end() || ready->second.boot != shard.primary_boot ||
         std::ranges::count(ready->second.except, id) > 0;
}

void Forgetter::poll() {
  const State& tip = raft_.tip();
  if (!tip.is_forgetting() || tip.handover().stops_log) return;
  for (ShardId id = 0; id < tip.shard_count(); ++id) {
    if (waits_for(id)) return;
  }
  raft_.propose(forgetting(tip, tip.coming_forgetting()));
}

entry::ShardChanges Forgetter::end_overdue_epochs() {
  const State& tip = raft_.tip();
  entry::ShardChanges entry;
  if (!tip.is_forgetting() || clock_.now() < overdue_at_) return entry;
  for (ShardId id = 0; id < tip.shard_count(); ++id) {
    if (!waits_for(id)) continue;
    entry.changes.push_back({id, entry::Boot{tip.shard(id).primary, tip.shard(id).primary_boot}});
    announce_at_ = clock_.now() + kPauseAfterNewEpochs;
  }
  return entry;
}

}  // namespace metalog
