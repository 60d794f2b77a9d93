// A loop that has lost a file destroys nothing else before it knows of another copy.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

// The log is trimmed, and one record is held below the trim.
class LostFiles : public Story {
 protected:
  explicit LostFiles(const ClusterOptions& options = {}) : Story(options) {
    held = append(other_tag, "held", {.hold = wire::HoldChange::kHold});
    trim(append_many(cluster.tag_on(0, "trimmed"), 40, 4000).back() + 1);
    cluster.run_for(17s);
    for (size_t i = 0; i < 3; ++i) {
      kept.push_back(append(tag, mark(i), {.data = mark(i)}));
      append_many(cluster.tag_on(0, "filler"), 20, 4000);
    }
    kept.push_back(append(tag, "in a draft"));
    cluster.run_for(100ms);
  }

  static std::string mark(size_t number) { return text("mark number ", number); }
  static std::string table_of(const std::string& segment) {
    return "table" + segment.substr(segment.find('-'));
  }
  static std::string segment_with_own_mark(size_t node, const Folder& folder) {
    Folder segments = folder;
    segments.remove("drafts");
    return segments.file_with(mark(node));
  }

  void set_aside_on_each(const std::function<std::string(size_t, const Folder&)>& choose) {
    for (size_t i = 0; i < hosts.size(); ++i)
      aside.emplace_back(hosts[i], hosts[i]->disk().set_aside(choose(i, hosts[i]->disk().folder())));
  }
  void set_aside_on_each(const std::string& name) {
    set_aside_on_each([&](size_t, const Folder&) { return name; });
  }
  // Then nothing says where its batches lay.
  void set_aside_a_segment_and_its_table_on_each() {
    set_aside_on_each(segment_with_own_mark);
    set_aside_on_each([&](size_t node, const Folder&) { return table_of(aside[node].second.name); });
  }
  void expect_small_repairs() {
    ASSERT_TRUE(cluster.run_until("the repairs", [&] {
      return std::ranges::all_of(aside, [](const auto& lost) {
        return lost.first->disk().folder().find(lost.second.name) != nullptr;
      });
    }));
    for (Host* host : hosts)
      EXPECT_LE(host->metric("storage_pulled_bytes_total"), 2 * cluster.options().log.segment_bytes);
    cluster.power_cycle_all();
    expect_all_records();
  }
  void put_back() {
    for (const auto& [host, file] : std::exchange(aside, {})) host->disk().put_back(file);
  }
  void while_all_are_down(const std::function<void()>& action) {
    for (Host* host : hosts) host->crash();
    action();
    for (Host* host : hosts) host->boot();
  }
  void expect_all_to_wait(const std::string& why) {
    cluster.run_for(15s);
    for (Host* host : hosts) EXPECT_THAT(host->health().problem, HasSubstr(why));
  }
  void expect_all_records() {
    ASSERT_TRUE(cluster.settle());
    expect_on_every_replica(tag, kept);
    expect_on_every_replica(other_tag, {held});
  }

  const std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  SeqNum held;
  std::vector<SeqNum> kept;
  std::vector<std::pair<Host*, AsideFile>> aside;
};

TEST_F(LostFiles, ReplicasThatHaveEachLostAnotherSegmentMendEachOther) {
  while_all_are_down([&] { set_aside_on_each(segment_with_own_mark); });
  expect_small_repairs();
}

TEST_F(LostFiles, RunningReplicasDoSoWithoutARestart) {
  set_aside_on_each(segment_with_own_mark);
  expect_small_repairs();
  for (Host* host : hosts) EXPECT_THAT(host->reboot_reasons(), IsEmpty());
}

TEST_F(LostFiles, ALostIndexCostsNoCopyOfTheLog) {
  for (Host* host : hosts) {
    host->crash();
    host->disk().set_aside("index.manifest");
    host->boot();
    ASSERT_TRUE(cluster.settle());
    EXPECT_LT(host->metric("storage_pulled_bytes_total"), 4000);
  }
  expect_all_records();
}

