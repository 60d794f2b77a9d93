// The leader begins no copy that would fill the loop that takes it.
#include "server/storage/log/format.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

constexpr ShardId kShards = 8;
constexpr uint64_t kCapacityBytes = 8 * kMiB;
constexpr size_t kRecordBytes = 16 * kKiB;

class FourNodes : public Story {
 protected:
  explicit FourNodes(size_t at_first = 4, size_t scrub_rate = 0)
      : Story({.storage_nodes = at_first,
               .shards = kShards,
               .rebuild_after = 1s,
               .log = {.segment_bytes = 128 * kKiB,
                       .capacity_bytes = kCapacityBytes,
                       .scrub_bytes_per_second = scrub_rate},
               .index = {.table_postings = 1024}}) {}

  void fill_to(uint64_t percent) {
    for (size_t i = 0; stored_bytes(0) < kCapacityBytes * percent / 100; ++i)
      append_many(cluster.tag_on(i % kShards), 1, kRecordBytes);
    cluster.run_for(1s);
  }
  uint64_t stored_bytes(size_t node) {
    return static_cast<uint64_t>(cluster.storage(node).host().metric("log_stored_bytes"));
  }
  size_t replicas_on(size_t node) {
    size_t count = 0;
    for (ShardId id = 0; id < kShards; ++id)
      count += shard(id).has_replica(cluster.storage(node).member.address()) ? 1 : 0;
    return count;
  }
  void expect_every_shard_to_serve() {
    for (ShardId id = 0; id < kShards; ++id)
      EXPECT_TRUE(engine(0).call(append_of(cluster.tag_on(id), "later"), 1s).ok()) << id;
  }
};

TEST_F(FourNodes, RebuildNothingThatWouldFillThemUntilAFifthComes) {
  fill_to(80);
  cluster.storage(0).crash();
  cluster.run_for(10s);
  expect_every_shard_to_serve();
  for (const size_t node : {1, 2, 3}) EXPECT_LT(stored_bytes(node), kCapacityBytes * 9 / 10);
  const auto status =
      decode<wire::ClusterStatus>(engine(0).insist(wire::Command(wire::StatusCommand{})).text);
  EXPECT_THAT(status.value().additions.mistakes, ElementsAre(HasSubstr("no storage node has room")));
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  cluster.run_for(1s);
  EXPECT_EQ(replicas_on(0), 0);
}

TEST_F(FourNodes, RebuildAsManyReplicasAsFitAndTheRestAfterATrim) {
  fill_to(72);
  cluster.storage(0).crash();
  cluster.run_for(10s);
  EXPECT_EQ(replicas_on(0), 3);
  trim(SeqNum(cluster.state().tail().value / 2));
  cluster.run_for(10s);
  EXPECT_EQ(replicas_on(0), 0);
}

TEST_F(FourNodes, RefuseADrainThatDoesNotFitButNoReplacement) {
  fill_to(93);
  const Answer refused = engine(0).call(wire::Command(wire::DrainCommand{"store0"}));
  EXPECT_FALSE(refused.ok());
  EXPECT_THAT(refused.text, HasSubstr("room"));
  EXPECT_THAT(cluster.state().draining(), IsEmpty());
  carry_out(cluster, wire::ReplaceCommand{"store0", cluster.add_node(Role::kStorage).member});
  carry_out(cluster, wire::RemoveCommand{"store0"});
  expect_every_shard_to_serve();
}

struct ThreeNodesAtFirst : FourNodes {
  ThreeNodesAtFirst() : FourNodes(3) {}
};

TEST_F(ThreeNodesAtFirst, ReplaceALostOneByANodeThatWasAddedBefore) {
  fill_to(94);
  cluster.storage(0).crash();
  const Member added = cluster.add_node(Role::kStorage).member;
  ASSERT_TRUE(engine(0).insist(wire::Command(wire::AddCommand{added})).ok());
  cluster.run_for(5s);
  ASSERT_GT(replicas_on(0), 0);
  carry_out(cluster, wire::ReplaceCommand{"store0", added});
  cluster.run_for(5s);
  EXPECT_EQ(replicas_on(0), 0);
}

TEST_F(ThreeNodesAtFirst, NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved) {
  fill_to(76);
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  cluster.run_for(10s);
  cluster.storage(0).crash();
  cluster.run_for(10s);
  for (const size_t node : {1, 2, 3}) {
    EXPECT_LT(stored_bytes(node), kCapacityBytes * 92 / 100);
    EXPECT_THAT(cluster.storage(node).host().reboot_reasons(), IsEmpty());
  }
  EXPECT_EQ(replicas_on(0), 0);
  expect_every_shard_to_serve();
}

// The parameter is its place in the file.
struct UnreadableBlockOfAPackedFile : FourNodes, testing::WithParamInterface<uint64_t> {
  UnreadableBlockOfAPackedFile() : FourNodes(3, kMiB) {}
};

TEST_P(UnreadableBlockOfAPackedFile, IsPatchedOrTheFileIsFetchedAgain) {
  fill_to(40);
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  cluster.run_for(5s);
  const Node& node = cluster.storage(0);
  std::string file;
  for (const auto& [name, inode] : node.disk().folder().files()) {
    if (wal::is_packed(wal::parse_file_name(name).value_or(0))) file = name;
  }
  ASSERT_NE(file, "");
  node.disk().options.unreadable = Unreadable{file, GetParam() * kBlockBytes, (GetParam() + 1) * kBlockBytes};
  const auto is_replaced = [&] {
    return node.disk().folder().find("given-up-" + file) ||
           (node.host().up() && node.host().metric("log_repaired_blocks_total") > 0);
  };
  for (int i = 0; i < 4000 && !is_replaced(); ++i) cluster.run_for(10ms);
  ASSERT_TRUE(is_replaced());
  node.disk().options.unreadable.reset();
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
  EXPECT_EQ(node.host().metric("log_bad_blocks"), 0);
  expect_every_shard_to_serve();
}
INSTANTIATE_TEST_SUITE_P(Places, UnreadableBlockOfAPackedFile, testing::Range<uint64_t>(3, 19));

