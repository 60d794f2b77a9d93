// Tag pages after a failover or a move, and behind gateways.
#include "server/storage/pages/mirror_messages.h"
#include "server/storage/replica/messages.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using storage::PageRound;
using storage::PulledPages;

constexpr size_t kShipments = 150;
constexpr size_t kSteps = 20;
constexpr double kMostReads = 4;

ClusterOptions with_pages(ClusterOptions options) {
  options.shards = 1;
  options.log = {.segment_bytes = 256 * kKiB, .recent_bytes = 16 * kKiB, .cache_bytes = 16 * kKiB};
  options.log.scrub_bytes_per_second = 0;
  options.index.table_postings = 1024;
  options.pages.memory_bytes = 16 * kKiB;
  return options;
}

class WarmPages : public Story {
 protected:
  explicit WarmPages(const ClusterOptions& options = {}) : Story(with_pages(options)) {
    for (size_t round = 0; round < kSteps; ++round) {
      for (size_t first = 0; first < kShipments; first += 10) step(first, 10);
    }
    cluster.run_for(2s);
  }

  static std::string shipment(size_t number) { return text("shipment/", number); }
  static std::string mark_of(size_t number) { return text("<data of ", number, ">"); }

  // As the main job does, on so many shipments at once.
  void step(size_t first, size_t count = 1) {
    std::vector<Pending> calls;
    for (size_t i = first; i < first + count; ++i)
      calls.push_back(engine(0).start(Read{.tag = shipment(i), .limit = 1, .backward = true}));
    for (Pending& call : calls) engine(0).await(call);
    for (size_t i = first; i < first + count; ++i) {
      AppendOptions options{.data = mark_of(i) + std::string(240, 'd')};
      if (histories[i].empty()) options.hold = wire::HoldChange::kHold;
      calls[i - first] = engine(0).start(append_of(shipment(i), text("step ", histories[i].size()), options));
    }
    for (size_t i = first; i < first + count; ++i)
      histories[i].push_back(engine(0).await(calls[i - first]).seq);
  }

  double storage_reads() {
    double sum = 0;
    for (const Host* host : cluster.hosts(Role::kStorage)) {
      for (const Bytes name : {"log_disk_reads_total", "index_reads_total", "storage_page_reads_total"})
        sum += host->up() ? host->metric(name) : 0;
    }
    return sum;
  }

  double reads_for_a_resume(size_t reader = 1) {
    constexpr size_t kSample = 30;
    const double before = storage_reads();
    for (size_t left = kSample; left > 0; --left, sampled = (sampled + 1) % kShipments)
      EXPECT_EQ(engine(reader).read(shipment(sampled)).seqs(), histories[sampled]);
    return (storage_reads() - before) / kSample;
  }

  static double pages_on(const Node& node) { return node.host().metric("storage_pages"); }
  Node& follower(bool is_warm) {
    const std::vector<Node*> followers = cluster.followers(0);
    Node* const found =
        std::ranges::max(followers, {}, [&](const Node* node) { return (pages_on(*node) > 0) == is_warm; });
    EXPECT_EQ(pages_on(*found), is_warm ? kShipments : 0);
    return *found;
  }
  Node& kill_primary() {
    Node& primary = cluster.primary(0);
    primary.power_loss();
    cluster.run_until("a failover", [&] { return &cluster.primary(0) != &primary; });
    return primary;
  }
  // The successor has a round with a new page of the shipment, but not yet its bytes.
  size_t hold_up_a_round(size_t number) {
    const size_t filter = cluster.hold({.types = {PulledPages::kType}});
    step(number);
    cluster.run_until("a pull", [&] { return network().held() > 0; });
    cluster.run_for(5ms);
    return filter;
  }
  void let_go(size_t filter) {
    cluster.drop({.types = {PageRound::kType}});
    network().remove_filter(filter);
    network().release_held();
    cluster.run_for(20ms);
  }

  std::array<std::vector<SeqNum>, kShipments> histories;
  size_t sampled = 0;
};

