// Folders that are mixed up, renamed, or restored from a backup.
#include "common/actor/small_file.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

void swap_disks(Host& one, Host& other) {
  one.crash();
  other.crash();
  const Folder first = one.disk().backup();
  one.disk().restore(other.disk().backup());
  other.disk().restore(first);
  one.boot();
  other.boot();
}

// Leaves the folder as a release without labels wrote it. The host is left down.
void remove_label(Host& host) {
  host.crash();
  CHECK(host.disk().remove("owner").ok());
}

class Folders : public Story {
 protected:
  explicit Folders(const ClusterOptions& options = {.storage_nodes = 6}) : Story(options) {
    seqs = append_many(tag, 5);
    other_seqs = append_many(other_tag, 5);
    cluster.run_for(100ms);
    for (const Address replica : shard(0).replicas) ones.push_back(&cluster.host_at(replica));
    for (const Address replica : shard(1).replicas) others.push_back(&cluster.host_at(replica));
  }

  void swap_all() {
    for (size_t i = 0; i < ones.size(); ++i) swap_disks(*ones[i], *others[i]);
    cluster.run_for(2s);
  }

  void expect_everything() {
    expect_on_every_replica(tag, seqs);
    expect_on_every_replica(other_tag, other_seqs);
  }

  std::vector<SeqNum> seqs;
  std::vector<SeqNum> other_seqs;
  std::vector<Host*> ones;    // The replicas of `tag`,
  std::vector<Host*> others;  // and of `other_tag`.
};

TEST_F(Folders, ANodeOnAnothersFolderHaltsAndNamesTheOwner) {
  swap_all();
  EXPECT_THAT(ones[0]->halt_reason(), Optional(HasSubstr("the storage node " + others[0]->name())));
  swap_all();
  expect_everything();
}

TEST_F(Folders, UnlabelledOnesThatAreSwappedAreLeftAlone) {
  for (Host* host : cluster.hosts(Role::kStorage)) remove_label(*host);
  swap_all();
  EXPECT_THAT(ones[0]->health().problem, HasSubstr("may be another node's folder"));
  swap_all();
  expect_everything();
  // They have been adopted.
  swap_all();
  EXPECT_TRUE(ones[0]->halt_reason());
  swap_all();
  expect_everything();
}

TEST_F(Folders, ASequencerAndAStorageNodeLeaveEachOthersAlone) {
  Host& sequencer = cluster.sequencer(0).host();
  for (const bool labelled : {true, false}) {
    if (!labelled) remove_label(sequencer);
    if (!labelled) remove_label(*ones[0]);
    swap_disks(sequencer, *ones[0]);
    const uint64_t writes = sequencer.disk().counts().writes + ones[0]->disk().counts().writes;
    cluster.run_for(100ms);
    EXPECT_THAT(sequencer.halt_reason(), Optional(HasSubstr("storage node")));
    EXPECT_THAT(ones[0]->halt_reason(), Optional(HasSubstr("sequencer")));
    EXPECT_EQ(sequencer.disk().counts().writes + ones[0]->disk().counts().writes, writes);
    swap_disks(sequencer, *ones[0]);
    expect_everything();
    cluster.run_for(100ms);
  }
}

TEST_F(Folders, ASequencerLeavesAnotherSequencersAlone) {
  swap_disks(cluster.sequencer(0).host(), cluster.sequencer(1).host());
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.sequencer(0).host().halt_reason(), Optional(HasSubstr("the sequencer seq1")));
  swap_disks(cluster.sequencer(0).host(), cluster.sequencer(1).host());
  expect_everything();
}

class FoldersOfLoops : public Folders {
 protected:
  FoldersOfLoops() : Folders({.loops = 2}) {}
};

TEST_F(FoldersOfLoops, OneLoopLeavesAnothersAlone) {
  swap_all();
  for (const Host* host : ones) EXPECT_THAT(host->halt_reason(), Optional(HasSubstr("(loop ")));
  swap_all();
  expect_everything();
}

class FoldersAfterARebuild : public Folders {
 protected:
  FoldersAfterARebuild() : Folders({.storage_nodes = 4, .rebuild_after = 200ms}) {}
};

