// A tag that is made to have another's key reaches nothing of that one.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

constexpr ClusterId kCluster{0xe41bf05c7a6cfb7b};
constexpr const char* kTheirs = "billing/customer-00000042/invoices/2027-01/invoice-0000000000007";
constexpr const char* kForged =
    "parcels/qxctswjm\x1f"
    "4mw\x16yyi\x07_c\x03p\x0fW=\x13)GH`\x13\x06we:#l%J\nhaaaaaaaanwulbywn";

TEST(TagHash, TellsAForgedTagApartAndKeepsItsSlot) {
  const TagHasher forgeable{kCluster, kForgeableTagHash};
  const TagHasher secure{kCluster};
  ASSERT_EQ(forgeable(kTheirs), forgeable(kForged));
  EXPECT_NE(secure(kTheirs), secure(kForged));
  EXPECT_EQ(secure(kTheirs).slot(), forgeable(kTheirs).slot());
  EXPECT_EQ(secure(kTheirs).fingerprint(), forgeable(kTheirs).fingerprint());
  // Stored keys must never change. This one was computed with Python's hashlib.
  EXPECT_EQ(secure(kTheirs).high, 0xdb66c44cee3567U);
}

class NewCluster : public Story {
 protected:
  NewCluster() : Story({.id = kCluster}) {}
};

TEST_F(NewCluster, KeepsAForgedTagApart) {
  const SeqNum theirs = append(kTheirs, "invoice");
  const SeqNum forged = append(kForged, "invoice", {.if_last = SeqNum()});
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(engine(0).latest(kTheirs).seqs(), std::vector{theirs});
  EXPECT_EQ(engine(0).latest(kForged).seqs(), std::vector{forged});
}

class ForgeableKeys : public Story {
 protected:
  ForgeableKeys() : Story({.id = kCluster, .tag_hash_version = kForgeableTagHash}) {}

  std::string elsewhere() const { return cluster.tag_on(1 - cluster.home_of(kTheirs), "parcels/"); }

  void expect_no_way_in() {
    const std::string beside = cluster.tag_on(cluster.home_of(kTheirs), "parcels/");
    EXPECT_EQ(engine(0).call(append_of(kForged, "payment")).error, ErrorCode::kInvalid);
    for (const std::string& home : {beside, elsewhere()})
      EXPECT_EQ(engine(0).call(append_of(home, "payment", {.also = {kForged}})).error, ErrorCode::kInvalid);
    const SeqNum tail = cluster.state().tail();
    EXPECT_EQ(engine(0).call(Release{.tag = kForged, .upto = tail}).error, ErrorCode::kInvalid);
    EXPECT_EQ(engine(0).call(wire::Command(wire::EraseCommand{kForged, tail})).error, ErrorCode::kInvalid);
    EXPECT_EQ(cluster.state().tail(), tail);
  }

  // The new primaries know of no key's text.
  void restart() {
    cluster.power_cycle_all();
    ASSERT_TRUE(cluster.settle());
  }
};

TEST_F(ForgeableKeys, AForgedTagReadsAndChangesNothing) {
  const SeqNum invoice = append(kTheirs, "invoice", {.data = "card 4242", .hold = kHold});
  expect_no_way_in();
  restart();
  expect_no_way_in();
  EXPECT_EQ(engine(0).latest(kForged).error, ErrorCode::kInvalid);
  EXPECT_EQ(engine(0).call(Read{.tag = kForged, .id = "invoice"}).error, ErrorCode::kInvalid);
  EXPECT_EQ(engine(0).latest(kTheirs).seqs(), std::vector{invoice});
  EXPECT_EQ(append(kTheirs, "payment"), invoice + 1);
}

TEST_F(ForgeableKeys, AFurtherTagOwnsItsKey) {
  append(elsewhere(), "invoice", {.also = {kTheirs}});
  restart();
  expect_no_way_in();
  append(elsewhere(), "reminder", {.also = {kTheirs}});
}

TEST_F(ForgeableKeys, AHoldOwnsItsKeyAfterItHasGivenUpEveryRecord) {
  const SeqNum invoice = append(kTheirs, "invoice", {.hold = kHold});
  trim(invoice + 1);
  restart();
  expect_no_way_in();
  ASSERT_FALSE(engine(0).insist(Release{.tag = kTheirs, .before = invoice + 1, .upto = invoice}).error);
  append_many(cluster.tag_on(cluster.home_of(kTheirs), "filler"), 60, 4000);
  trim(cluster.state().tail() + 1);
  cluster.run_for(20s);
  restart();
  expect_no_way_in();
}

TEST_F(ForgeableKeys, OfTwoAtOnceOnlyOneGetsTheKey) {
  const Pending theirs = engine(0).start(append_of(kTheirs, "invoice"));
  const Pending forged = engine(1).start(append_of(elsewhere(), "payment", {.also = {kForged}}));
  EXPECT_NE(engine(0).await(theirs).error.has_value(), engine(1).await(forged).error.has_value());
}

// The records lie on the disk, and no primary knows their keys' texts.
class ColdKeys : public Story {
 protected:
  static constexpr size_t kTags = 600;

  ColdKeys()
      : Story({.tag_hash_version = kForgeableTagHash,
               .shards = 1,
               .log = {.segment_bytes = kMiB, .recent_bytes = 64 * kKiB, .cache_bytes = 4 * kMiB}}) {
    for (size_t i = 0; i < kTags; ++i) append(text("cold/", i), "first", {.data = std::string(20'000, 'd')});
    cluster.power_cycle_all();
    cluster.settle();
    cluster.run_for(1s);
  }
};

TEST_F(ColdKeys, ABatchThatNeedsManyReadsLittleOfEach) {
  Append batch{"truck"};
  for (size_t i = 0; i < kTags; ++i) batch.records.push_back({text(i), "", {text("cold/", i)}});
  const DiskCounts& counts = cluster.primary(0).disk().counts();
  const uint64_t read_bytes = counts.read_bytes;
  EXPECT_TRUE(engine(0).call(batch).ok());
  EXPECT_LT(counts.read_bytes - read_bytes, kTags * 10'000);
}

TEST_F(ColdKeys, APrimaryWhoseReadsHangIsReplaced) {
  const Node& hung = cluster.primary(0);
  DiskOptions& disk = hung.disk().options;
  disk.min_latency = disk.max_latency = 1h;
  EXPECT_TRUE(engine(0).call(append_of("cold/7", "second")).ok());
  EXPECT_NE(&cluster.primary(0), &hung);
}

}  // namespace
}  // namespace metalog::sim
