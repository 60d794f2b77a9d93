// A read that fails proves nothing, and no replica gives up data before it is safe elsewhere.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

// The log is trimmed, one record is held below the trim, and the newest ones are in no checkpoint.
class BadReads : public Story {
 protected:
  explicit BadReads(const ClusterOptions& options = {.index = {.table_postings = 4096}}) : Story(options) {
    held = append(other_tag, "held", {.hold = wire::HoldChange::kHold});
    trimmed = append_many(tag, 60, 4000).back();
    trim(trimmed + 1);
    cluster.run_for(17s);
    kept = append_many(tag, 20, 4000);
    for (const std::string name : {"first", "second", "third"}) {
      kept.push_back(append(tag, name, {.data = "the " + name + " mark"}));
      for (const SeqNum seq : append_many(tag, 3, 4000)) kept.push_back(seq);
    }
    for (const SeqNum seq : append_many(tag, 20, 4000)) kept.push_back(seq);
    kept.push_back(append(tag, "in a draft"));
    cluster.run_for(500ms);
  }

  void set_fault(const std::optional<Unreadable>& fault) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unreadable = fault;
  }
  void restart_all() {
    for (const Node* node : cluster.nodes(Role::kStorage)) node->crash();
    for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  }
  void expect_all_records() {
    ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
    restart_engine(1);
    std::vector<SeqNum> found;
    while (found.size() < kept.size()) {
      const std::vector<SeqNum> page = engine(1).read(tag, found.empty() ? trimmed : found.back()).seqs();
      ASSERT_FALSE(page.empty());
      found.insert(found.end(), page.begin(), page.end());
    }
    ASSERT_EQ(found, kept);
    ASSERT_THAT(engine(1).read(other_tag).seqs(), ElementsAre(held));
  }
  // Each boot begins with the same files, and its reads fail from one read later on than the last one's.
  void fail_each_read_of_a_boot() {
    const std::vector<Node*> nodes = cluster.nodes(Role::kStorage);
    std::vector<Folder> folders;
    folders.reserve(nodes.size());
    for (const Node* node : nodes) folders.push_back(node->disk().backup());
    for (size_t after = 0;; ++after) {
      SCOPED_TRACE(text("after ", after, " reads"));
      for (size_t i = 0; i < nodes.size(); ++i) {
        nodes[i]->crash();
        nodes[i]->disk().restore(folders[i]);
      }
      const uint64_t failed_before = nodes[0]->disk().counts().failed_reads;
      set_fault(Unreadable{.after = after});
      restart_all();
      cluster.run_for(300ms);
      set_fault({});
      ASSERT_NO_FATAL_FAILURE(expect_all_records());
      if (nodes[0]->disk().counts().failed_reads == failed_before) return;
    }
  }

  SeqNum held;
  SeqNum trimmed;
  std::vector<SeqNum> kept;
};

TEST_F(BadReads, AtAnyPointOfEveryReplicasBootLoseNothing) { fail_each_read_of_a_boot(); }

struct BadReadsOfSmallRuns : BadReads {
  BadReadsOfSmallRuns() : BadReads({.index = {.table_postings = 16}}) {}
};

TEST_F(BadReadsOfSmallRuns, InEveryReplicasMergeLoseNothing) {
  set_fault(Unreadable{.name = "index-"});
  const std::string fresh = cluster.tag_on(0, "fresh");
  for (size_t i = 0; i < 200; ++i) {
    engine(0).start(append_of(fresh, text("id", i)));
    cluster.run_for(1ms);
  }
  EXPECT_GT(cluster.storage(0).disk().counts().failed_reads, 0U);
  set_fault({});
  expect_all_records();
}

struct BadReadsOfTheOnlyCopy : BadReads {
  BadReadsOfTheOnlyCopy() : BadReads({.f = 0, .storage_nodes = 1, .index = {.table_postings = 4096}}) {}
};

TEST_F(BadReadsOfTheOnlyCopy, AtAnyPointOfABootLoseNothing) { fail_each_read_of_a_boot(); }

TEST_F(BadReads, ThatLastOnEveryReplicaLoseNothing) {
  for (const char* name : {"index.manifest", "index-", "segment-", "drafts", "held-"}) {
    SCOPED_TRACE(name);
    kept.push_back(append(tag, name));
    set_fault(Unreadable{.name = name});
    restart_all();
    cluster.run_for(25s);
    set_fault({});
    ASSERT_NO_FATAL_FAILURE(expect_all_records());
  }
}

TEST_F(BadReads, ThatTheScrubsMeetOnEveryReplicaLoseNothing) {
  for (const char* name : {"segment-", "index-", ""}) {
    SCOPED_TRACE(name);
    set_fault(Unreadable{.name = name});
    cluster.run_for(25s);
    set_fault({});
    ASSERT_NO_FATAL_FAILURE(expect_all_records());
  }
}

TEST_F(BadReads, OfOneFileForGoodCostOnlyThatReplicaARefill) {
  const Node& node = cluster.storage(0);
  for (const std::string prefix : {"index.manifest", "index-", "segment-", "drafts", "anchor", "owner"}) {
    SCOPED_TRACE(prefix);
    node.crash();
    // The largest, so that a segment has data.
    std::string name;
    const Folder& folder = node.disk().folder();
    for (const auto& [other, inode] : folder.files()) {
      if (other.starts_with(prefix) && (name.empty() || inode->size() > folder.find(name)->size()))
        name = other;
    }
    const auto inode = folder.find(name);
    node.disk().options.unreadable = Unreadable{.name = name};
    node.boot();
    ASSERT_TRUE(cluster.run_until("the file to go", [&] { return folder.find(name) != inode; }));
    node.disk().options.unreadable.reset();
    ASSERT_NO_FATAL_FAILURE(expect_all_records());
    EXPECT_THAT(read_from(node, other_tag).seqs(), ElementsAre(held));
  }
}

