#include "server/ordering/hints.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog {
namespace {

using Kind = AttemptHint::Kind;

constexpr Fingerprint kFingerprints = 24;

// One shard's true log, beside the Hints that were told about it.
class Shard {
 public:
  struct Entry {
    Epoch epoch;
    std::vector<Fingerprint> tags;
    std::optional<uint64_t> attempt;
  };

  explicit Shard(HintLimits limits = {}) : hints(state, limits) {
    const Member node{"store", Role::kStorage, "store:1", "a"};
    primary_ = node.address();
    apply(entry::Founding{.nonce = 1, .f = 0, .members = {node}, .replicas = {{primary_}}});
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
      if (entry.attempt) hint_batch.add_attempt(*entry.attempt, Ordinal(log.size()));
      log.push_back({epoch(), entry.tags, entry.attempt});
    }
    Buffer bytes;
    hint_batch.append_to(bytes);
    return std::string(bytes.view());
  }
  void order(size_t count) { apply(entry::Cut{.advances = {{0, count, count, 0}}}); }
  void keep_two_epochs() { apply(entry::EpochLimit{2}); }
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

std::string only_attempts(Bytes hint_batches) {
  AttemptHintBatches joiner;
  for (HintBatchView hint_batch; take_hint_batch(hint_batches, hint_batch);) joiner.add(hint_batch);
  return std::string(joiner.finish());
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
  shard.hints.add(shard.write({{.tags = {1}, .attempt = 5}}));
  shard.fail_over();
  shard.write({{.tags = {2}, .attempt = 5}});
  shard.order(1);
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(1), 2));
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 5}, Offset(0)).kind, Kind::kNotOrdered);
  EXPECT_EQ(shard.hints.find({0, Epoch(2), 5}, Offset(0)).kind, Kind::kUnknown);
}

TEST(Hints, WithoutTagsTheyStillNameAttempts) {
  Shard shard;
  const std::string full = shard.write({{.tags = {1}}, {.tags = {1, 2}, .attempt = 7}});
  shard.hints.add(only_attempts(full));
  shard.order(2);
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(2), 9));
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 7}, Offset(0)).record, Ordinal(1));
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 8}, Offset(0)).kind, Kind::kNotOrdered);
}

TEST(Hints, WithoutTagsTheyJoinButNeverOverAGap) {
  Shard shard;
  std::string sent;
  for (uint64_t i = 0; i < 50; ++i) sent += shard.write({{.tags = {1}}, {.tags = {2}}});
  sent += shard.write({{.tags = {1}}, {.tags = {1}, .attempt = 7}});
  sent += shard.write({{.tags = {1}}});
  shard.write({{.tags = {1}, .attempt = 8}});
  sent += shard.write({{.tags = {1}}});
  const std::string joined = only_attempts(sent);
  EXPECT_LT(joined.size(), 50);
  shard.hints.add(joined);

  shard.order(101);
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 7}, Offset(0)).kind, Kind::kNotOrdered);
  shard.order(2);
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 7}, Offset(0)).record, Ordinal(101));
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 8}, Offset(0)).kind, Kind::kNotOrdered);
  shard.order(2);
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 8}, Offset(0)).kind, Kind::kUnknown);
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 9}, Offset(104)).kind, Kind::kNotOrdered);
}

TEST(Hints, AnAttemptAddsAFewBytesToTheHintsOfACut) {
  Shard shard;
  std::string sent;
  for (uint64_t i = 0; i < 50; ++i)
    sent += shard.write({{.tags = {1}}, {.tags = {1, 2}, .attempt = 1000 + i}});
  const std::string joined = only_attempts(sent);
  EXPECT_LT(joined.size(), 50 * 5);
  shard.hints.add(joined);
  shard.order(100);
  for (uint64_t i = 0; i < 50; ++i)
    EXPECT_EQ(shard.hints.find({0, Epoch(1), 1000 + i}, Offset(0)).record, Ordinal(2 * i + 1));
}

