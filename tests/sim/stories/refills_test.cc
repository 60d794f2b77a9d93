// A full loop whose shards would fit empties its folder and refills, but only while its copies are spare.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

class Refills : public Story {
 protected:
  using Story::Story;

  Append filler() {
    return append_of(text("filler/", filled_++), "only", {.data = std::string(20'000, 'd')});
  }
  void fill(size_t records) {
    for (size_t i = 0; i < records; ++i) ASSERT_TRUE(engine(0).insist(filler()).ok());
  }
  static bool is_full(const Node& node) { return node.host().metric("log_full") > 0; }
  static size_t reboots(const Node& node) { return node.host().reboot_reasons().size(); }

 private:
  size_t filled_ = 0;
};

// One node has a small disk, which fills while the others go on. Its last shard has no hold.
struct FullLaggard : Refills {
  explicit FullLaggard(const LogOptions& log = {.segment_bytes = kMiB})
      : Refills({.shards = 3, .log = log, .index = {.table_postings = 1024}}) {
    small.disk().options.capacity_bytes = 16 * kMiB;
    held = append(tag, "held", {.hold = wire::HoldChange::kHold});
    append(cluster.tag_on(1), "held", {.hold = wire::HoldChange::kHold});
    for (size_t i = 0; i < 5000 && !is_full(small); ++i) fill(1);
    full_at = cluster.state().tail();
    fill(300);
    last = append(other_tag, "last");
    cluster.run_for(1s);
  }

  void expect_it_to_heal() {
    ASSERT_TRUE(cluster.settle(40s));
    EXPECT_FALSE(is_full(small));
    expect_on_every_replica(tag, {held});
    expect_on_every_replica(other_tag, {last});
  }
  void expect_it_to_keep_its_copy() {
    const double stored_bytes = small.host().metric("log_stored_bytes");
    cluster.run_for(40s);
    EXPECT_GE(small.host().metric("log_stored_bytes"), stored_bytes);
    EXPECT_GT(small.disk().folder().used_bytes(), 12 * kMiB);
    EXPECT_NE(small.disk().folder().file_with("filler/0"), "");
  }
  void await_its_turn() {
    cluster.run_until("its turn",
                      [&] { return small.host().health().problem.find("would fit") != std::string::npos; });
  }

  const Node& small = cluster.storage(0);
  SeqNum held;
  SeqNum full_at;
  SeqNum last;
};

TEST_F(FullLaggard, RefillsOnceAfterATrimThatDoesNotReachItsLastRecord) {
  trim(full_at - 150);
  expect_it_to_heal();
  cluster.run_for(20s);
  EXPECT_EQ(reboots(small), 1);
}

TEST_F(FullLaggard, KeepsItsCopyIfTheLogWouldNotFit) {
  trim(SeqNum(200));
  expect_it_to_keep_its_copy();
  EXPECT_EQ(reboots(small), 0);
  trim(last - 50);
  expect_it_to_heal();
}

TEST_F(FullLaggard, KeepsItsCopyIfAPeerGoesDownAtItsTurn) {
  trim(full_at - 150);
  await_its_turn();
  cluster.storage(1).crash();
  const size_t filter = cluster.drop({.types = {wire::AdminRequest::kType}});
  cluster.run_for(200ms);
  network().remove_filter(filter);
  expect_it_to_keep_its_copy();
  EXPECT_THAT(small.host().reboot_reasons(), ElementsAre(HasSubstr("keeps its own")));
  cluster.storage(1).boot();
  expect_it_to_heal();
}

TEST_F(FullLaggard, HealsThoughItLosesPowerAgainAndAgainWhileItEmptiesItsFolder) {
  trim(full_at - 150);
  await_its_turn();
  cluster.run_until("its reboot", [&] { return reboots(small) == 1; });
  for (size_t changes = 0; changes < 60; ++changes) {
    small.power_loss();
    small.host().end_after_disk_changes(changes, Ending::kPowerLoss);
    small.boot();
    if (cluster.world().run_until([&] { return !small.host().up(); })) continue;
    ASSERT_GT(changes, 40) << "only a late boot may get through the whole refill";
    break;
  }
  small.boot();
  expect_it_to_heal();
}

struct FullLaggardWithoutAScrub : FullLaggard {
  FullLaggardWithoutAScrub()
      : FullLaggard(
            {.segment_bytes = kMiB, .recent_bytes = kMiB, .cache_bytes = kMiB, .scrub_bytes_per_second = 0}) {
  }
};

TEST_F(FullLaggardWithoutAScrub, FirstGivesItsPeersARecordThatOnlyItHas) {
  const std::string late = text("filler/", full_at.value - 100);
  for (const size_t peer : {1, 2}) corrupt(cluster.storage(peer), late);
  trim(full_at - 200);
  expect_it_to_heal();
  EXPECT_EQ(reboots(small), 1);
  EXPECT_EQ(read_from(small, late).records.size(), 1);
}

struct AllFull : Refills {
  explicit AllFull(bool packs = false)
      : Refills({.shards = 8,
                 .log = {.segment_bytes = 128 * kKiB, .capacity_bytes = 4 * kMiB, .packs = packs}}) {}
};

struct AllFullAndPacking : AllFull {
  AllFullAndPacking() : AllFull(true) {}
};

TEST_F(AllFullAndPacking, ANewNodeRelievesThemAndNoneGivesUpItsCopies) {
  const std::vector<SeqNum> kept = append_many(tag, 10);
  for (size_t refused = 0; refused < 3;) refused += engine(0).call(filler(), 1s).ok() ? 0 : 1;
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  cluster.run_for(15s);
  fill(10);
  for (const Node* node : cluster.nodes(Role::kStorage)) EXPECT_EQ(reboots(*node), 0);
  cluster.power_cycle_all();
  expect_on_every_replica(tag, kept);
}

TEST_F(AllFull, ANewNodeRelievesThemOneAtATime) {
  const std::vector<SeqNum> kept = append_many(tag, 10);
  for (size_t refused = 0; refused < 3;) refused += engine(0).call(filler(), 1s).ok() ? 0 : 1;
  const std::vector<Node*> old = cluster.nodes(Role::kStorage);
  cluster.run_for(10s);
  for (const Node* node : old) EXPECT_EQ(reboots(*node), 0);

  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  for (int i = 0; i < 1500; ++i, cluster.run_for(10ms)) {
    for (ShardId id = 0; id < 8; ++id) {
      const auto is_whole = [&](Host* host) {
        return cluster.watcher().holds(*host, id, shard(id).ordered.length);
      };
      ASSERT_GE(std::ranges::count_if(replicas_of(id), is_whole), 2);
    }
  }
  for (const Node* node : old) EXPECT_EQ(reboots(*node), 1);
  fill(10);
  expect_on_every_replica(tag, kept);
}

TEST_F(AllFull, LateReportsOfALoopThatDiedWithItsPermitLetNoSecondOneGo) {
  for (size_t refused = 0; refused < 3;) refused += engine(0).call(filler(), 1s).ok() ? 0 : 1;
  const std::vector<Node*> old = cluster.nodes(Role::kStorage);
  std::map<Address, wire::Report> last_reports;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto report = message.as<wire::Report>(); report && report->kept)
      last_reports[report->replica] = *report;
    return Treatment::kDeliver;
  });
  const auto has_permit = [](const Node* node) {
    return node->disk().folder().find("may-empty-folder") != nullptr;
  };
  for (const Node* node : old) node->host().options.reboot_delay = 1h;
  Node& added = cluster.add_node(Role::kStorage);
  engine(0).insist(wire::AddCommand{added.member});
  ASSERT_TRUE(cluster.run_until("a permit", [&] { return std::ranges::any_of(old, has_permit); }));
  network().remove_filter(filter);

