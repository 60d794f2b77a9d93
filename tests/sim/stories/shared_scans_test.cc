// Scans of a part of the log. The checker judges every page too.
#include <map>
#include <set>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class SharedScans : public Story {
 protected:
  SharedScans() : Story({.shards = 4}) {}

  // Each page goes to the other engine.
  std::vector<ReadRecord> scan(Read read, size_t engines = 2) {
    std::vector<ReadRecord> records;
    for (size_t pages = 0;; ++pages) {
      const Answer page = engine(pages % engines).call(read);
      EXPECT_TRUE(page.ok()) << page;
      records.insert(records.end(), page.records.begin(), page.records.end());
      if (!page.more) return records;
      read = next_page(read, page);
    }
  }

  // With a + where a batch continues.
  std::string ids(const Read& read) {
    std::string all;
    for (const ReadRecord& record : scan(read)) all += record.id + (record.batch_continues ? "+" : " ");
    return all;
  }
};

TEST_F(SharedScans, EachTagGoesToOneReaderAndAllReadersGetSome) {
  constexpr size_t kRecords = 300;
  for (size_t i = 0; i < kRecords; ++i) append(text("t", i % 150), text(i));
  for (const uint32_t count : {2, 3, 4, 7}) {
    std::map<std::string, uint32_t> owners;
    size_t total = 0;
    for (uint32_t index = 0; index < count; ++index) {
      const auto records = scan({.limit = 9, .backward = count == 3, .share = {index, count}}, 1 + count % 2);
      EXPECT_GT(records.size(), kRecords / count / 3);
      for (const ReadRecord& record : records) {
        EXPECT_EQ(owners.try_emplace(record.tag, index).first->second, index);
      }
      total += records.size();
    }
    EXPECT_EQ(total, kRecords);
  }
}

TEST_F(SharedScans, AReaderAsksOnlyItsOwnShards) {
  const SeqNum first = append(tag, "first");
  append(other_tag, "second");
  EXPECT_EQ(engine(1).call(Read{.share = {0, 4}}).seqs(), std::vector{first});
  EXPECT_EQ(engine(1).host().metric("engine_scan_fetches_total"), 1);
}

TEST_F(SharedScans, APrefixIsFilteredAtTheReplicasAndFindsFurtherTags) {
  append_many("other", 50, 10 * kKiB);
  append("ship/1", "home");
  append("ship", "short");
  append("other", "further", {.also = {"ship/2", "ship/3"}});
  size_t sent_bytes = 0;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto reply = message.as<wire::FetchReply>()) sent_bytes += reply->items.size();
    return Treatment::kDeliver;
  });
  EXPECT_EQ(ids({.prefix = "ship/"}), "home further ");
  EXPECT_LT(sent_bytes, kKiB);
  network().remove_filter(filter);
}

TEST_F(SharedScans, APrefixWaitsForASlowShardThatMayHaveARecord) {
  append(tag, "slow", {.also = {"ship/1"}});
  append(other_tag, "quick", {.also = {"ship/2"}});
  const size_t filter = network().add_filter([](const Host&, const Host&, const Message& message) {
    const auto fetch = message.as<wire::Fetch>();
    return fetch && fetch->shard == 0 ? Treatment::kDrop : Treatment::kDeliver;
  });
  EXPECT_EQ(engine(1).call(Read{.prefix = "ship/"}, 1s).error, ErrorCode::kUnavailable);
  network().remove_filter(filter);
  EXPECT_EQ(ids({.prefix = "ship/"}), "slow quick ");
}

TEST_F(SharedScans, FollowersSleepThroughOthersRecordsAndHoldNoPermits) {
  append_many("other", 300);
  std::vector<Pending> followers(12);
  for (Pending& follower : followers) follower = engine(1).start(Read{.wait = 20s, .prefix = "ship/"});
  append_many("other", 5);
  cluster.run_for(1s);
  EXPECT_EQ(engine(1).in_flight(), followers.size());
  EXPECT_EQ(engine(1).host().metric("engine_scan_streams"), 0);
  EXPECT_EQ(engine(1).read("").records.size(), 305);
  const SeqNum seq = append("ship/1", "wanted");
  for (const Pending& follower : followers) EXPECT_THAT(engine(1).await(follower).seqs(), ElementsAre(seq));

  const Pending idle = engine(1).start(Read{.after = seq, .wait = 1s, .prefix = "ship/"});
  const SeqNum last = append("other", "last");
  EXPECT_EQ(engine(1).await(idle).next, last);
}

TEST_F(SharedScans, ABatchEndsWithItsLastRecordThatTheReaderGets) {
  append(tag, "alone");
  const std::vector<std::string> shipment{"ship/1"};
  ASSERT_TRUE(engine(0).call(Append{tag, {{"a", "", shipment}, {"b"}, {"c", "", shipment}, {"d"}}}).ok());
  ASSERT_TRUE(engine(0).call(Append{tag, {{"e"}, {"f", "", shipment}}}).ok());
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(ids({.limit = 2, .batches = true}), "alone a+b+c+d e+f ");
  EXPECT_EQ(ids({.limit = 2, .backward = true, .batches = true}), "f+e d+c+b+a alone ");
  EXPECT_EQ(ids({.backward = true, .prefix = "ship/", .batches = true}), "f c+a ");
  EXPECT_EQ(ids({.prefix = "ship/", .batches = true}), "a+c f ");
  EXPECT_EQ(ids({}), "alone a b c d e f ");
}

TEST_F(SharedScans, AScanThatMakesNoSenseIsRefused) {
  for (const Read& read :
       {Read{.tag = tag, .prefix = "t"}, Read{.prefix = "\xff"}, Read{.share = {0, kMaxShares + 1}}}) {
    EXPECT_EQ(engine(0).call(read).error, ErrorCode::kInvalid);
  }
}

}  // namespace
}  // namespace metalog::sim
