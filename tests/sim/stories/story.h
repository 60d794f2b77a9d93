// The fixture of the stories. Whatever a story expects itself, its whole history must also pass the checker.
#pragma once

#include <gmock/gmock.h>

#include "server/storage/replica/messages.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::ErrorCode;

// The messages that carry a shard's entries from one replica to another.
inline const std::vector<uint8_t> kEntries{storage::Replicate::kType, storage::Pulled::kType};

inline const Duration kUsualWindow = SequencerOptions().id_window;

// Repeats a change of members at engine 0 until it is done.
void carry_out(SimCluster& cluster, const wire::Command& command);
// No dial between the sides succeeds. It restarts the first side, to end the connections that exist.
void put_firewall(Network& network, const std::vector<Host*>& side, const std::vector<Host*>& other_side);
// Beyond mending: it flips a bit in both copies of the manifest.
inline void damage_index(SimDisk& disk) {
  const uint64_t half = disk.folder().find("index.manifest")->size() / 2;
  for (const uint64_t at : {uint64_t{30}, half + 30}) disk.flip_bit("index.manifest", at);
}

class Story : public testing::Test {
 protected:
  explicit Story(const ClusterOptions& options = {});
  void TearDown() override { EXPECT_EQ(cluster.verdict(), ""); }

  Client& engine(size_t index) { return cluster.engine(index); }
  Network& network() { return cluster.network(); }
  const ShardState& shard(ShardId id) { return cluster.state().shard(id); }
  std::vector<Host*> replicas_of(ShardId id) {
    std::vector<Host*> hosts;
    for (const Address replica : shard(id).replicas) hosts.push_back(&cluster.host_at(replica));
    return hosts;
  }

  // Expects success, and retries as a client would.
  SeqNum append(const std::string& tag, const std::string& id, AppendOptions options = {});
  std::vector<SeqNum> append_many(const std::string& tag, size_t count, size_t data_bytes = 0);
  void trim(SeqNum before, bool forget = false);
  // The engine forgets all that it knew, and all that it was doing.
  void restart_engine(size_t index);

  // Cuts the primary off until the shard has another.
  void fail_over(ShardId id);
  void make_primary(ShardId id, const Node& node);
  void await_new_leader(const Node& old_leader);

  // What a fresh engine gets if only this node may answer.
  Answer read_from(const Node& node, const std::string& tag);
  void expect_on_every_replica(const std::string& tag, const std::vector<SeqNum>& seqs);
  // Flips a bit in the first place where the node's disk has these bytes.
  static void corrupt(const Node& node, Bytes bytes);

  SimCluster cluster;
  std::string tag;        // On shard 0.
  std::string other_tag;  // On the last shard.

 private:
  size_t ids_ = 0;
};

}  // namespace metalog::sim
