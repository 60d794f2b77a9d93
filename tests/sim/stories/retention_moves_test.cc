// Trims and retention by size, on logs that were loaded, refilled or moved.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr uint64_t kSizeBytes = 8 * kMiB;
constexpr size_t kRecordBytes = 8 * kKiB;
constexpr size_t kRecordsInTheSize = kSizeBytes / kRecordBytes;

class SizedLog : public Story {
 protected:
  explicit SizedLog(ShardId shards = 4, uint64_t size_bytes = kSizeBytes)
      : Story({.shards = shards,
               .retention = {.size_bytes = size_bytes},
               .log = {.segment_bytes = 2 * kMiB, .scrub_bytes_per_second = 0},
               .index = {.table_postings = 1 << 16}}) {
    for (ShardId id = 0; id < shards; ++id) tags.push_back(cluster.tag_on(id));
  }

  void fill(size_t count) {
    for (size_t i = 0; i < count; ++i) append_many(tags[i % tags.size()], 1, kRecordBytes);
    cluster.run_for(1s);
  }
  void restart_in_turn() {
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->restart();
      cluster.settle();
    }
  }
  uint64_t kept_records() { return cluster.state().tail() + 1 - cluster.state().trims().before; }
  double stored_bytes() { return cluster.storage(0).host().metric("log_stored_bytes"); }

  std::vector<std::string> tags;
};

TEST_F(SizedLog, IsNotTrimmedForReplicasThatMove) {
  fill(kRecordsInTheSize * 9 / 10);
  EXPECT_TRUE(engine(0).insist(wire::AddCommand{cluster.add_node(Role::kStorage).member}).ok());
  cluster.run_for(5s);
  ASSERT_GT(cluster.storage(3).host().metric("storage_replicas"), 2);
  EXPECT_EQ(cluster.state().trims().before, SeqNum(1));
}

TEST_F(SizedLog, IsNotTrimmedForLateReportsFromBeforeAMove) {
  fill(kRecordsInTheSize * 9 / 10);
  std::map<Address, wire::Report> late;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto report = message.as<wire::Report>(); report && report->kept)
      late[report->replica] = *report;
    return Treatment::kDeliver;
  });
  cluster.run_for(100ms);
  network().remove_filter(filter);
  ASSERT_EQ(late.size(), 3);
  EXPECT_TRUE(engine(0).insist(wire::AddCommand{cluster.add_node(Role::kStorage).member}).ok());
  cluster.run_for(5s);
  for (int repeat = 0; repeat < 1000; ++repeat) {
    for (const auto& [loop, report] : late)
      cluster.host_at(loop).send(cluster.leader()->host().address(), report);
    cluster.run_for(1ms);
  }
  EXPECT_EQ(cluster.state().trims().before, SeqNum(1));
}

TEST_F(SizedLog, IsTrimmedSoonAfterARestart) {
  fill(kRecordsInTheSize * 8 / 10);
  restart_in_turn();
  fill(kRecordsInTheSize / 2);
  EXPECT_LT(kept_records(), kRecordsInTheSize * 11 / 10);
  EXPECT_GT(kept_records(), kRecordsInTheSize * 9 / 10);
}

TEST_F(SizedLog, KeepsItsSizeBesideALiveReplicaThatStoresNothing) {
  cluster.drop({.types = kEntries, .to = cluster.storage(2).loops});
  cluster.drop({.types = kEntries, .from = cluster.storage(2).loops});
  fill(2 * kRecordsInTheSize);
  EXPECT_LT(kept_records(), kRecordsInTheSize * 11 / 10);
  EXPECT_GT(kept_records(), kRecordsInTheSize * 9 / 10);
}

struct SizedLogOfManyShards : SizedLog {
  SizedLogOfManyShards() : SizedLog(32) {}
};

TEST_F(SizedLogOfManyShards, KeepsItsSizeAfterRefills) {
  fill(kRecordsInTheSize * 3 / 2);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    cluster.settle();
    fill(kRecordsInTheSize / 5);
    EXPECT_GT(kept_records(), kRecordsInTheSize * 9 / 10);
    EXPECT_LT(kept_records(), kRecordsInTheSize * 12 / 10);
  }
}

struct UnsizedLog : SizedLog {
  UnsizedLog() : SizedLog(4, 0) {}
};

TEST_F(UnsizedLog, IsFreedByATrimAfterARestart) {
  fill(kRecordsInTheSize * 3 / 2);
  restart_in_turn();
  const double before_bytes = stored_bytes();
  trim(SeqNum(cluster.state().tail().value * 9 / 10));
  cluster.run_for(2s);
  EXPECT_LT(stored_bytes(), before_bytes / 3);
}

}  // namespace
}  // namespace metalog::sim