TEST_F(LostFiles, NorDoesItIfThePeersHaveFreedLess) {
  for (const size_t peer : {1, 2}) hosts[peer]->crash();
  engine(0).start(Trim{kept[1]});
  cluster.run_for(17s);
  hosts[0]->crash();
  ASSERT_EQ(segment_with_own_mark(0, hosts[0]->disk().folder()), "");
  hosts[0]->disk().set_aside("index.manifest");
  for (Host* host : hosts) host->boot();
  ASSERT_TRUE(cluster.settle(30s));
  EXPECT_LT(hosts[0]->metric("storage_pulled_bytes_total"), 4000);
  expect_on_every_replica(other_tag, {held});
}

// Its base lies past a release, which the peers' held files would reflect only after another trim.
TEST_F(LostFiles, NorIfItsLastPassCameLaterThanThePeers) {
  const std::string released = cluster.tag_on(cluster.options().shards - 1, "released");
  const SeqNum last = append(released, "held", {.hold = wire::HoldChange::kHold});
  cluster.run_for(100ms);
  hosts[0]->crash();
  trim(last + 1);
  cluster.run_for(17s);
  ASSERT_TRUE(engine(0).insist(Release{.tag = released, .upto = last}).ok());
  hosts[0]->boot();
  cluster.run_for(20s);
  const SeqNum later = append(other_tag, "past the base");
  cluster.run_for(100ms);
  while_all_are_down([&] { hosts[0]->disk().set_aside("index.manifest"); });
  ASSERT_TRUE(cluster.settle(30s));
  expect_on_every_replica(other_tag, {held, later});
}

struct LostFilesOfNoCheckpoint : LostFiles {
  LostFilesOfNoCheckpoint() : LostFiles({.storage_nodes = 2, .index = {.table_postings = 4096}}) {}
};

TEST_F(LostFilesOfNoCheckpoint, AreMendedByReplicasThatAreAllStillLoading) {
  while_all_are_down([&] { set_aside_on_each(segment_with_own_mark); });
  expect_small_repairs();
}

TEST_F(LostFilesOfNoCheckpoint, CostNoneOfTheLaterBatchesThatAPeerHasLost) {
  while_all_are_down([&] {
    aside.emplace_back(hosts[0],
                       hosts[0]->disk().set_aside(segment_with_own_mark(0, hosts[0]->disk().folder())));
    corrupt(cluster.storage(1), mark(2));
  });
  expect_small_repairs();
}

TEST_F(LostFilesOfNoCheckpoint, CostNoLaterBatchesThoughThePeerHasTrimmedThem) {
  hosts[0]->crash();
  hosts[0]->disk().set_aside(segment_with_own_mark(0, hosts[0]->disk().folder()));
  engine(0).call(Trim{kept[2]});  // One witness is too few to confirm it.
  ASSERT_EQ(cluster.state().trims().before, kept[2]);
  cluster.run_for(17s);
  hosts[1]->crash();
  corrupt(cluster.storage(1), mark(2));
  for (Host* host : hosts) host->boot();
  ASSERT_TRUE(cluster.settle());
  restart_engine(1);
  EXPECT_THAT(engine(1).read(tag, kept[1]).seqs(), ElementsAre(kept[2], kept[3]));
}

TEST_F(LostFiles, AnotherSegmentOnEachReplicaCostsNothingOnceTheyAreBack) {
  while_all_are_down([&] { set_aside_a_segment_and_its_table_on_each(); });
  expect_all_to_wait("is missing");
  put_back();
  expect_all_records();
}

TEST_F(LostFiles, OneReplicaThatIsWholeAgainRefillsTheOthers) {
  while_all_are_down([&] { set_aside_a_segment_and_its_table_on_each(); });
  expect_all_to_wait("is missing");
  aside.resize(1);
  put_back();
  expect_all_records();
}

TEST_F(LostFiles, WhatFollowsAHoleOutlastsPeersThatAreLostDuringTheRefill) {
  const std::string filler = cluster.tag_on(0, "filler");
  kept.push_back(append(tag, "lost", {.data = mark(3)}));
  append_many(filler, 20, 4000);
  const Offset past_the_hole = shard(0).ordered.length;
  append_many(filler, 600, 4000);
  kept.push_back(append(tag, "last"));
  cluster.run_for(2s);
  hosts[0]->crash();
  SimDisk& disk = hosts[0]->disk();
  disk.set_aside(table_of(disk.set_aside(segment_with_own_mark(3, disk.folder())).name));
  bool has_the_hole = false;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    const auto pull = message.as<storage::Pull>();
    const bool is_later = pull && pull->shard == 0 && pull->from >= past_the_hole;
    has_the_hole |= is_later;
    return is_later ? Treatment::kDrop : Treatment::kDeliver;
  });
  hosts[0]->boot();
  ASSERT_TRUE(cluster.run_until("the hole to be filled", [&] { return has_the_hole; }));
  for (const size_t peer : {1, 2}) {
    hosts[peer]->crash();
    hosts[peer]->disk().wipe();
    hosts[peer]->boot();
  }
  network().remove_filter(filter);
  expect_all_records();
}

