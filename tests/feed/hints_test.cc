#include "server/ordering/hints.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog {
namespace {

constexpr Fingerprint kFingerprints = 24;

// One shard's true log, beside the Hints that were told about it.
class Shard {
 public:
  struct Entry {
    Epoch epoch;
    std::vector<Fingerprint> tags;
  };

  explicit Shard(HintLimits limits = {}, size_t shards = 1) : hints(state, limits) {
    const Member node{"store", Role::kStorage, "store:1", "a"};
    primary_ = node.address();
    apply(entry::Founding{.nonce = 1, .f = 0, .members = {node}, .replicas = {shards, {primary_}}});
    apply(entry::Registration{{primary_, BootId{1}}});
    fail_over();
  }

  Epoch epoch() const { return state.shard(0).epoch; }
  size_t ordered() const { return state.shard(0).ordered.length.value; }

  // Returns the batch's hints.
  std::string write(const std::vector<Entry>& entries) {
    HintBatch hint_batch;
    hint_batch.begin(0, epoch(), Offset(log.size()));
    for (const Entry& entry : entries) {
      hint_batch.add_entry();
      for (const Fingerprint tag : entry.tags) hint_batch.add_tag(tag);
      log.push_back({epoch(), entry.tags});
    }
    Buffer bytes;
    hint_batch.append_to(bytes);
    return std::string(bytes.view());
  }
  void order(size_t count) { apply(entry::Cut{.advances = {{0, count, count, 0}}}); }
  void fail_over() {
    apply(entry::ShardChanges{{{.shard = 0, .primary = entry::Boot{primary_, BootId{1}}}}});
    log.resize(ordered());
  }

  State state;
  Hints hints;
  std::vector<Entry> log;

 private:
  void apply(const metalog::Entry& entry) { CHECK(state.apply(encode_entry(state.hash(), entry)).ok()); }

  Address primary_{};
};

TEST(Hints, TakeNoMoreRoomWithManyShardsThanWithAFew) {
  Shard shard({}, 2048);
  constexpr size_t kKept = HintLimits().fingerprints * HintLimits().shards / 2048;
  shard.hints.add(shard.write({kKept + 1, {.tags = {1}}}));
  shard.order(kKept + 1);
  EXPECT_FALSE(shard.hints.may_have_tag(0, Offset(1), Offset(kKept + 1), 2));
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(kKept + 1), 2));
}

TEST(Hints, AMissingHintBatchMatchesEveryTag) {
  Shard shard;
  shard.hints.add(shard.write({{.tags = {1}}}));
  shard.write({{.tags = {2}}});
  shard.hints.add(shard.write({{.tags = {3}}}));
  shard.order(3);
  EXPECT_FALSE(shard.hints.may_have_tag(0, Offset(0), Offset(1), 9));
  EXPECT_FALSE(shard.hints.may_have_tag(0, Offset(2), Offset(3), 9));
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(3), 9));
}

TEST(Hints, ADeadEntrysHintsSayNothingOfItsSuccessor) {
  Shard shard;
  shard.hints.add(shard.write({{.tags = {1}}}));
  shard.fail_over();
  shard.write({{.tags = {2}}});
  shard.order(1);
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(1), 2));
}

TEST(Hints, AHintBatchThatIsCutShortStaysMissing) {
  Shard shard;
  const std::string whole = shard.write({{.tags = {1, 2}}});
  shard.order(1);
  for (size_t size = 0; size < whole.size(); ++size) shard.hints.add(Bytes(whole).substr(0, size));
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(1), 9));
}

// Asks about a random range. With `exact`, nothing was lost, so "don't know" is wrong too.
void compare(const Shard& shard, Random& random, bool exact) {
  const size_t to = shard.ordered();
  const size_t from = to - random.below(std::min<size_t>(to, 300) + 1);
  const auto tag = static_cast<Fingerprint>(1 + random.below(kFingerprints * 8));
  bool has_tag = false;
  for (size_t i = from; i < to; ++i) has_tag = has_tag || std::ranges::count(shard.log[i].tags, tag) > 0;

  const bool may_have = shard.hints.may_have_tag(0, Offset(from), Offset(to), tag);
  EXPECT_TRUE(exact ? may_have == has_tag : may_have || !has_tag);
  std::vector<Fingerprint> listed;
  const bool whole = shard.hints.list_tags(0, Offset(from), Offset(to), listed);
  EXPECT_TRUE(whole ? (std::ranges::count(listed, tag) > 0) == has_tag : !exact);
}

void run_model(uint64_t seed, bool exact) {
  SCOPED_TRACE(seed);
  Random random(seed);
  Shard shard(exact ? HintLimits{.spans = 1000} : HintLimits{64, 8, 4});
  std::vector<std::string> late;
  for (int step = 0; step < 200 && !testing::Test::HasFailure(); ++step) {
    std::vector<Shard::Entry> batch(1 + random.below(random.chance(0.05) ? 200 : 6));
    for (Shard::Entry& entry : batch) {
      while (random.chance(0.5)) entry.tags.push_back(1 + random.below(kFingerprints * 8));
    }
    const std::string hints = shard.write(batch);
    if (!exact && random.chance(0.2)) late.push_back(hints);
    if (exact || random.chance(0.9)) shard.hints.add(hints);
    if (!late.empty() && random.chance(0.2)) shard.hints.add(late[random.below(late.size())]);
    if (random.chance(0.6)) shard.order(1 + random.below(shard.log.size() - shard.ordered()));
    if (random.chance(0.05)) shard.fail_over();
    for (int i = 0; i < 5; ++i) compare(shard, random, exact);
  }
}

TEST(HintsModel, AreExactWhenNoneIsLost) {
  for (uint64_t seed = 1; seed <= 100; ++seed) run_model(seed, true);
}

TEST(HintsModel, AreNeverWrongWhenLostLateRepeatedOrDropped) {
  for (uint64_t seed = 1; seed <= 300; ++seed) run_model(seed, false);
}

}  // namespace
}  // namespace metalog
