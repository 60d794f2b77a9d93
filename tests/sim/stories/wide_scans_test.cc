// Scans of a log with many shards, a long way from the engine.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class WideScans : public Story {
 protected:
  static constexpr ShardId kShards = 100;
  static constexpr size_t kRecords = 40'000;
  static constexpr size_t kInABatch = 20;
  static constexpr size_t kDataBytes = 300;
  static constexpr Duration kRoundTrip = 20ms;

  static ClusterOptions wide() {
    ClusterOptions options = large_cluster(2, 2);
    options.shards = kShards;
    options.engine_memory_bytes = 256 * kMiB;
    return options;
  }

  // One shard has a fifth of the records.
  WideScans() : Story(wide()) {
    for (size_t batch = 0; batch < kRecords / kInABatch; ++batch) {
      Append append{.tag = batch % 5 == 0 ? tag : text("tag", batch)};
      for (size_t i = 0; i < kInABatch; ++i) {
        append.records.push_back({text(batch, ".", i), std::string(kDataBytes, 'd')});
      }
      engine(0).start(append);
      if (engine(0).in_flight() == 100) {
        cluster.run_until("the appends", [&] { return engine(0).in_flight() == 0; });
      }
    }
    EXPECT_EQ(engine(1).tail(), SeqNum(kRecords));
    for (Host* host : cluster.hosts(Role::kStorage)) host->options.link.delay = kRoundTrip / 2;
    network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      const auto reply = message.as<wire::FetchReply>();
      if (reply && role_of(from.address()) == Role::kStorage) {
        (role_of(to.address()) == Role::kRelay ? relayed_bytes : direct_bytes) += reply->items.size();
      }
      return Treatment::kDeliver;
    });
  }

  // In round trips.
  int64_t scan(Read read) {
    const Time began = cluster.world().now();
    for (bool more = true; more;) {
      const Answer page = engine(1).call(read);
      EXPECT_TRUE(page.ok()) << page;
      more = page.more;
      read = next_page(read, page);
    }
    return (cluster.world().now() - began) / kRoundTrip;
  }

  size_t relayed_bytes = 0;
  size_t direct_bytes = 0;
};

TEST_F(WideScans, SmallPagesCostNeitherARoundTripEachNorAFetchFromEveryShard) {
  constexpr size_t kPages = 80;
  EXPECT_LT(scan({.limit = kRecords / kPages}), kPages / 4);
  EXPECT_LT(engine(1).host().metric("engine_scan_fetches_total"), kShards * kPages / 4);
  // Even the busy shard's records come only once, and none burden a relay.
  EXPECT_LT(direct_bytes, kRecords * kDataBytes * 4 / 3);
  EXPECT_EQ(relayed_bytes, 0);
  EXPECT_LT(scan({.limit = kRecords / kPages, .backward = true}), kPages / 4);
}

TEST_F(WideScans, TheEndOfARangeIsReadAheadToo) {
  constexpr size_t kPage = 500;
  for (size_t records = kRecords / 2; records < kRecords; records += 7 * kPage)
    EXPECT_LT(scan({.upto = SeqNum(records), .limit = kPage}), 16) << records;
}

TEST_F(WideScans, AnEngineThatCannotReachTheReplicasScansThroughItsRelayMeanwhile) {
  const size_t wall =
      cluster.drop({.from = cluster.hosts(Role::kEngine), .to = cluster.hosts(Role::kStorage)});
  EXPECT_LT(scan({.limit = 1000}), 1s / kRoundTrip);
  network().remove_filter(wall);
  scan({.limit = 1000});
  EXPECT_GT(direct_bytes, kRecords * kDataBytes / 2);
}

TEST_F(WideScans, SoDoesOneThatMissesOneGroupWhileAnotherKeepsAnswering) {
  cluster.drop({.from = cluster.hosts(Role::kEngine), .to = replicas_of(1)});
  const Pending whole = engine(1).start(Read{.limit = 2000}, 3s);
  while (!whole->arrived) {
    ASSERT_TRUE(engine(1).call(Read{.limit = 2000, .share = {0, kShards}}).ok());
  }
  EXPECT_EQ(whole->records.size(), 2000);
}

TEST_F(WideScans, AnEngineLetsGoOfAScanThatWasLeft) {
  const Read first{.limit = 5000};
  EXPECT_TRUE(engine(1).call(next_page(first, engine(1).call(first))).more);
  EXPECT_EQ(engine(1).host().metric("engine_scan_streams"), 1);
  cluster.run_for(3s);
  EXPECT_EQ(engine(1).host().metric("engine_scan_streams"), 0);
  EXPECT_EQ(network().connections(Role::kEngine, Role::kStorage), 0);
}

TEST_F(WideScans, WhatWasReadAheadIsNotServedOnceItIsTrimmed) {
  const Read first{.limit = 1000};
  Read read = next_page(first, engine(1).call(next_page(first, engine(1).call(first))));
  trim(read.after + 500);
  read.upto.reset();
  EXPECT_EQ(engine(1).call(read).error, ErrorCode::kTrimmed);
}

}  // namespace
}  // namespace metalog::sim
