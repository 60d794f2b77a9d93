// The inside view. It reads every message as it is sent, and so knows the committed metalog and what each
// replica claims, without taking part. It checks what no client could see.
#pragma once

#include <map>
#include <set>

#include "common/wire/batch.h"
#include "common/wire/feed.h"
#include "server/ordering/state.h"
#include "server/sequencer/raft/messages.h"
#include "sim/cluster/evidence.h"

namespace metalog::sim {

class Watcher {
 public:
  Watcher(World& world, Evidence& evidence);

  // At least as new as any engine's, relay's or storage loop's.
  const State& state() const { return state_; }
  MetaIndex last_cut() const { return last_cut_; }
  // Whether the metalog has taken in the host's present boot.
  bool registered(Host& host) const;
  // The newest report of the host's present boot on this shard, or null.
  const wire::ShardReport* report(Host& host, ShardId shard) const;
  // Whether it has reported an undamaged log of at least this length.
  bool holds(Host& host, ShardId shard, Offset length) const;
  bool reported_since(Host& host, ShardId shard, Time time) const;

  // For a cluster that trims by itself: puts each trim in the history, as if someone had asked for it.
  void record_trims() { recorded_trims_ = state_.trims(); }
  // As Trims::forgotten, for a tag whose records a release took at the trim point `released_at`, or zero.
  bool is_forgotten(Trims trims, SeqNum released_at, SeqNum marker, SeqNum next) const;
  // The trims that applied when this record was ordered.
  const Trims& trims_at(SeqNum seq) const { return std::prev(past_trims_.lower_bound(seq))->second; }
  // The trim point when this entry was ordered.
  SeqNum trim_point_at(ShardId shard, Offset entry) const {
    const auto later = trim_points_.upper_bound({shard, entry});
    return later == trim_points_.begin() || std::prev(later)->first.first != shard ? SeqNum(1)
                                                                                   : std::prev(later)->second;
  }
  // Every type of message that one node has sent another.
  const std::vector<uint8_t>& types_seen() const { return types_seen_; }

 private:
  // Only an erasure may change an entry.
  struct EntryHashes {
    uint64_t erased = 0;            // Of its erased form.
    std::optional<uint64_t> whole;  // Unless it has that form.
  };

  struct Reports {
    BootId boot{};
    std::map<ShardId, wire::ShardReport> shards;
    std::map<ShardId, Time> sent_at;
  };

  void see(const Host& from, const Message& message);
  void see(const Host& from, const wire::Update& update);
  void see(const wire::SnapshotPiece& piece);
  void see(const Host& from, const wire::Report& report);
  static std::vector<EntryHashes> hash_entries(Bytes entries);
  void see(const Host& from, const Batch& batch);
  void note_proposals(const raft::AppendEntries& append);
  void apply_proposals_behind(const State& published);
  void apply_in_order();
  void apply(Bytes entry);
  void check_domains();
  void check_cut_was_durable(ShardId shard);
  void record_new_trims();

  World& world_;
  Evidence& evidence_;
  State state_;
  MetaIndex last_cut_;
  std::optional<Trims> recorded_trims_;
  std::map<SeqNum, Trims> past_trims_{{SeqNum(), Trims()}};   // The last at each tail.
  std::map<SeqNum, SeqNum> id_points_;                        // At each forgetting, by how far that reached.
  std::map<std::pair<ShardId, Offset>, SeqNum> trim_points_;  // From each offset on.
  std::vector<uint8_t> types_seen_;
  std::map<MetaIndex, uint64_t> hashes_;
  std::map<MetaIndex, std::string> unapplied_;
  // What leaders have sent their followers, committed or not. By index and hash: the hash before, and the
  // entry.
  std::map<std::pair<MetaIndex, uint64_t>, std::pair<uint64_t, std::string>> proposals_;
  std::map<MetaIndex, std::string> snapshots_;  // The parts seen so far.
  std::map<Address, Reports> reports_;
  std::map<std::tuple<ShardId, Epoch, Offset>, std::vector<EntryHashes>> batch_hashes_;
  // The longest log that each boot of a replica has reported as durable.
  std::map<std::tuple<ShardId, Epoch, BootId>, Offset> durable_;
  std::set<ShardId> spread_;  // As of the last entry, these outlast the loss of any failure domain.
};

}  // namespace metalog::sim