TEST_F(FoldersAfterARebuild, AnUnlabelledOneIsAdoptedOnceItsShardsAreWholeElsewhere) {
  remove_label(*ones[0]);
  cluster.run_until("the rebuild", [&] { return !shard(0).has_replica(ones[0]->address()); });
  ones[0]->boot();
  cluster.run_until("its adoption", [&] { return ones[0]->health().problem.empty(); });
  cluster.run_for(5s);  // It takes its share of the replicas again.
  EXPECT_THAT(*ones[0]->disk().list(), testing::Contains("owner"));
  expect_everything();
}

class FoldersAfterAMove : public Folders {
 protected:
  FoldersAfterAMove() : Folders({.shards = 4}) {
    for (ShardId id = 0; id < 4; ++id) append(cluster.tag_on(id, "each"), "a");
    cluster.run_for(100ms);
    EXPECT_TRUE(engine(0).insist(wire::AddCommand{cluster.add_node(Role::kStorage).member}).ok());
    cluster.run_for(5s);
    EXPECT_GT(cluster.storage(3).host().metric("storage_replicas"), 2);
  }
};

TEST_F(FoldersAfterAMove, UnlabelledOnesDoNotWaitForShardsThatHaveLeft) {
  for (const Node* node : cluster.nodes(Role::kStorage)) remove_label(node->host());
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  expect_everything();
}

TEST_F(Folders, ALabelThatCouldNotBeWrittenIsTriedAgain) {
  remove_label(*ones[0]);
  ones[0]->disk().options.unopenable = "owner.new";
  ones[0]->boot();
  cluster.settle();
  ones[0]->disk().options.unopenable.clear();
  cluster.run_for(2s);
  EXPECT_THAT(*ones[0]->disk().list(), testing::Contains("owner"));
}

TEST_F(Folders, AnAnchorOfVersionOneStillHolds) {
  Host& host = *ones[0];
  host.crash();
  const std::string point = encoded(cluster.state().origin()) + encoded(SeqNum(1000));
  const FileFormat format{0x434e414d, 1, cluster.world().cluster()};
  ASSERT_TRUE(replace_small_file(host.disk(), "anchor", format, point).ok());
  host.boot();
  cluster.run_for(1s);
  EXPECT_THAT(host.halt_reason(), Optional(HasSubstr("has seen record 1000")));
}

class StorageTwins : public Story {
 protected:
  // Where both reach the leader directly, the server's connections keep them apart.
  StorageTwins() : Story({.relays = 2}) { cluster.run_for(100ms); }

  // It has an empty disk, and from now on gets what is sent to the name.
  Host& start_twin_of(const Host& first) {
    return cluster.world().add_host("twin", first.address(), [this](Env& env) {
      return make_storage(env,
                          {cluster.state().members(), cluster.options().log, cluster.options().index, {}});
    });
  }
};

TEST_F(StorageTwins, TheNewcomerWaitsWhileTheIncumbentReports) {
  Host& first = cluster.primary(0).host();
  Host& twin = start_twin_of(first);
  for (int turn = 0; turn < 100; ++turn) {
    network().attach(turn % 2 == 0 ? first : twin);
    cluster.run_for(10ms);
    ASSERT_EQ(cluster.state().boot_of(first.address()), first.env().boot);
  }
  // The twin has missed half of the heartbeats, and may first complain of that.
  cluster.run_until("its complaint",
                    [&] { return twin.health().problem.find("yet to register") != std::string::npos; });
  EXPECT_EQ(cluster.state().boot_of(first.address()), first.env().boot);
}

TEST_F(StorageTwins, TheDisplacedOneHaltsForGood) {
  const std::vector<SeqNum> seqs = append_many(tag, 3);
  Host& first = cluster.primary(0).host();
  first.pause();
  Host& twin = start_twin_of(first);
  cluster.run_until("its registration", [&] { return cluster.watcher().registered(twin); });
  network().attach(first);
  first.resume();
  cluster.run_until("the halt", [&] { return !first.up(); });
  EXPECT_EQ(first.halt_reason(), kDisplaced);
  network().attach(twin);
  EXPECT_EQ(append(tag, "after"), seqs.back() + 1);
  EXPECT_TRUE(cluster.watcher().registered(twin));
}

}  // namespace
}  // namespace metalog::sim
