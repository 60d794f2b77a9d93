// After a start of all sequencers, a leader without a panel serves nothing until enough witnesses are up, and
// says so.
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;

struct AwaitedWitnesses : Story {
  AwaitedWitnesses() : Story({.storage_nodes = 12, .shards = 4, .release = second_release()}) {}
};

TEST_F(AwaitedWitnesses, AreNamedByTheStatusWhichCallsNoRunningNodeDownOrSafeToStop) {
  append(cluster.tag_on(3), "before");
  std::set<Address> absent;
  for (const ShardId shard : {0, 1}) {
    for (const Address replica : cluster.state().shard(shard).replicas) absent.insert(with_loop(replica, 0));
  }
  for (const Role role : {Role::kStorage, Role::kSequencer}) {
    for (const Node* node : cluster.nodes(role)) node->power_loss();
  }
  for (const Role role : {Role::kStorage, Role::kSequencer}) {
    for (const Node* node : cluster.nodes(role)) {
      if (!absent.contains(node->member.address())) node->boot();
    }
  }
  cluster.run_for(10s);
  const auto status = decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text).value();
  EXPECT_THAT(status.shards, Each(Field(&wire::ShardStatus::problem, HasSubstr("of these witnesses: "))));
  for (const wire::NodeStatus& node : status.nodes) {
    EXPECT_EQ(node.up, !absent.contains(node.member.address())) << node.member.name;
    EXPECT_FALSE(node.safe_to_stop) << node.member.name;
  }
}

using DamagedWitnesses = Story;

TEST_F(DamagedWitnesses, RefillAfterARestartOfAllThoughTooFewFollowTheMetalog) {
  const SeqNum record = append(tag, "before");
  cluster.run_for(2s);
  for (const size_t node : {0, 1}) {
    cluster.storage(node).crash();
    cluster.storage(node).disk().flip_bit("anchor", 30);
  }
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle(60s)) << cluster.unsettled();
  expect_on_every_replica(tag, {record});
}

}  // namespace
}  // namespace metalog::sim
