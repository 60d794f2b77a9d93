// Decides when a shard gets a new epoch, and who its primary is. A failover only costs the pending entries a
// retry, so it suspects early.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"
#include "server/sequencer/health/progress.h"

namespace metalog {

class Failover {
 public:
  Failover(Env& env, const AwakeClock& clock, const State& tip, const Progress& progress);

  // The epochs to start now, in the entry that follows `tip`.
  // `slow_write` is how long even the quickest disks take, or zero if that is short.
  entry::ShardChanges review(MetaIndex commit, Duration slow_write);
  // The best of these replicas that has reported, in its present boot, that it holds the ordered length.
  std::optional<entry::Boot> choose(ShardId shard, std::span<const Address> among) const;
  // Logs why the shard's primary is about to lose it, though it hasn't failed.
  void tell_of_move(ShardId shard, const char* why) const { tell(shard, "gets another primary", why); }
  // How many primaries it has replaced because they failed.
  uint64_t count() const { return count_; }

 private:
  struct Watch {
    Epoch epoch;
    MetaIndex started;  // No earlier than the epoch's entry.
    Time since{};       // When that was committed.
    Offset length;
    Time moving{};   // When it last advanced, or had nothing to wait for.
    Offset owed;     // What was ordered
    Time owed_at{};  // when the primary's disk had last caught up with the `owed` before.
    int doublings = 0;
    Time quorate_at{};           // When a quorum was last heard and up to date.
    Time cold_at = Time{} - 1h;  // When it last began to wait for a replica that has its pages.
    Epoch hopeless;              // The last that began for want of those.
    // The primary took over from a slow one, and has not kept up since. So the cause is the shard's load.
    bool heavy = false;
  };
  struct Probation {
    Time until{};
    Duration length{};
    BootId boot{};
  };
  // The weights of the shards that a loop, and its node, are the primary of.
  struct Load {
    int loop = 0;
    int node = 0;
  };
  enum class Fault {
    kNone,
    kNoPrimary,
    kRestarted,
    kSilent,
    kStalled,
    kSlowDisk,
    kUnfit,
    kUnreachable,
    kSlow
  };

  bool nothing_new() const;
  void watch(ShardId shard, MetaIndex commit);
  std::optional<entry::Boot> end_hopeless_epoch(ShardId shard);
  Fault diagnose(ShardId shard) const;
  bool may_be_slow_writes(ShardId shard, Fault fault) const;
  Duration allowance_for_load(const ShardState& shard) const;
  bool is_only_behind(ShardId shard, Fault fault) const;
  bool has_enough_primaries(ShardId shard, Address replica) const;
  bool stalled(ShardId shard, Duration timeout) const;
  std::optional<entry::Boot> remedy(ShardId shard, Fault fault);
  std::optional<entry::Boot> replace(ShardId shard, Fault fault);
  bool awaits_warm_replica(ShardId shard, Address candidate, bool is_primary_better);
  std::optional<entry::Boot> first_primary(ShardId shard) const;
  std::optional<entry::Boot> warmer_primary(ShardId shard) const;
  void spread(entry::ShardChanges& entry);
  std::optional<entry::Boot> relieve(ShardId shard);
  void move_primary(ShardId shard, const entry::Boot& primary, entry::ShardChanges& entry);
  void tell(ShardId shard, const char* what, const char* why) const;
  const char* reason(ShardId shard, Fault fault) const;
  void blame(ShardId shard, Fault fault);
  void put_on_probation(ShardId shard, bool is_weak);

  bool able(ShardId shard, Address replica) const;
  bool excused(ShardId shard) const;
  bool out_of_room(ShardId shard) const;
  bool unfit(ShardId shard, Address replica) const;
  void find_cut_off_loops();
  bool would_be_missed_too(Address other, Address primary) const;
  // How many loops fail to connect to it, and one more if it fails to connect to a whole shard.
  size_t complaints(Address loop) const {
    return progress_.attendance().complaints(loop) + cut_off_.count(loop);
  }
  bool keeps_up(ShardId shard, Address replica) const;
  bool may_take_over(ShardId shard, Address replica) const;
  bool is_stronger(ShardId shard, Address replica, double times) const;
  bool is_full(Address loop) const { return progress_.strains().full_for(loop) > 0s; }
  bool is_known_as_weak(Address loop) const;
  bool is_steady(Address loop) const;
  bool on_probation(Address loop) const;
  Load load_of(Address loop) const;
  void add_load(Address loop, int weight);
  int weight_of(ShardId shard) const { return progress_.primary_weights().of(shard); }

  Env& env_;
  const AwakeClock& clock_;
  const State& tip_;
  const Progress& progress_;
  std::vector<Watch> watches_;
  std::map<Address, Probation> probations_;
  std::map<Address, Time> shed_at_;   // When each loop last shed a surplus, or was relieved.
  std::map<Address, Time> gains_at_;  // When each loop may get its next primary for the sake of balance.
  boost::unordered_flat_map<Address, int> loop_primaries_;
  boost::unordered_flat_map<Address, int> node_primaries_;
  std::set<Address> cut_off_;
  std::map<std::pair<Address, Address>, Time> missed_at_;  // By storage loop and the primary that it missed.
  Time spread_at_{};
  // As of the last review.
  bool restful_ = false;  // No shard had a fault, or entries that waited.
  uint64_t news_ = 0;
  MetaIndex index_;
  Time reviewed_{};
  uint64_t count_ = 0;
};

}  // namespace metalog
