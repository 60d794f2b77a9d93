// An engine whose link takes seconds for one large message.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// With and without a relay.
class SlowLinks : public Story, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr uint64_t kBytesPerSecond = 200'000;

  SlowLinks() : Story(large_cluster(2, GetParam())) {
    append(tag, "first");
    cluster.run_for(3s);  // The engines move to their relay.
    engine(1).latest(other_tag);
    engine(1).host().options.link.bytes_per_second = kBytesPerSecond;
  }

  uint64_t bytes(Role from, Role to) { return network().traffic(from, to).bytes; }

  const Role neighbour = GetParam() == 0 ? Role::kStorage : Role::kRelay;
  const std::string data = std::string(kMiB, 'd');
};

TEST_P(SlowLinks, ALargeAppendCrossesOnce) {
  EXPECT_TRUE(engine(1).append(tag, "large", {data}).ok());
  EXPECT_LT(bytes(Role::kEngine, neighbour), 3 * kMiB / 2);
}

TEST_P(SlowLinks, ALargeRecordIsFetchedOnce) {
  const SeqNum seq = append(tag, "large", {data});
  EXPECT_THAT(engine(1).read(tag, seq - 1).seqs(), ElementsAre(seq));
  cluster.run_for(1s);
  EXPECT_LT(bytes(Role::kStorage, GetParam() == 0 ? Role::kEngine : Role::kRelay), 3 * kMiB / 2);
}

TEST_P(SlowLinks, ARequestThatIsLostAfterwardsIsStillRepeated) {
  EXPECT_TRUE(engine(1).append(tag, "large", {data}).ok());
  const size_t filter = cluster.drop({.types = {wire::ShardAppend::kType}});
  const Pending lost = engine(1).start(append_of(tag, "small"));
  cluster.run_for(10ms);
  network().remove_filter(filter);
  EXPECT_TRUE(engine(1).await(lost).ok());
}

INSTANTIATE_TEST_SUITE_P(Relays, SlowLinks, testing::Values(0, 1));

// The engine's own link is fast, so it can't see why the answer is late.
class SlowLinksBehindARelay : public Story {
 protected:
  SlowLinksBehindARelay() : Story(large_cluster(2, 1)) {
    append(tag, "first");
    cluster.run_for(3s);
  }

  void slow_down(Role role) {
    for (Host* host : cluster.hosts(role)) host->options.link.bytes_per_second = 2'000'000;
  }
  uint64_t bytes(Role from, Role to) { return network().traffic(from, to).bytes; }

  const std::string data = std::string(kMiB, 'd');
};

// The primary is slow to replicate it too, so the engine may repeat it after the first copy has crossed.
TEST_F(SlowLinksBehindARelay, ALargeAppendCrossesTwiceAtMost) {
  cluster.primary(0).host().options.link.bytes_per_second = 2'000'000;
  EXPECT_TRUE(engine(1).append(tag, "large", {data}).ok());
  cluster.run_for(3s);
  EXPECT_LT(bytes(Role::kRelay, Role::kStorage), 5 * kMiB / 2);
}

TEST_F(SlowLinksBehindARelay, ALargeRecordComesOnceFromEachReplicaAtMost) {
  const SeqNum seq = append(tag, "large", {data});
  cluster.run_for(1s);
  slow_down(Role::kStorage);
  EXPECT_THAT(engine(1).read(tag, seq - 1).seqs(), ElementsAre(seq));
  cluster.run_for(3s);
  EXPECT_LT(bytes(Role::kStorage, Role::kRelay), 7 * kMiB / 2);
}

// The replicas' links take seconds for the pages that all engines ask for at once.
class QueuedPages : public Story, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kEngines = 12;
  static constexpr size_t kRecords = 200;
  static constexpr size_t kRecordBytes = 10'000;
  static constexpr uint64_t kBytesPerSecond = 4'000'000;

  QueuedPages() : Story(large_cluster(kEngines, 3)) {}
};

TEST_P(QueuedPages, AreTakenThoughTheyAreLate) {
  append_many(tag, kRecords, kRecordBytes);
  cluster.run_for(3s);
  for (size_t i = 0; i < kEngines; ++i) engine(i).read(GetParam() ? "" : tag, SeqNum(kRecords - 1));
  for (Host* host : cluster.hosts(Role::kStorage)) host->options.link.bytes_per_second = kBytesPerSecond;
  size_t records = 0;
  const Time end = cluster.world().now() + 20s;
  const std::function<void(size_t, SeqNum)> read_on = [&](size_t i, SeqNum after) {
    engine(i).start(Read{.tag = GetParam() ? "" : tag, .after = after}, 20s, [&, i](const Answer& page) {
      ASSERT_TRUE(page.ok()) << page;
      records += page.records.size();
      const SeqNum last = page.seqs().back();
      if (cluster.world().now() < end) read_on(i, last.value < kRecords ? last : SeqNum(i));
    });
  };
  for (size_t i = 0; i < kEngines; ++i) read_on(i, SeqNum(i));
  cluster.run_for(41s);
  EXPECT_GT(records * kRecordBytes, kBytesPerSecond * 15);
}

INSTANTIATE_TEST_SUITE_P(AsScans, QueuedPages, testing::Bool());

}  // namespace
}  // namespace metalog::sim
