// What one client does must not cost a shared loop far more than it looks. Nothing here is timed.
#include <gtest/gtest.h>

#include "server/workflows/history/notes.h"
#include "sim/cluster/cluster.h"
#include "work/allocations.h"

namespace metalog::sim {
namespace {

TEST(Notes, ALargeOneBuildsNoTree) {
  std::string data = R"({"until":7,"attempt":3,"events":[)";
  for (int i = 0; i < 100'000; ++i) data += "{},";
  data += "{}]}";
  EXPECT_LT(allocations_of([&] {
              EXPECT_EQ(dispatcher::Suspension::parse(data).until_ms, 7);
              EXPECT_EQ(dispatcher::FailedCall::parse(data).attempt, 3);
            }),
            100);
}

TEST(Notes, TheFirstOfEachShardCostsLittleMoreThanAPlainRecord) {
  constexpr ShardId kShards = 256;
  SimCluster cluster({.shards = kShards, .log = {}, .index = {}});
  ASSERT_TRUE(cluster.settle());
  std::vector<std::string> tags;
  tags.reserve(kShards);
  for (ShardId shard = 0; shard < kShards; ++shard) tags.push_back(cluster.tag_on(shard));
  const auto append_to_each = [&](const std::string& id) {
    return allocations_of([&] {
      for (const std::string& tag : tags) EXPECT_TRUE(cluster.engine(0).insist(append_of(tag, id)).ok());
    });
  };
  const uint64_t plain = append_to_each("plain");
  EXPECT_LT(append_to_each("signal/1"), 2 * plain);
  EXPECT_EQ(cluster.verdict(), "");
}

// The tag's holds outgrow the index's cache, so replaying them would read the disk.
TEST(Holds, OneWithEveryAppendDoesNotReplayTheEarlierOnes) {
  SimCluster cluster({.shards = 1, .log = {}, .index = {.table_postings = 256, .cache_bytes = 4 * kKiB}});
  ASSERT_TRUE(cluster.settle());
  size_t appended = 0;
  const auto hold = [&] {
    return cluster.engine(0).insist(append_of("ledger", text(appended++), {.hold = wire::HoldChange::kHold}));
  };
  ASSERT_TRUE(cluster.engine(0).insist(Trim{hold().seq + 1}).ok());
  while (appended < 12'000) ASSERT_TRUE(hold().ok());
  EXPECT_LT(cluster.primary(0).host().metric("index_reads_total"), 250);
  EXPECT_EQ(cluster.verdict(), "");
}

}  // namespace
}  // namespace metalog::sim