  wire::Report late = last_reports.at((*std::ranges::find_if(old, has_permit))->host().address());
  // As if the metalog had stood still since.
  late.applied = MetaIndex::max();
  for (int i = 0; i < 300; ++i, cluster.run_for(10ms))
    added.host().send(cluster.leader()->host().address(), late);
  EXPECT_EQ(std::ranges::count_if(old, has_permit), 1);
}

// Disks seldom fill at one instant. The first to fill lags, since the other two go on for a while.
struct AllFullAndOneLags : Refills {
  explicit AllFullAndOneLags(size_t domains = 0)
      : Refills({.domains = domains, .shards = 8, .log = {.segment_bytes = 128 * kKiB}}) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 9 * kMiB;
    cluster.storage(0).disk().options.capacity_bytes = 8 * kMiB;
    kept = append_many(tag, 10);
    for (size_t refused = 0; refused < 3;) refused += engine(0).call(filler(), 1s).ok() ? 0 : 1;
  }

  void add_node(uint64_t capacity_bytes = 8 * kMiB) {
    const Node& node = cluster.add_node(Role::kStorage);
    node.disk().options.capacity_bytes = capacity_bytes;
    engine(0).insist(wire::AddCommand{node.member});
  }
  void expect_relief() {
    const auto has_room = [&] {
      return std::ranges::none_of(cluster.nodes(Role::kStorage), [](Node* node) { return is_full(*node); });
    };
    for (int seconds = 0; seconds < 30 && !has_room(); ++seconds) cluster.run_for(1s);
    ASSERT_TRUE(has_room());
    ASSERT_TRUE(cluster.settle());
    fill(10);
    expect_on_every_replica(tag, kept);
  }

  std::vector<SeqNum> kept;
};

TEST_F(AllFullAndOneLags, ANewNodeRelievesThem) {
  add_node();
  expect_relief();
}

TEST_F(AllFullAndOneLags, ANewNodeThatFillsHoldsUpNoOther) {
  add_node(kMiB);
  cluster.run_for(3s);
  add_node(16 * kMiB);
  cluster.run_for(30s);
  for (ShardId id = 0; id < 8; ++id)
    EXPECT_TRUE(engine(0).call(append_of(cluster.tag_on(id), "after"), 1s).ok()) << id;
}

struct FullDomainsAndOneLags : AllFullAndOneLags {
  FullDomainsAndOneLags() : AllFullAndOneLags(3) {}
};

TEST_F(FullDomainsAndOneLags, ANewNodeInEachRelievesThem) {
  for (int i = 0; i < 3; ++i) add_node();
  expect_relief();
}

}  // namespace
}  // namespace metalog::sim
