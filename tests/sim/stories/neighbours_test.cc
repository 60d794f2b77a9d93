// One client floods an engine that another uses too.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr size_t kRecordBytes = 64 * kKiB;

class Neighbours : public Story {
 protected:
  Neighbours()
      : Story({.log = {.segment_bytes = 4 * kMiB, .recent_bytes = 32 * kMiB, .cache_bytes = 4 * kMiB},
               .engine_memory_bytes = 256 * kMiB}),
        flooder(cluster.world(), cluster.evidence(), cluster.state(), engine(0).host()) {}

  // Three windows' worth.
  std::vector<Pending> flood(const std::string& target) {
    std::vector<Pending> appends;
    while (appends.size() < 192) {
      appends.push_back(
          flooder.start(append_of(target, text(appends.size()), {std::string(kRecordBytes, 'd')})));
    }
    return appends;
  }

  void expect_all_ok(const std::vector<Pending>& calls) {
    for (const Pending& call : calls) EXPECT_TRUE(flooder.await(call).ok()) << *call;
  }

  size_t stall(const std::string& target) {
    Node& primary = cluster.primary(cluster.home_of(target));
    return cluster.hold({.types = {wire::ShardAppend::kType}, .to = primary.loops});
  }

  double backlog() { return engine(0).host().metric("engine_backlog"); }

  Client flooder;
};

TEST_F(Neighbours, AFloodOfAppendsWaitsInTheEngineAndOthersPassIt) {
  engine(0).latest(tag);
  const size_t filter = stall(tag);
  const std::vector<Pending> appends = flood(tag);
  cluster.run_until("a backlog", [&] { return backlog() >= 128; });
  EXPECT_TRUE(engine(0).latest(other_tag).ok());
  EXPECT_EQ(backlog(), 128);
  network().remove_filter(filter);
  expect_all_ok(appends);
}

TEST_F(Neighbours, AnAppendToTheFloodedShardPassesTheFloodToo) {
  const size_t filter = stall(tag);
  const std::vector<Pending> appends = flood(tag);
  cluster.run_until("a backlog", [&] { return backlog() >= 128; });
  const Pending neighbour = engine(0).start(append_of(cluster.tag_on(0, "neighbour"), "only"));
  network().remove_filter(filter);
  network().release_held();
  expect_all_ok(appends);
  EXPECT_LE(engine(0).await(neighbour).seq, SeqNum(66)) << "64 were under way, and the two take turns";
}

TEST_F(Neighbours, AppendsThatAreStuckLeaveTheWindow) {
  engine(0).latest(tag);
  const size_t filter = stall(tag);
  const std::vector<Pending> appends = flood(tag);
  const Pending read = flooder.start(Read{.tag = other_tag});
  for (int i = 0; i < 40; ++i) {
    engine(0).latest(other_tag);
    cluster.run_for(10ms);
  }
  EXPECT_TRUE(read->ok()) << *read;
  EXPECT_FALSE(appends.front()->arrived);
  network().remove_filter(filter);
  expect_all_ok(appends);
}

TEST_F(Neighbours, AFloodOfScansGetsSmallPagesAndOneScanFullOnes) {
  append_many(tag, 24, kRecordBytes);
  EXPECT_EQ(flooder.call(Read{}).records.size(), 24);

  std::vector<Pending> scans(20);
  for (Pending& scan : scans) scan = flooder.start(Read{});
  while (flooder.in_flight() > 0) engine(0).latest(other_tag);
  expect_all_ok(scans);
  const auto is_small = [](const Pending& scan) { return scan->more && scan->records.size() <= 8; };
  EXPECT_EQ(std::ranges::count_if(scans, is_small), scans.size() - 4);
}

}  // namespace
}  // namespace metalog::sim
