// The ID of a signal, of a key's operation or of a workflow counts once for a day, whatever is trimmed.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

const std::string kInput = R"({"value":1,"workflow_format":5)";

class ChosenIds : public Story {
 protected:
  explicit ChosenIds(Duration age = StorageOptions().chosen_ids_age)
      : Story({.shards = 1, .chosen_ids_age = age, .id_grace_records = 0, .network_repeats = false}) {}

  // Afterwards no replica has the records, nor their IDs as it has those of plain appends.
  void trim_all(bool forget = false) {
    for (int pass = 0; pass < 2; ++pass) {
      trim(append_many("filler", 100).back() + 1, forget);
      cluster.run_for(20s);
    }
  }
  std::optional<ErrorCode> repeat(const std::string& id, const std::string& data = "") {
    Append call = append_of(tag, id, {.data = data});
    call.since = cluster.state().trims().before;
    const Answer answer = engine(0).insist(call, ErrorCode::kTrimmed);
    EXPECT_FALSE(answer.duplicate || answer.retry) << id << ": " << answer;
    return answer.error;
  }
  void append_operations(size_t first, size_t count) {
    for (size_t from = first; from < first + count; from += 100) {
      Append batch{.tag = tag};
      for (size_t i = from; i < from + 100; ++i) batch.records.push_back({text("$op/", i)});
      ASSERT_TRUE(engine(0).insist(batch).ok());
    }
  }
};

TEST_F(ChosenIds, OutlastTheirRecordsAndNoOthersDo) {
  const std::vector<std::string> chosen{"signal/paid", "$op/delivery"};
  const std::vector<std::string> others{"charge", "signal/$drawn/1", "$op/$drawn/1", "input"};
  for (const auto& ids : {chosen, others}) {
    for (const std::string& id : ids) append(tag, id, {.hold = kHold});
  }
  const SeqNum last = append(tag, "checkpoint");
  ASSERT_TRUE(engine(0).insist(Release{tag, last, last}).ok());
  trim_all();
  trim_all();
  for (const std::string& id : chosen) EXPECT_EQ(repeat(id), ErrorCode::kTrimmed) << id;
  for (const std::string& id : others) EXPECT_EQ(repeat(id), std::nullopt) << id;
  EXPECT_EQ(repeat("$op/next"), std::nullopt);
  append(other_tag + "2", "$op/delivery");
}

// There are more IDs than a page of markers holds, and each node in turn gets them from the others.
TEST_F(ChosenIds, OutlastForgettingsRestartsAndTheLossOfEveryDisk) {
  constexpr size_t kCount = 6000;
  append_operations(0, kCount);
  for (int i = 0; i < 300; ++i) append(text("plain/", i), "only");
  trim_all();
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  for (int i = 0; i < 300; ++i) ASSERT_EQ(engine(0).read(text("plain/", i)).error, ErrorCode::kTrimmed);
  trim_all(true);
  for (size_t i = 0; i < kCount; i += 7) ASSERT_EQ(repeat(text("$op/", i)), ErrorCode::kTrimmed) << i;
  EXPECT_EQ(repeat(text("$op/", kCount)), std::nullopt);
}

TEST_F(ChosenIds, OfAnAppendThatAFailoverDroppedAreFree) {
  const Node& old_primary = cluster.primary(0);
  const size_t cut = cluster.drop({.types = kEntries});
  const Pending lost = engine(1).start(append_of(tag, "$op/lost"), 50ms);
  ASSERT_FALSE(engine(1).await(lost).ok());
  fail_over(0);
  network().remove_filter(cut);
  append(tag, "takes its place");
  make_primary(0, old_primary);
  ASSERT_THAT(engine(0).read(tag).records, testing::SizeIs(1));
  trim_all();
  EXPECT_EQ(repeat("$op/lost"), std::nullopt);
}

TEST_F(ChosenIds, KeepAForgottenWorkflowsIdFromAStartWithoutAKeyOfItsOwn) {
  append(tag, "input", {.data = kInput + "}"});
  trim_all(true);
  EXPECT_EQ(repeat("input", kInput + "}"), ErrorCode::kTrimmed);
  EXPECT_EQ(repeat("input", kInput + R"(,"key":"$cluster/7f"})"), ErrorCode::kTrimmed);
  EXPECT_EQ(repeat("input", kInput + R"(,"key":"$cluster/7f/order-2"})"), std::nullopt);
}