// The first fault stops the boot, and the second the loading of the log.
TEST_F(BadReads, CostNoneOfTheTwoCopiesThatARecordHas) {
  for (const Unreadable& fault :
       {Unreadable{.name = "segment-"},
        Unreadable{.name = "segment-", .begin = 5 * kBlockBytes, .end = 6 * kBlockBytes}}) {
    cluster.storage(2).crash();
    for (const SeqNum seq : append_many(tag, 40, 4000)) kept.push_back(seq);
    // A restart seals the segments, so that the next one only loads them.
    cluster.storage(0).restart();
    cluster.run_for(1s);
    cluster.storage(0).disk().options.unreadable = fault;
    cluster.storage(0).restart();
    // A refill would not end in time.
    const size_t filter = network().add_filter([](const Host&, const Host&, const Message& message) {
      const auto pull = message.as<storage::Pull>();
      return pull && pull->limit_bytes > 0 ? Treatment::kDrop : Treatment::kDeliver;
    });
    cluster.run_for(45s);
    network().remove_filter(filter);
    cluster.storage(1).wipe();
    set_fault({});
    restart_all();
    ASSERT_NO_FATAL_FAILURE(expect_all_records());
  }
}

TEST_F(BadReads, AndDamageOfEveryIndexLeaveTheFilesForARepair) {
  const auto flip_all = [&] {
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->crash();
      damage_index(node->disk());
    }
    restart_all();
  };
  flip_all();
  cluster.run_for(25s);
  EXPECT_THAT(cluster.storage(0).host().health().problem, HasSubstr("no index"));
  flip_all();
  expect_all_records();
}

TEST_F(BadReads, AndBadBlocksThatEveryReplicaMeetsAtItsBootCutNoLog) {
  for (const Node* node : cluster.nodes(Role::kStorage)) corrupt(*node, "the second mark");
  restart_all();
  cluster.run_for(15s);
  // The bit is flipped back on one of them.
  corrupt(cluster.storage(0), "uhe second mark");
  expect_all_records();
}

struct TwoNodes : Story {
  TwoNodes() : Story({.storage_nodes = 2}) {}
};

TEST_F(TwoNodes, DoWithoutASpareThatCannotBeRead) {
  const SeqNum first = append(tag, "first", {.data = std::string(2 * kBlockBytes, 'd')});
  cluster.run_for(2s);
  SimDisk& disk = cluster.storage(0).disk();
  std::string spare;
  for (const auto& [name, inode] : disk.folder().files()) {
    if (name.starts_with("segment-") && name != disk.folder().file_with("first")) spare = name;
  }
  ASSERT_NE(spare, "");
  disk.options.unreadable = {.name = spare};
  cluster.storage(0).restart();
  expect_on_every_replica(tag, {first, append(tag, "second")});
  EXPECT_EQ(disk.folder().find(spare), nullptr);
}

struct BadReadsAfterErasures : Story {
  BadReadsAfterErasures() : Story({.kept_erasures = 1}) {
    for (int i = 0; i < 4; ++i) {
      const std::string person = text("person/", i);
      append(person, "address");
      engine(0).erase_and_wait({person, engine(0).tail()});
      cluster.run_for(1s);
    }
    cluster.run_until("a compaction", [&] { return cluster.state().erasures().compacted() > 0; });
  }
};

TEST_F(BadReadsAfterErasures, OfThePurgeCountStopNoReplicaForGood) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unopenable = "purged-";
  for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
  cluster.run_for(1s);
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unopenable.clear();
  EXPECT_TRUE(cluster.settle());
}

struct TwoOldDisks : Story {
  TwoOldDisks() : Story({.f = 2, .kept_erasures = 1}) {}
};

TEST_F(TwoOldDisks, DoNotWaitForEachOther) {
  const SeqNum seq = append(tag, "kept");
  cluster.run_for(1s);
  const std::array old{cluster.storage(0).disk().backup(), cluster.storage(1).disk().backup()};
  for (int i = 0; cluster.state().erasures().compacted() == 0 && i < 20; ++i) {
    engine(0).erase_and_wait({text("person/", i), engine(0).tail()});
    cluster.run_for(1s);
  }
  ASSERT_GT(cluster.state().erasures().compacted(), 0);
  for (size_t i = 0; i < old.size(); ++i) {
    cluster.storage(i).crash();
    cluster.storage(i).disk().restore(old[i]);
    cluster.storage(i).boot();
  }
  expect_on_every_replica(tag, {seq});
}

struct TwoLostIndexes : Story {
  TwoLostIndexes() : Story({.id_grace_records = 1000}) {}
};

TEST_F(TwoLostIndexes, AreCopiedFromAReplicaWhoseOpenLinkKeepsItFromPassingTheTrim) {
  append(tag, "held", {.hold = wire::HoldChange::kHold});
  trim(append_many(cluster.tag_on(0, "trimmed"), 100, 4000).back());
  cluster.run_for(10s);
  cluster.storage(2).restart();  // So it waits longer than the others before it frees its log.
  cluster.run_for(8s);
  append(other_tag, "linked", {.also = {tag}});
  for (const Node* node : cluster.nodes(Role::kStorage)) node->crash();
  for (const size_t node : {0, 1}) damage_index(cluster.storage(node).disk());
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
  EXPECT_EQ(engine(1).read(tag).records.size(), 2U);
}

}  // namespace
}  // namespace metalog::sim