TEST_F(LostFiles, ARunningPeerThatMissesOneIsNoCopy) {
  set_aside_a_segment_and_its_table_on_each();
  cluster.storage(0).restart();
  cluster.run_for(2s);
  for (Host* host : hosts) EXPECT_THAT(host->health().problem, HasSubstr("is missing"));
  expect_all_to_wait("is missing");
  aside.resize(1);
  put_back();
  expect_all_records();
}

TEST_F(LostFiles, TheDraftsOrBothManifestsOfEveryReplicaCostNothingOnceTheyAreBack) {
  while_all_are_down([&] { set_aside_on_each("drafts"); });
  expect_all_to_wait("drafts is missing");
  put_back();
  ASSERT_NO_FATAL_FAILURE(expect_all_records());

  while_all_are_down([&] {
    for (const std::string name : {"manifest-a", "manifest-b"}) set_aside_on_each(name);
  });
  expect_all_to_wait("manifest");
  while_all_are_down([&] { put_back(); });
  expect_all_records();
}

TEST_F(LostFiles, TheFirstSegmentOfABootIsMissedToo) {
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  kept.push_back(append(tag, "newest", {.data = mark(3) + std::string(2 * kBlockBytes, 'd')}));
  cluster.run_for(100ms);
  while_all_are_down(
      [&] { set_aside_on_each([](size_t, const Folder& folder) { return folder.file_with(mark(3)); }); });
  expect_all_to_wait("is missing");
  put_back();
  expect_all_records();
}

TEST_F(LostFiles, ABadBlockInEveryOpenSegmentIsNotTakenForATornWrite) {
  cluster.power_cycle_all();
  for (size_t i = 3; i < 6; ++i) {
    kept.push_back(append(tag, mark(i), {.data = std::string(kBlockBytes, 'd') + mark(i) + "!"}));
    cluster.run_for(100ms);
  }
  cluster.run_for(1s);
  const auto flip = [&](const std::string& bytes) {
    for (const Node* node : cluster.nodes(Role::kStorage)) corrupt(*node, bytes);
  };
  while_all_are_down([&] {
    flip("mark number 4!");
    set_aside_on_each("outline");
  });
  expect_all_to_wait("ends before what it had synced");
  while_all_are_down([&] { put_back(); });
  cluster.run_for(15s);
  for (Host* host : hosts) EXPECT_EQ(host->metric("log_bad_blocks"), 1);
  while_all_are_down([&] { flip("lark number 4!"); });
  expect_all_records();
}

// The records are small, so each bad block has had several batches' headers.
struct OpenSegments : Story {
  OpenSegments() : Story({.log = {.segment_bytes = kMiB}}) {
    for (size_t i = 0; i < 90; ++i) {
      kept.push_back(append(tag, text(i), {.data = text("mark ", i, std::string(200, '.'))}));
      append(other_tag, text(i));
    }
    cluster.run_for(1100ms);
    for (const Node* node : cluster.nodes(Role::kStorage)) node->host().power_loss();
  }
  void expect_them_to_mend_each_other() {
    for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
    kept.push_back(append(tag, "after"));
    cluster.run_for(2s);
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      EXPECT_GE(node->host().metric("log_repaired_blocks_total"), 1);
      node->disk().options.unreadable.reset();
    }
    cluster.power_cycle_all();
    expect_on_every_replica(tag, kept);
  }

  std::vector<SeqNum> kept;
};

TEST_F(OpenSegments, WithDifferentBadBlocksMendEachOther) {
  for (size_t i = 0; i < 3; ++i) corrupt(cluster.storage(i), text("mark ", 30 * i, '.'));
  expect_them_to_mend_each_other();
}

