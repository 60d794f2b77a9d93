// A repeat whose record only a further tag's hold still keeps is `trimmed`, and writes its data nowhere.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr const char* kSecret = "a person's address";

// Each shard has its own three nodes. The customer, who is held, is on the last.
class KeptRepeats : public Story {
 protected:
  KeptRepeats() : Story({.storage_nodes = 9, .shards = 3, .id_grace_records = 0, .network_repeats = false}) {
    append(customer, "open", {.hold = wire::HoldChange::kHold});
  }

  void drop_home_ids() {
    trim(append_many(cluster.tag_on(0, "filler"), 10).back() + 1, true);
    cluster.run_for(20s);
  }

  uint64_t links() {
    uint64_t sum = 0;
    for (Host* host : cluster.hosts(Role::kStorage)) sum += host->metric("storage_links_total");
    return sum;
  }

  const std::string customer = other_tag;
  const std::string depot = cluster.tag_on(1, "depot");
};

TEST_F(KeptRepeats, AreKnownWhateverTheirCondition) {
  append(tag, "booking", {.also = {customer}, .if_last = SeqNum()});
  drop_home_ids();
  const SeqNum stale = append(tag, "another booking");
  append(tag, "paid");
  for (const SeqNum if_last : {SeqNum(), stale, stale + 1000})
    EXPECT_EQ(engine(0).append(tag, "booking", {.also = {customer}, .if_last = if_last}).error,
              ErrorCode::kTrimmed);
  const Answer rival = engine(0).append(tag, "rival", {.also = {customer}, .if_last = stale});
  EXPECT_TRUE(rival.error == ErrorCode::kConflict && !rival.maybe_applied) << rival;
}

TEST_F(KeptRepeats, AreKnownIfOnlyTheEndOfTheirBatchIsKept) {
  const Append batch{tag, {{"seat", "", {customer}}, {"meal", "", {customer}}}, SeqNum()};
  const SeqNum first = engine(0).insist(batch).seq;
  ASSERT_TRUE(engine(0).insist(Release{customer, first + 1, cluster.state().tail()}).ok());
  for (int pass = 0; pass < 3; ++pass) drop_home_ids();
  append(tag, "another booking");
  EXPECT_EQ(engine(0).call(batch).error, ErrorCode::kTrimmed);
}

TEST_F(KeptRepeats, WriteNoErasedDataToTheirOtherShards) {
  const Append address = append_of(tag, "address", {.data = kSecret, .also = {depot, customer}});
  engine(0).erase({tag, engine(0).insist(address).seq});
  drop_home_ids();
  ASSERT_EQ(cluster.find_on_disks(kSecret), "");
  EXPECT_EQ(engine(0).insist(address).error, ErrorCode::kTrimmed);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_on_disks(kSecret), "");

  const uint64_t before = links();
  const SeqNum fresh = append(tag, "new address", {.data = "elsewhere", .also = {depot, customer}});
  EXPECT_EQ(links(), before + 2);  // The questions made no entries.
  EXPECT_THAT(engine(1).read(depot, fresh - 1).seqs(), ElementsAre(fresh));
}

class KeptRepeatsAfterAStall : public KeptRepeats {
 protected:
  // The customer's shard is idle afterwards.
  void stall(const Append& call) {
    const size_t cut = cluster.drop({.types = {storage::AddLink::kType}});
    EXPECT_EQ(engine(0).call(call, 3s).error, ErrorCode::kUnavailable);
    network().remove_filter(cut);
  }
};

TEST_F(KeptRepeatsAfterAStall, AreStillRefused) {
  const Append booking = append_of(tag, "booking", {.also = {customer}});
  ASSERT_TRUE(engine(0).insist(booking).ok());
  drop_home_ids();
  stall(booking);
  EXPECT_EQ(engine(0).call(booking, 5s).error, ErrorCode::kTrimmed);
}

TEST_F(KeptRepeatsAfterAStall, LetANewRecordThatMustAskGetThrough) {
  engine(0).erase({tag, append(tag, "old")});
  drop_home_ids();
  const Append address = append_of(tag, "address", {.data = "somewhere", .also = {depot, customer}});
  stall(address);
  EXPECT_TRUE(engine(0).call(address, 5s).ok());
}

}  // namespace
}  // namespace metalog::sim