TEST_F(ChosenIds, KeepAnErasedStartsKeyThroughTheLossOfEveryDisk) {
  const std::string input = kInput + R"(,"key":"first"})";
  ASSERT_TRUE(engine(0).insist(wire::EraseCommand{tag, append(tag, "input", {.data = input})}).ok());
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  trim_all(true);
  EXPECT_EQ(repeat("input", input), ErrorCode::kTrimmed);
  EXPECT_EQ(repeat("input", kInput + "}"), ErrorCode::kTrimmed);
  append(other_tag + "2", "input", {.data = input});
}

struct ChosenIdsOfAShortAge : ChosenIds {
  static constexpr Duration kAge = 5min;
  ChosenIdsOfAShortAge() : ChosenIds(kAge) {}

  uint64_t index_bytes() { return cluster.primary(0).host().metric("index_disk_bytes"); }
};

TEST_F(ChosenIdsOfAShortAge, AreFreeAfterItAndLeaveTheDisk) {
  const Time began = cluster.world().now();
  append_operations(0, 3000);
  trim_all();
  const uint64_t with_ids = index_bytes();
  cluster.run_for(began + kAge - 1s - cluster.world().now());
  EXPECT_EQ(repeat("$op/0"), ErrorCode::kTrimmed);
  cluster.run_for(1min);
  EXPECT_EQ(repeat("$op/0"), std::nullopt);
  trim_all();
  EXPECT_EQ(repeat("$op/0"), ErrorCode::kTrimmed);
  EXPECT_LT(index_bytes(), with_ids / 2);
}

TEST_F(ChosenIdsOfAShortAge, DoNotAgeWhileTheClusterIsDown) {
  append(tag, "$op/delivery");
  trim_all();
  for (const Node& node : cluster.nodes()) node.crash();
  cluster.run_for(2 * kAge);
  for (const Node& node : cluster.nodes()) node.boot();
  ASSERT_TRUE(cluster.settle());
  cluster.run_for(30s);
  EXPECT_EQ(repeat("$op/delivery"), ErrorCode::kTrimmed);
}

// A seat's first record is a booking, which the customer's tag keeps.
struct ARepeatWhoseConditionFails : Story {
  ARepeatWhoseConditionFails() : Story({.id_grace_records = 0, .network_repeats = false}) {
    append(other_tag, "open", {.hold = kHold});
    EXPECT_TRUE(engine(0).insist(booking("booking")).ok());
    append(tag, "paid");
    for (int pass = 0; pass < 3; ++pass) {
      trim(append_many("filler", 100).back() + 1);
      cluster.run_for(20s);
    }
    append(tag, "boarded");
  }

  Append booking(const std::string& id) {
    return append_of(tag, id, {.also = {cluster.tag_on(1, "flight"), other_tag}, .if_last = SeqNum()});
  }
};

TEST_F(ARepeatWhoseConditionFails, IsKnownByAFurtherTagThatKeepsItsRecord) {
  EXPECT_EQ(engine(0).call(booking("booking")).error, ErrorCode::kTrimmed);
  const Answer rival = engine(0).call(booking("rival"));
  EXPECT_TRUE(rival.error == ErrorCode::kConflict && !rival.maybe_applied) << rival;
}

TEST_F(ARepeatWhoseConditionFails, IsInDoubtWhileThatTagsShardIsSilent) {
  const size_t cut = network().add_filter([](const Host&, const Host&, const Message& message) {
    bool asks = false;
    if (message.type == wire::ShardAppend::kType)
      message.for_each<wire::ShardAppend>([&](const wire::ShardAppend& one) { asks |= one.shard == 1; });
    return asks ? Treatment::kDrop : Treatment::kDeliver;
  });
  const Answer answer = engine(0).call(booking("booking"));
  EXPECT_TRUE(answer.error == ErrorCode::kConflict && answer.maybe_applied) << answer;
  network().remove_filter(cut);
}

}  // namespace
}  // namespace metalog::sim
