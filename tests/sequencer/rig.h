// Real sequencers in the simulator, with fake storage loops and a probe that stands in for an engine. All
// along it checks that no two sequencers commit different entries, and that no barrier is stale.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "common/wire/admin.h"
#include "sequencer/peers.h"
#include "server/sequencer/sequencer.h"
#include "sim/world/world.h"

namespace metalog::test {

using sim::Host;

struct RigOptions {
  uint64_t seed = 1;
  size_t sequencers = 3;
  size_t stores = 3;
  ShardId shards = 3;
  uint8_t f = 1;
  std::vector<std::string> engines;  // That the sequencers' files name.
  bool scripted = false;             // No storage loop runs: the test makes their reports up.
  Retention retention;
  Duration id_window{};
  Duration rebuild_after = 60s;
  uint64_t snapshot_every_entries = 200;
};

class Rig {
 public:
  struct Answer {
    std::optional<wire::ErrorCode> error;
    SeqNum seq;
    std::string result;
  };

  // Returns once all sequencers vote and, unless it is scripted, all shards have primaries.
  explicit Rig(RigOptions options = {});
  ~Rig();

  // Starts a node that isn't a member yet.
  Member start(Role role, const std::string& name);
  // Starts a second process under its name, with an empty disk. The network then delivers to that one.
  Host& start_twin_of(const Host& sequencer);
  Host& host(Address address) const;
  StoreKnobs& knobs(const Host& store) { return knobs_[store.address()]; }
  // What its file says at its next boot.
  Policy& policy(const Host& sequencer) { return policies_[sequencer.address()]; }
  Duration& id_window(const Host& sequencer) { return windows_[sequencer.address()]; }
  std::vector<Member>& configured_members() { return options_.members; }
  void load(Duration append_every = 2ms);

  // The sequencer that serves the newest term, or null.
  Host* find_leader() const;
  Host& leader();
  // Those that are not the leader.
  std::vector<Host*> followers();
  bool all_vote() const;
  Host& primary(ShardId shard) const { return host(state().shard(shard).primary); }
  // What the probe has seen committed.
  const State& state() const { return metalog_->state; }
  MetaIndex highest_commit() const { return hashes_.empty() ? MetaIndex() : hashes_.rbegin()->first; }
  uint64_t epochs() const;

  // Whether every shard gets new records ordered within the limit.
  bool orders_within(Duration limit);
  // One round to all the sequencers.
  void ask_barrier();
  bool gets_barrier();
  Answer command(const wire::Command& command);
  wire::ClusterStatus status();
  wire::NodeStatus status_of(const std::string& name);
  // Repeats a change of members until it is done.
  bool complete(const wire::Command& command, Duration limit = 20s);

  sim::World world;
  std::vector<Host*> sequencers;
  std::vector<Host*> stores;
  Host* probe = nullptr;
  bool expect_halts = false;  // The test breaks the promises' conditions.
  bool expect_displaced = false;
  uint64_t barriers = 0;

 private:
  struct Round {
    MetaIndex at_least;
    std::map<BootId, wire::BarrierReply> replies;
  };

  void note_commit(MetaIndex index, uint64_t hash);
  void watch(const Message& message);
  void on_barrier_reply(const wire::BarrierReply& reply);

  SequencerOptions options_;
  std::map<Address, StoreKnobs> knobs_;
  std::map<Address, Policy> policies_;
  std::map<Address, Duration> windows_;
  std::optional<Subscriber> metalog_;
  std::map<MetaIndex, uint64_t> hashes_;
  std::map<uint64_t, Round> rounds_;
  uint64_t token_ = 0;
  std::map<uint64_t, Answer> answers_;
};

inline bool votes(const Host* sequencer) {
  return sequencer->up() && sequencer->metric("sequencer_voter") == 1;
}
inline bool leads(const Host* sequencer) {
  return sequencer->up() && sequencer->metric("sequencer_leader") == 1;
}

inline void restart(Host& host) {
  host.power_loss();
  host.boot();
}

inline void restart_with(Host& host, const sim::Folder& disk) {
  host.power_loss();
  host.disk().restore(disk);
  host.boot();
}

}  // namespace metalog::test