TEST_F(FourNodes, TakeADrainThatFits) {
  fill_to(60);
  carry_out(cluster, wire::DrainCommand{"store0"});
  expect_every_shard_to_serve();
}

TEST_F(FourNodes, TakeBackACopyWhoseRoomAnotherProgramHasTaken) {
  fill_to(30);
  const size_t no_copies = cluster.drop({.types = {storage::Pulled::kType}});
  cluster.storage(0).crash();
  cluster.run_for(3s);
  ASSERT_EQ(replicas_on(1), 8);
  SimDisk& disk = cluster.storage(1).disk();
  disk.options.capacity_bytes = disk.folder().used_bytes() + 64 * kKiB;
  cluster.run_for(2s);
  network().remove_filter(no_copies);
  cluster.run_for(10s);
  EXPECT_EQ(replicas_on(1), 6);
}

// The first shard has only held records that a trim has passed, and the disks set the limit.
struct AnIdleShardsHeldRecords : Story {
  static constexpr uint64_t kHeldBytes = 6 * kMiB;

  explicit AnIdleShardsHeldRecords(size_t nodes = 4)
      : Story({.storage_nodes = nodes, .shards = 4, .rebuild_after = 1s}) {
    append(tag, "first", {.hold = wire::HoldChange::kHold});
    trim(append_many(tag, kHeldBytes / kRecordBytes, kRecordBytes).back() + 1);
    cluster.run_for(20s);
    for (const ShardId id : {1, 2, 3}) append_many(cluster.tag_on(id), 20);
    for (Node* node : cluster.nodes(Role::kStorage))
      (shard(0).has_replica(node->member.address()) ? dead : spare) = node;
  }
  static void leave_free(const Node* node, uint64_t size_bytes) {
    node->disk().options.capacity_bytes = node->disk().folder().used_bytes() + size_bytes;
  }
  bool spare_has_it() { return shard(0).has_replica(spare->member.address()); }

  Node* dead = nullptr;
  Node* spare = nullptr;
};

TEST_F(AnIdleShardsHeldRecords, AreNotChargedToItsNeighbours) {
  for (Node* node : cluster.nodes(Role::kStorage))
    leave_free(node, node == spare ? kHeldBytes * 3 / 2 : kHeldBytes / 2);
  cluster.run_for(2s);
  dead->crash();
  cluster.run_for(10s);
  for (ShardId id = 0; id < 4; ++id) EXPECT_FALSE(shard(id).has_replica(dead->member.address())) << id;
}

struct HeldRecordsOfOneGroup : AnIdleShardsHeldRecords {
  HeldRecordsOfOneGroup() : AnIdleShardsHeldRecords(6) {}
};

TEST_F(HeldRecordsOfOneGroup, GoToNoNodeThatLacksTheRoom) {
  for (Node* node : cluster.nodes(Role::kStorage)) {
    if (!shard(0).has_replica(node->member.address())) leave_free(node, kHeldBytes * 9 / 10);
  }
  cluster.run_for(2s);
  dead->crash();
  EXPECT_FALSE(cluster.world().run_until([&] { return shard(0).replicas.size() > 3; }, 10s));
}

TEST_F(AnIdleShardsHeldRecords, LeaveANewcomerThatHasLostTheRoom) {
  const size_t no_copies = cluster.drop({.types = {storage::Pulled::kType}});
  dead->crash();
  ASSERT_TRUE(cluster.run_until("a rebuild", [&] { return spare_has_it(); }));
  leave_free(spare, kHeldBytes / 2);
  network().remove_filter(no_copies);
  cluster.run_for(15s);
  EXPECT_FALSE(spare_has_it());
}

class TwoLoopsEach : public Story, public testing::WithParamInterface<size_t> {
 protected:
  TwoLoopsEach()
      : Story({.storage_nodes = 4,
               .loops = 2,
               .shards = 4,
               .log = {.segment_bytes = 128 * kKiB,
                       .capacity_bytes = kCapacityBytes,
                       .scrub_bytes_per_second = 0},
               .index = {.table_postings = 1024}}) {}
};

TEST_P(TwoLoopsEach, ALargeShardGoesToTheLoopThatHasRoomForIt) {
  for (const ShardId large : {1, 2}) {
    for (size_t bytes = 0; bytes < kCapacityBytes * 55 / 100; bytes += kRecordBytes)
      append_many(cluster.tag_on(large), 1, kRecordBytes);
  }
  cluster.run_for(2s);
  carry_out(cluster, wire::DrainCommand{cluster.storage(GetParam()).member.name});
  // The next drain needs the room of the replicas that have only just moved back.
  carry_out(cluster, wire::AddCommand{cluster.storage(GetParam()).member});
  const wire::Command next = wire::DrainCommand{cluster.storage((GetParam() + 1) % 4).member.name};
  const Answer first = engine(0).insist(next);
  EXPECT_TRUE(first.ok()) << first.text;
  carry_out(cluster, next);
}
INSTANTIATE_TEST_SUITE_P(Drained, TwoLoopsEach, testing::Range<size_t>(0, 4));

}  // namespace
}  // namespace metalog::sim