TEST_F(OpenSegments, WithDifferentUnreadableSectorsMendEachOther) {
  for (size_t i = 0; i < 3; ++i) {
    SimDisk& disk = cluster.storage(i).disk();
    disk.options.unreadable = {disk.folder().file_with("mark 0."), (2 * i + 1) * kBlockBytes,
                               (2 * i + 2) * kBlockBytes};
  }
  expect_them_to_mend_each_other();
}

TEST_F(OpenSegments, TakeNoOlderDraftForTheNewest) {
  for (size_t slot = 0; slot < 2; ++slot) cluster.storage(slot).disk().flip_bit("drafts", slot * kBlockBytes);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  expect_on_every_replica(tag, kept);
  expect_on_every_replica(other_tag, engine(0).read(other_tag).seqs());
}

TEST_F(LostFiles, ACopyThatBeganAtTheTrimPointKnowsThatItNeedsItsIndex) {
  trim(cluster.state().tail() + 1);
  cluster.run_for(17s);
  for (Host* host : hosts) {
    host->crash();
    host->disk().restore(Folder());
    host->boot();
    ASSERT_TRUE(cluster.settle());
  }
  cluster.run_for(1s);
  while_all_are_down([&] { set_aside_on_each("index.manifest"); });
  expect_all_to_wait("no index for it");
  while_all_are_down([&] { put_back(); });
  ASSERT_TRUE(cluster.settle());
  expect_on_every_replica(other_tag, {held});
}

TEST_F(LostFiles, APowerLossAtAnyPointOfGivingOneUpIsHarmless) {
  Host& host = *hosts[0];
  host.crash();
  const std::string name = host.disk().set_aside(segment_with_own_mark(0, host.disk().folder())).name;
  host.disk().set_aside(table_of(name));
  const Folder folder = host.disk().backup();
  for (size_t changes = 6; changes < 30 && !HasFailure(); changes += 2) {
    host.crash();
    host.disk().restore(folder);
    host.end_after_disk_changes(changes, Ending::kPowerLoss);
    host.boot();
    cluster.run_until("the power loss", [&] { return !host.up(); });
    host.boot();
    expect_all_records();
  }
}

TEST(ANewCluster, BeginsThoughANodeThatItNeedsHasADamagedAnchor) {
  SimCluster cluster({.storage_nodes = 2});
  cluster.storage(1).crash();
  SimDisk& disk = cluster.storage(0).disk();
  ASSERT_TRUE(cluster.run_until("an anchor", [&] { return disk.folder().find("anchor") != nullptr; }));
  cluster.storage(0).crash();
  disk.flip_bit("anchor", 20);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  EXPECT_TRUE(cluster.settle());
}

struct LostFilesOfTheOnlyCopy : LostFiles {
  LostFilesOfTheOnlyCopy() : LostFiles({.f = 0, .storage_nodes = 1}) {}
};

TEST_F(LostFilesOfTheOnlyCopy, EachCanBePutBack) {
  hosts[0]->crash();
  const Folder folder = hosts[0]->disk().backup();
  for (const auto& file : folder.files()) {
    SCOPED_TRACE(file.first);
    while_all_are_down([&] {
      hosts[0]->disk().restore(folder);
      set_aside_on_each(file.first);
    });
    cluster.run_for(300ms);
    while_all_are_down([&] { put_back(); });
    ASSERT_NO_FATAL_FAILURE(expect_all_records());
  }
}

TEST_F(LostFilesOfTheOnlyCopy, ADamagedIndexKeepsItsManifest) {
  SimDisk& disk = hosts[0]->disk();
  const Folder sound = disk.backup();
  const auto flip_every_run = [&] {
    for (const auto& [name, inode] : sound.files()) {
      if (!name.starts_with("index-") || !disk.folder().find(name)) continue;
      // Parity would mend a single page.
      for (uint64_t at = 100; at < inode->size(); at += kBlockBytes + 1) disk.flip_bit(name, at);
    }
  };
  flip_every_run();
  cluster.run_for(60s);
  expect_all_to_wait("the index is damaged");
  while_all_are_down(flip_every_run);
  expect_all_records();
}

}  // namespace
}  // namespace metalog::sim
