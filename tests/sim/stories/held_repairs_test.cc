// Replicas with held records are rebuilt and mended, also when they are slow or short of room.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class HeldRepair : public Story {
 protected:
  explicit HeldRepair(uint64_t id_grace_records = 0, Duration id_window = kUsualWindow)
      : Story({.shards = 1,
               .id_window = id_window,
               .log = {.segment_bytes = 256 * kKiB},
               .index = {.table_postings = 1024},
               .id_grace_records = id_grace_records}),
        node(*cluster.followers(0)[0]) {}

  void hold(const std::string& name, const std::string& data) {
    append(name, text(++ids), {.data = data, .hold = wire::HoldChange::kHold});
  }
  void hold_many(size_t count) {
    for (size_t i = 0; i < count; ++i)
      hold(text("held/", i), text("copy ", i, ".", std::string(50'000, 'd')));
  }
  void trim_all() { trim(cluster.state().tail() + 1); }
  void copy_forward() {
    trim_all();
    cluster.run_for(16s);
  }
  void flip_in_held_file(Bytes bytes) { flip_in("held-", bytes); }
  void flip_in(Bytes kind, Bytes bytes) {
    for (const auto& [name, inode] : node.disk().folder().files()) {
      std::string content(inode->size(), '\0');
      inode->read(0, content);
      const size_t at = content.find(bytes);
      if (name.starts_with(kind) && at != std::string::npos) return node.disk().flip_bit(name, at);
    }
    ADD_FAILURE() << "no " << kind << " file has " << bytes;
  }
  // How often the node begins to copy its peers' held file from now on.
  void count_copies() {
    network().add_filter([this](const Host& from, const Host&, const Message& message) {
      const auto pull = message.as<storage::PullMarkers>();
      if (pull && &from == &node.host() && pull->cursor == TagKey{} &&
          last_base != std::pair(pull->base, held_pulls)) {
        ++copies;
        last_base = {pull->base, held_pulls};
      }
      held_pulls += message.type == storage::PullHeld::kType ? 1 : 0;
      return Treatment::kDeliver;
    });
  }

  const Node& node;
  size_t ids = 0;
  size_t copies = 0;
  size_t held_pulls = 0;
  std::optional<std::pair<Offset, size_t>> last_base;
};

TEST_F(HeldRepair, ASlowReplicaCopiesTheHeldFileOnlyOnce) {
  hold_many(200);
  copy_forward();
  count_copies();
  node.wipe();
  node.host().options.link.bytes_per_second = 1500 * kKiB;
  node.boot();
  bool is_whole = false;
  for (int step = 0; step < 1200 && !is_whole; ++step) {
    append_many(tag, 1, 20'000);
    if (step % 10 == 0) trim_all();
    cluster.run_for(50ms);
    is_whole = step > 20 && cluster.watcher().holds(node.host(), 0, shard(0).ordered.length - 20);
  }
  EXPECT_TRUE(is_whole);
  EXPECT_EQ(copies, 1);
}

TEST_F(HeldRepair, ARebuiltReplicaGivesUpOnASourceThatLagsToo) {
  Host& lagging = cluster.followers(0)[1]->host();
  Host& primary = cluster.primary(0).host();
  append_many(tag, 40, 20'000);
  copy_forward();
  const size_t stuck = cluster.drop({.types = kEntries, .to = {&lagging}});
  append_many(tag, 40, 20'000);
  copy_forward();
  const size_t hidden = cluster.drop({.types = kEntries, .from = {&primary}});
  count_copies();
  node.wipe();
  node.boot();
  cluster.run_for(1s);
  ASSERT_GT(copies, 0);
  network().remove_filter(hidden);
  EXPECT_TRUE(engine(0).call(append_of(tag, "needs the rebuilt one"), 10s).ok());
  network().remove_filter(stuck);
}

TEST_F(HeldRepair, AReplicaWithNoRoomForTheHeldFileRestsBetweenAttempts) {
  hold_many(60);
  copy_forward();
  count_copies();
  node.wipe();
  node.disk().options.capacity_bytes = 2 * kMiB;
  node.boot();
  cluster.run_for(20s);
  EXPECT_LT(copies, 10);
  node.disk().options = {};
  EXPECT_TRUE(cluster.settle());
}

TEST_F(HeldRepair, NeedsNoRoomForASecondFile) {
  hold_many(100);
  copy_forward();
  node.disk().options.capacity_bytes = node.disk().folder().used_bytes() + 2 * kMiB;
  cluster.run_for(2s);
  flip_in_held_file("copy 50.");
  ASSERT_TRUE(cluster.run_until("the damage to be found", [&] { return !cluster.unsettled().empty(); }));
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(read_from(node, "held/50").records.size(), 1);
}

// A restart has written other chunks in place of those past its checkpoint, and the earlier ones come back.
struct OldHeldFile : HeldRepair {
  static constexpr size_t kTags = 40;
  static std::string name_of(size_t i) { return text("account/", 100 + i); }

  OldHeldFile() : HeldRepair(0, 0s) {
    ids = 100;  // So that all records have one size.
    hold("first", "x");
    copy_forward();
    const std::string name = node.disk().folder().files().lower_bound("held-")->first;
    for (size_t i = 0; i < kTags; ++i) hold(name_of(i), std::string(50'000, 'd'));
    const SeqNum first_release = cluster.state().tail() + 1;
    for (size_t i = 0; i < kTags; i += 4) append(name_of(i), "last", {.hold = wire::HoldChange::kRelease});
    cluster.run_for(1s);
    node.crash();
    const Folder checkpointed = node.disk().backup();
    node.boot();
    cluster.settle();
    trim(first_release);
    cluster.run_for(35s);
    const Folder old = node.disk().backup();
    node.crash();
    trim_all();
    node.disk().restore(checkpointed);
    node.boot();
    cluster.run_for(20s);
    node.crash();
    node.disk().set_aside(name);
    node.disk().put_back({name, old.find(name)});
  }

  void expect_right_records(const Node& on) {
    for (size_t i = kTags - 1; i > 0; --i) {
      if (i % 4 == 0) continue;
      const Answer answer = read_from(on, name_of(i));
      ASSERT_EQ(answer.records.size(), 1) << answer;
      ASSERT_EQ(answer.records[0].tag, name_of(i));
    }
  }
};

TEST_F(OldHeldFile, GivesNoTagAnothersRecords) {
  node.boot();
  expect_right_records(node);
}

TEST_F(OldHeldFile, IsFoundAndMendedWithoutARead) {
  node.boot();
  cluster.run_for(20s);
  EXPECT_TRUE(node.host().has_found_damage());
  EXPECT_TRUE(cluster.settle());
  expect_right_records(node);
}

// The node is down, and will have to copy a peer's held file.
struct OrphanedHeldFile : HeldRepair {
  OrphanedHeldFile() {
    hold_many(100);
    copy_forward();
    node.crash();
    orphan = held_file_of(node.host());
  }

  static std::string held_file_of(Host& host) {
    return host.disk().folder().files().lower_bound("held-")->first;
  }
  bool has_orphan() const { return node.disk().folder().files().contains(orphan); }
  // A boot's scrub begins at the file's front, and takes seconds to get there.
  void flip_at_the_ends_of_the_peers_files() {
    for (const Node* peer : cluster.nodes(Role::kStorage)) {
      if (peer == &node) continue;
      const std::string name = held_file_of(peer->host());
      peer->disk().flip_bit(name, peer->disk().folder().find(name)->size() - 1000);
      peer->restart();
    }
    cluster.run_for(1s);
  }
  // As if each peer died between reading its file back and sending it.
  void expect_it_to_outlast_failed_copies() {
    const size_t filter = cluster.drop({.types = {storage::PulledHeld::kType}});
    count_copies();
    node.boot();
    cluster.run_for(10s);
    EXPECT_GT(held_pulls, 0);
    EXPECT_FALSE(engine(0).erase({"held/7", cluster.state().tail()}));  // A purge brings a checkpoint.
    cluster.run_for(5s);
    EXPECT_TRUE(has_orphan());

    network().remove_filter(filter);
    ASSERT_TRUE(cluster.settle());
    EXPECT_TRUE(cluster.run_until("the orphan to go", [&] { return !has_orphan(); }));
    EXPECT_EQ(read_from(node, "held/50").records.size(), 1);
  }

  std::string orphan;
};

TEST_F(OrphanedHeldFile, OfALostIndexStaysUntilAPeerHasReadItsOwn) {
  ASSERT_TRUE(node.disk().remove("index.manifest"));
  flip_at_the_ends_of_the_peers_files();
  node.boot();
  cluster.run_for(10s);
  EXPECT_TRUE(has_orphan());
  node.crash();
  flip_at_the_ends_of_the_peers_files();
  expect_it_to_outlast_failed_copies();
}

TEST_F(OrphanedHeldFile, OfALaggardStaysUntilAPeerHasReadItsOwn) {
  append_many(tag, 40, 20'000);
  copy_forward();
  expect_it_to_outlast_failed_copies();
}

TEST_F(OrphanedHeldFile, GivesItsRoomToTheCopy) {
  ASSERT_TRUE(node.disk().remove("index.manifest"));
  node.disk().options.capacity_bytes = node.disk().folder().used_bytes() + 2 * kMiB;
  node.boot();
  ASSERT_TRUE(cluster.settle());
  EXPECT_FALSE(has_orphan());
  EXPECT_EQ(read_from(node, "held/50").records.size(), 1);
}

struct HeldRepairInAGrace : HeldRepair {
  HeldRepairInAGrace() : HeldRepair(1000) {}
};

TEST_F(HeldRepairInAGrace, TakesNoHeldFileThatIsOlderThanItsMarkers) {
  const Node& source = *cluster.followers(0)[1];
  node.crash();
  append_many(tag, 40, 20'000);
  const SeqNum held = append("account", "opened", {.hold = wire::HoldChange::kHold});
  append_many(tag, 40, 20'000);
  trim(held);
  cluster.run_for(16s);
  const Folder checkpointed = source.disk().backup();
  copy_forward();

  const size_t hidden = cluster.drop({.types = kEntries, .from = {&cluster.primary(0).host()}});
  count_copies();
  const size_t delayed = cluster.drop({.types = {storage::PulledHeld::kType}});
  node.boot();
  ASSERT_TRUE(cluster.run_until("the markers", [&] { return held_pulls > 0; }));
  // As if its last pass had not reached a checkpoint.
  source.crash();
  source.disk().restore(checkpointed);
  source.boot();
  network().remove_filter(delayed);
  cluster.run_for(2s);
  network().remove_filter(hidden);

  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(read_from(node, "account").seqs(), ElementsAre(held));
}

TEST_F(HeldRepairInAGrace, DoesNotWaitForCopiesThatThePeersHaveDropped) {
  hold(tag, "a released copy");
  hold("stays", "a held copy");
  hold(tag, std::string(200'000, 'd'));  // So that the peers rewrite their files.
  copy_forward();
  append(tag, "end", {.hold = wire::HoldChange::kRelease});
  append(other_tag, "later");
  cluster.run_for(1s);
  node.crash();
  copy_forward();
  flip_in_held_file("a released copy");
  node.boot();
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.settle(7s));
}

struct LogRepairInAGrace : HeldRepairInAGrace {
  // The peers free the node's bad block while it is down.
  LogRepairInAGrace() {
    hold("stays", "a held copy");
    append_many(tag, 10, 20'000);
    const SeqNum bad = append(tag, "bad", {.data = "a trimmed record"});
    const std::vector<SeqNum> later = append_many(tag, 40, 20'000);
    trim(bad - 5);  // It makes a checkpoint, so a boot doesn't read the block.
    cluster.run_for(20s);
    node.crash();
    trim(later[20]);
    cluster.run_for(16s);
    flip_in("segment-", "a trimmed record");
  }

  void expect_a_quick_repair() {
    node.boot();
    ASSERT_TRUE(cluster.run_until(
        "the damage to be found", [&] { return node.host().metric("log_bad_blocks") > 0; }, 5s));
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.settle(5s));
    EXPECT_EQ(read_from(node, "stays").records.size(), 1);
  }
};

TEST_F(LogRepairInAGrace, DoesNotWaitForATrimThatThePeersHavePassed) { expect_a_quick_repair(); }

TEST_F(LogRepairInAGrace, KeepsTheIdsOfANewerTrim) {
  Append delayed = append_of(other_tag, "delayed");
  delayed.since = cluster.state().tail() + 1;
  hold(other_tag, "a released record");
  append(other_tag, "end", {.hold = wire::HoldChange::kRelease});
  trim_all();
  expect_a_quick_repair();
  make_primary(0, node);
  const Answer answer = engine(0).call(delayed, 1s);
  EXPECT_TRUE(answer.ok()) << answer;
}

// The peer's pass comes after the last entry, and so frees it. The node's came before, and no trim
// follows.
TEST_F(HeldRepair, ABadBatchThatOnlyThePeerHasFreedIsFreedToo) {
  hold("stays", "a held copy");
  make_primary(0, node);
  append(tag, "last", {.data = "a trimmed record"});
  const std::vector<Node*> peers = cluster.followers(0);
  peers[0]->crash();
  trim_all();
  cluster.run_for(300ms);
  peers[0]->boot();
  cluster.run_for(1s);
  node.restart();
  cluster.run_for(1s);
  peers[1]->crash();
  flip_in("segment-", "a trimmed record");
  ASSERT_TRUE(cluster.run_until("the damage to be found", [&] { return node.host().has_found_damage(); }));
  ASSERT_TRUE(cluster.run_until("its end", [&] { return node.host().metric("log_bad_blocks") == 0; }));
  peers[1]->boot();
  EXPECT_TRUE(cluster.settle());
  EXPECT_EQ(read_from(node, "stays").records.size(), 1);
}

struct FullLog : Story {
  FullLog()
      : Story({.shards = 1,
               .id_window = kUsualWindow,
               .log = {.segment_bytes = 64 * kKiB, .capacity_bytes = kMiB}}) {}
};

TEST_F(FullLog, IsFreedAtOnceAndStillTakesABrieflyDelayedAppend) {
  Append delayed = append_of(tag, "delayed");
  delayed.since = SeqNum(1);
  append(tag, "earlier");
  const std::string data(20'000, 'd');
  for (int i = 0; engine(0).call(append_of(other_tag, text(i), {.data = data}), 1s).ok();) ++i;
  trim(cluster.state().tail() + 1);
  cluster.run_for(2s);
  EXPECT_TRUE(engine(0).call(delayed, 1s).ok());
}

}  // namespace
}  // namespace metalog::sim