TEST_F(WarmPages, AFailoverGoesToTheSuccessorAndAnotherBackToTheReturnedNode) {
  const Node& successor = follower(true);
  follower(false);
  const Node& first = kill_primary();
  EXPECT_EQ(&cluster.primary(0), &successor);
  EXPECT_LE(reads_for_a_resume(), kMostReads);

  for (int round = 0; round < 3; ++round) step(0, kShipments);
  first.boot();
  cluster.run_for(4s);
  kill_primary();
  EXPECT_EQ(&cluster.primary(0), &first);
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, AnotherFollowerGetsThemWhileTheSuccessorIsAway) {
  const Node& successor = follower(true);
  const Node& third = follower(false);
  successor.power_loss();
  cluster.run_for(18s);
  successor.disk().wipe();
  successor.boot();
  cluster.drop({.types = {PageRound::kType}, .to = successor.loops});
  cluster.settle();
  kill_primary();
  EXPECT_EQ(&cluster.primary(0), &third);
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, AColdPrimaryLeavesAWarmFollowersPagesAlone) {
  const Node& warm = cluster.primary(0);
  const Node& cold = follower(false);
  make_primary(0, cold);
  step(0, 10);
  cluster.run_for(4s);
  EXPECT_EQ(&cluster.primary(0) == &cold, false);
  EXPECT_EQ(pages_on(warm), kShipments);
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, AfterARestartOfAllTheColdNodeDoesNotGetTheShard) {
  const Node& primary = cluster.primary(0);
  const Node& cold = follower(false);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->power_loss();
  cluster.run_for(500ms);
  cold.boot();
  cluster.run_for(1s);
  EXPECT_NE(&cluster.primary(0), &cold);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  const Epoch epoch = shard(0).epoch;
  cluster.settle();
  EXPECT_EQ(shard(0).epoch, epoch + 1);
  EXPECT_EQ(&cluster.primary(0), &primary);
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, NorIfItIsTheFirstToLearnThatItsBootIsKnown) {
  const Node& primary = cluster.primary(0);
  const Node& successor = follower(true);
  const Epoch epoch = shard(0).epoch;
  for (const Node* node : cluster.nodes(Role::kStorage)) node->power_loss();
  cluster.run_for(500ms);
  // Each goes on reporting, but lists no shard until it has heard that.
  const std::vector<Host*> warm{&primary.host(), &successor.host()};
  const size_t unheard = cluster.drop({.types = {wire::Report::kType}, .from = warm});
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  cluster.run_for(200ms);
  const size_t filter = cluster.hold({.types = {wire::Update::kType}, .to = warm});
  network().remove_filter(unheard);
  cluster.run_for(200ms);
  network().remove_filter(filter);
  network().release_held();
  cluster.settle();
  cluster.run_for(1s);
  EXPECT_EQ(shard(0).epoch, epoch + 1);
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, WhileThePrimaryIsSilentColdFetchesGoToTheOtherReplicaThatHasPages) {
  const Node& cold = follower(false);
  const double before = cold.host().metric("log_disk_reads_total");
  for (const Node* primary : {&cluster.primary(0), &follower(true)}) {
    make_primary(0, *primary);
    const size_t filter = cluster.drop({.types = {wire::Fetch::kType}, .to = primary->loops});
    EXPECT_LE(reads_for_a_resume(), kMostReads);
    network().remove_filter(filter);
  }
  EXPECT_EQ(cold.host().metric("log_disk_reads_total"), before);
}

TEST_F(WarmPages, ASuccessorTakesNoPageThatIsAheadOfItsLog) {
  const Node& successor = follower(true);
  const size_t filter = cluster.hold({.types = {storage::Replicate::kType}, .to = successor.loops});
  cluster.drop({.from = follower(false).loops, .to = successor.loops});
  const size_t pulls = cluster.drop({.types = {storage::Pull::kType}, .from = successor.loops});
  append("late", "first", {.hold = wire::HoldChange::kHold});
  step(0, kShipments);
  cluster.run_for(2s);
  EXPECT_EQ(pages_on(cluster.primary(0)), kShipments + 1);
  EXPECT_EQ(pages_on(successor), kShipments);
  network().remove_filter(pulls);
  network().remove_filter(filter);
  network().release_held();
  cluster.run_for(3s);
  EXPECT_EQ(pages_on(successor), kShipments + 1);
}

TEST_F(WarmPages, TheyMoveWithTheShard) {
  const std::vector<Node*> old = cluster.nodes(Role::kStorage);
  for (size_t i = 0; i < old.size(); ++i)
    carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  for (const Node* node : old) engine(0).insist(wire::Command(wire::RemoveCommand{node->member.name}));
  for (const Node* node : old) carry_out(cluster, wire::RemoveCommand{node->member.name});
  cluster.drop({.types = {storage::PullPages::kType}});  // A new successor's copy would count as reads.
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, ThePrimaryReadsNothingToSendWhatItHasJustWritten) {
  const Host& primary = cluster.primary(0).host();
  const Host& successor = follower(true).host();
  const double mirrored = successor.metric("storage_page_mirrored_bytes_total");
  const size_t filter = cluster.hold({.types = {storage::PullPages::kType}});
  step(0);
  cluster.run_until("a pull", [&] { return network().held() > 0; });
  const double reads = primary.metric("storage_page_reads_total");
  let_go(filter);
  EXPECT_GT(successor.metric("storage_page_mirrored_bytes_total"), mirrored);
  EXPECT_EQ(primary.metric("storage_page_reads_total"), reads);
}