TEST(Hints, TheyDoNotDenyAnAttemptOfAForgottenEpoch) {
  Shard shard;
  for (int i = 0; i < 3; ++i) {
    shard.hints.add(shard.write({{.tags = {1}, .attempt = 7}}));
    shard.order(1);
    shard.fail_over();
  }
  shard.keep_two_epochs();
  EXPECT_EQ(shard.hints.find({0, Epoch(1), 7}, Offset(0)).kind, Kind::kUnknown);
  EXPECT_EQ(shard.hints.find({0, Epoch(3), 7}, Offset(0)).kind, Kind::kOrdered);
}

TEST(Hints, AHintBatchThatIsCutShortStaysMissing) {
  Shard shard;
  const std::string whole = shard.write({{.tags = {1, 2}, .attempt = 7}});
  shard.order(1);
  for (size_t size = 0; size < whole.size(); ++size) shard.hints.add(Bytes(whole).substr(0, size));
  EXPECT_TRUE(shard.hints.may_have_tag(0, Offset(0), Offset(1), 9));
}

// Asks about a random range. With `exact`, nothing was lost, so "don't know" is wrong too.
void compare(const Shard& shard, Random& random, uint64_t attempts, bool exact) {
  const size_t to = shard.ordered();
  const size_t from = to - random.below(std::min<size_t>(to, 300) + 1);
  const auto tag = static_cast<Fingerprint>(1 + random.below(kFingerprints * 8));
  const Attempt attempt{0, Epoch(1 + random.below(shard.epoch().value + 1)), random.below(attempts + 1)};
  bool has_tag = false;
  std::optional<size_t> record;
  for (size_t i = 0; i < to; ++i) {
    const Shard::Entry& entry = shard.log[i];
    has_tag = has_tag || (i >= from && std::ranges::count(entry.tags, tag) > 0);
    if (entry.epoch == attempt.epoch && entry.attempt == attempt.counter) record = i;
  }

  const bool may_have = shard.hints.may_have_tag(0, Offset(from), Offset(to), tag);
  EXPECT_TRUE(exact ? may_have == has_tag : may_have || !has_tag);
  std::vector<Fingerprint> listed;
  const bool whole = shard.hints.list_tags(0, Offset(from), Offset(to), listed);
  EXPECT_TRUE(whole ? (std::ranges::count(listed, tag) > 0) == has_tag : !exact);

  const AttemptHint hint = shard.hints.find(attempt, Offset(std::min(from, record.value_or(from))));
  if (hint.kind == Kind::kUnknown && !exact) return;
  EXPECT_EQ(hint.kind, record ? Kind::kOrdered : Kind::kNotOrdered);
  EXPECT_EQ(hint.record, Ordinal(record.value_or(0)));
}

void run_model(uint64_t seed, bool exact) {
  SCOPED_TRACE(seed);
  Random random(seed);
  Shard shard(exact ? HintLimits{.spans = 1000} : HintLimits{64, 8, 8, 4});
  std::vector<std::string> late;
  uint64_t attempts = 0;
  for (int step = 0; step < 200 && !testing::Test::HasFailure(); ++step) {
    std::vector<Shard::Entry> batch(1 + random.below(random.chance(0.05) ? 200 : 6));
    for (Shard::Entry& entry : batch) {
      while (random.chance(0.5)) entry.tags.push_back(1 + random.below(kFingerprints * 8));
      if (random.chance(0.1)) entry.attempt = attempts++;
    }
    const std::string hints = shard.write(batch);
    if (!exact && random.chance(0.2)) late.push_back(hints);
    if (exact || random.chance(0.9)) shard.hints.add(hints);
    if (!late.empty() && random.chance(0.2)) shard.hints.add(late[random.below(late.size())]);
    if (random.chance(0.6)) shard.order(1 + random.below(shard.log.size() - shard.ordered()));
    if (random.chance(0.05)) {
      shard.fail_over();
      attempts = 0;
    }
    for (int i = 0; i < 5; ++i) compare(shard, random, attempts, exact);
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