TEST_F(WarmPages, NorDoesItSendAnErasedRecordFromMemory) {
  const size_t filter = cluster.hold({.types = {storage::PullPages::kType}});
  step(0);
  cluster.run_until("a pull", [&] { return network().held() > 0; });
  const SeqNum tail = engine(0).tail();
  engine(0).erase({shipment(0), tail});
  const Host& successor = follower(true).host();
  const double mirrored = successor.metric("storage_page_mirrored_bytes_total");
  cluster.run_until("both purges", [&] {
    return successor.metric("storage_unpurged_erasures") +
               cluster.primary(0).host().metric("storage_unpurged_erasures") ==
           0;
  });
  let_go(filter);
  EXPECT_GT(successor.metric("storage_page_mirrored_bytes_total"), mirrored);
  engine(0).erase_and_wait({shipment(0), tail});
  EXPECT_EQ(cluster.find_on_disks(mark_of(0)), "");
}

TEST_F(WarmPages, ARecordThatOvertakesARoundIsNotMissed) {
  const Node& successor = follower(true);
  const size_t filter = hold_up_a_round(0);
  step(0);
  let_go(filter);
  EXPECT_EQ(read_from(successor, shipment(0)).seqs(), histories[0]);
}

TEST_F(WarmPages, AReleaseThatOvertakesARoundIsNotMissed) {
  const Node& successor = follower(true);
  trim(engine(0).tail() + 1);
  EXPECT_EQ(engine(1).read(shipment(0)).seqs(), histories[0]);
  const size_t filter = hold_up_a_round(0);
  EXPECT_TRUE(engine(0).insist(Release{shipment(0)}).ok());
  cluster.run_for(10ms);
  let_go(filter);
  trim(append(tag, "later") + 1);
  EXPECT_EQ(read_from(successor, shipment(0)).error, ErrorCode::kTrimmed);
}

TEST_F(WarmPages, BytesThatAnErasureOvertakesReachNoDisk) {
  const Node& successor = follower(true);
  const size_t filter = hold_up_a_round(0);
  // The successor's pull must not time out meanwhile.
  const Time began = cluster.world().now();
  const SeqNum tail = engine(0).tail();
  engine(0).erase({shipment(0), tail});
  cluster.run_until("its purge", [&] { return successor.host().metric("storage_unpurged_erasures") == 0; });
  EXPECT_LT(cluster.world().now() - began, 400ms);
  let_go(filter);
  engine(0).erase_and_wait({shipment(0), tail});
  EXPECT_EQ(cluster.find_on_disks(mark_of(0)), "");
}

TEST_F(WarmPages, SteadyErasuresKeepNoneFromTheSuccessor) {
  const Node& successor = follower(true);
  const auto behind = [&] { return successor.host().metric("storage_pages_behind"); };
  int person = 0;
  const auto erase_another = [&] {
    const std::string name = text("person/", ++person);
    engine(0).erase({name, append(name, "an address")});
    EXPECT_GT(cluster.primary(0).host().metric("storage_unpurged_erasures"), 0);
  };
  for (size_t first = 0; first < kShipments; first += 10) {
    erase_another();
    step(first, 10);
  }
  engine(0).erase({shipment(kShipments - 1), engine(0).tail()});
  for (const Time end = cluster.world().now() + 4s; cluster.world().now() < end;) erase_another();
  EXPECT_LE(behind(), 1);
  engine(0).erase_and_wait({shipment(kShipments - 1), engine(0).tail()});
  EXPECT_EQ(cluster.find_on_disks(mark_of(kShipments - 1)), "");
  kill_primary();
  EXPECT_LE(reads_for_a_resume(), kMostReads);
}

TEST_F(WarmPages, FilesFromBeforeAnErasureGoAtTheBoot) {
  const Node& successor = follower(true);
  const Folder old = successor.disk().backup();
  engine(0).erase_and_wait({shipment(0), engine(0).tail()});
  successor.crash();
  for (const auto& [name, inode] : Folder::Files(successor.disk().folder().files())) {
    if (name.starts_with("pages-")) successor.disk().set_aside(name);
  }
  for (const auto& [name, inode] : old.files()) {
    if (name.starts_with("pages-")) successor.disk().put_back({name, inode});
  }
  EXPECT_NE(cluster.find_on_disks(mark_of(0)), "");
  successor.boot();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_on_disks(mark_of(0)), "");
}

class WarmPagesBehindGateways : public WarmPages {
 protected:
  WarmPagesBehindGateways()
      : WarmPages({.engines = 3, .relays = 3, .racks = true, .tuning = {.gateways_from_relays = 3}}) {}
};

TEST_F(WarmPagesBehindGateways, EveryRackGetsTheGain) {
  for (size_t rack = 0; rack < 3; ++rack) EXPECT_LE(reads_for_a_resume(rack), kMostReads) << rack;
  for (const Node* node : cluster.followers(0))
    EXPECT_GT(node->host().metric("storage_passed_fetches_total"), 0);
}

}  // namespace
}  // namespace metalog::sim
