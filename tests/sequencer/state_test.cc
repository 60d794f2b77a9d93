#include "server/ordering/state.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog {
namespace {

constexpr Address kStore = make_address(Role::kStorage, 1);

bool add(State& state, const Entry& entry) { return state.apply(encode_entry(state.hash(), entry)).ok(); }

State founded(size_t shards = 3) {
  State state;
  EXPECT_TRUE(add(state, entry::Founding{.replicas = {shards, {kStore}}}));
  return state;
}

entry::ShardChanges next_epoch(ShardId shard) { return {{{shard, entry::Boot{kStore, BootId{1}}}}}; }

TEST(State, NumbersACutsRecordsShardByShard) {
  State state = founded();
  ASSERT_TRUE(add(state, entry::Cut{500, {{0, 4, 2}, {2, 3, 3}}}));
  ASSERT_TRUE(add(state, entry::Cut{400, {{0, 1, 1}, {1, 1, 0}}}));
  EXPECT_EQ(state.tail(), SeqNum(6));
  EXPECT_EQ(state.shard(2).seq_range_of(Ordinal(2))->first_seq, SeqNum(3));
  EXPECT_EQ(state.shard(0).seq_range_of(Ordinal(2))->first_seq, SeqNum(6));
  EXPECT_EQ(state.shard(0).seq_range_of(Ordinal(2))->time_ms, 500);
  EXPECT_EQ(state.shard(0).seq_range_of(Ordinal(3)), nullptr);
}

TEST(State, JudgesClaimsByWhereTheirEpochEnded) {
  State state = founded();
  for (const Entry& entry : std::vector<Entry>{next_epoch(0), entry::Cut{1, {{0, 5}}}, next_epoch(0),
                                               next_epoch(0), entry::Cut{1, {{0, 2}}}}) {
    ASSERT_TRUE(add(state, entry));
  }
  const ShardState& shard = state.shard(0);
  EXPECT_EQ(shard.judge({Epoch(1), Offset(5)}), Verdict::kOrdered);
  EXPECT_EQ(shard.judge({Epoch(1), Offset(6)}), Verdict::kDead);
  EXPECT_EQ(shard.judge({Epoch(2), Offset(6)}), Verdict::kDead);
  EXPECT_EQ(shard.judge({Epoch(3), Offset(7)}), Verdict::kOrdered);
  EXPECT_EQ(shard.judge({Epoch(3), Offset(8)}), Verdict::kPending);
  EXPECT_EQ(shard.judge({Epoch(4), Offset(1)}), Verdict::kPending);
  EXPECT_EQ(shard.epoch_at(Offset(4)), Epoch(1));
  EXPECT_EQ(shard.epoch_at(Offset(5)), Epoch(3));
}

TEST(State, KeepsNoEpochThatOrderedNothing) {
  State state = founded();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(add(state, next_epoch(0)));
  EXPECT_EQ(state.shard(0).epochs.size(), 1);
  EXPECT_FALSE(state.shard(0).has_compacted(Epoch(7)));
  EXPECT_EQ(State::from_snapshot(state.snapshot())->shard(0).epoch, Epoch(100));
}

TEST(State, ConfirmsNoClaimOfAForgottenEpoch) {
  State state = founded();
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(add(state, next_epoch(0)) && add(state, entry::Cut{1, {{0, 10}}}));
  EXPECT_FALSE(add(state, entry::EpochLimit{1}));
  ASSERT_TRUE(add(state, entry::EpochLimit{2}));
  const ShardState shard = State::from_snapshot(state.snapshot())->shard(0);
  EXPECT_EQ(shard.known_from(), Offset(30));
  EXPECT_TRUE(shard.has_compacted(Epoch(3)));
  EXPECT_EQ(shard.judge({Epoch(1), Offset(11)}), Verdict::kDead);
  EXPECT_EQ(shard.judge({Epoch(4), Offset(40)}), Verdict::kOrdered);
}

TEST(Rule9Compaction, SeqRangesStayUntilOneStepAfterTheShardStoresTheirNumbers) {
  State state = founded();
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 2, 2}}}));
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 3, 2, 2}}}));
  EXPECT_NE(State::from_snapshot(state.snapshot())->shard(0).seq_range_of(Ordinal(0)), nullptr);
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 1, 0, 1}}}));
  EXPECT_EQ(state.shard(0).seq_range_of(Ordinal(1)), nullptr);
  EXPECT_EQ(State::from_snapshot(state.snapshot())->shard(0).seq_range_of(Ordinal(3))->first_seq, SeqNum(3));
}

TEST(Rule8HashChain, AnEntryOfAnotherChainOrWithAFlippedBitChangesNothing) {
  State state = founded();
  const std::string before = state.snapshot();
  EXPECT_FALSE(state.apply(encode_entry(founded(4).hash(), entry::Cut{})).ok());
  const std::string entry = encode_entry(state.hash(), entry::Cut{9, {{1, 2, 2}}});
  for (size_t i = 0; i < entry.size(); ++i) {
    std::string flipped = entry;
    flipped[i] ^= 4;
    EXPECT_FALSE(state.apply(flipped).ok());
  }
  EXPECT_EQ(state.snapshot(), before);
}

TEST(State, GoesPastTwoToTheThirtyTwo) {
  State state = founded();
  constexpr uint64_t kMany = uint64_t{5} << 32;
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, kMany, kMany}, {1, 1, 1}}}));
  EXPECT_EQ(State::from_snapshot(state.snapshot())->shard(1).seq_range_of(Ordinal(0))->first_seq,
            SeqNum(kMany + 1));
}

TEST(State, TakesOrRefusesAnyBodyWholeAndSurvivesSnapshots) {
  Random random(3);
  State state = founded();
  for (int i = 0; i < 30'000; ++i) {
    std::string entry(kEntryHeaderBytes, '\0');
    entry += static_cast<char>(random.below(std::variant_size_v<Entry>));
    for (size_t left = random.below(18); left > 0; --left)
      entry += static_cast<char>(random.chance(0.9) ? random.below(3) : random.next());
    store(entry.data(), hash64(Bytes(entry).substr(8), state.hash()));
    const std::string before = state.snapshot();
    if (!state.apply(entry)) {
      ASSERT_EQ(state.snapshot(), before);
      continue;
    }
    Result<State> copy = State::from_snapshot(before);
    ASSERT_TRUE(copy->apply(entry).ok());
    ASSERT_EQ(copy->snapshot(), state.snapshot());
  }
  EXPECT_GT(state.index(), MetaIndex(200));
}

TEST(Timeline, StaysSmallAndNeverCallsARecordOlderThanItIs) {
  constexpr uint64_t kStepMs = 250;
  constexpr uint64_t kSteps = 100'000;
  State state = founded(1);
  for (uint64_t i = 1; i <= kSteps; ++i)
    ASSERT_TRUE(add(state, entry::Cut{1, {{0, 1, 1, 1}}}) && add(state, entry::Tick{i * kStepMs}));
  EXPECT_LT(state.snapshot().size(), 10 * kKiB);
  for (uint64_t age = 0; age < kSteps / 2; age += 7) {
    const SeqNum found = state.last_by((kSteps - age) * kStepMs);
    ASSERT_LE(found.value, kSteps - age);
    ASSERT_GE(found.value, kSteps - age - age / 32 - 1);
  }
}

TEST(State, ASnapshotKeepsWhatAnErasureSpares) {
  State state = founded(1);
  const Erasure erasure{{1, 2}, SeqNum(3), {Epoch(4), Offset(500), 600}, {7, UINT64_MAX}};
  EXPECT_FALSE(add(state, entry::Erase{0, {erasure}}));
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 9, 9}}}) && add(state, entry::Erase{0, {erasure}}));
  const Erasures restored = State::from_snapshot(state.snapshot())->erasures();
  EXPECT_EQ(encoded(restored.at(1)), encoded(erasure));
  EXPECT_EQ(restored.upto(), SeqNum(9));
  EXPECT_EQ(restored.boundary_of(0), erasure.boundary);
}

// The formats 1 and 2 have no ticks, and their snapshots end before the served time and the policies.
State from_old_snapshot(const State& state) {
  const std::string snapshot = state.snapshot();
  const size_t additions_bytes = encoded_size(state.served_ms()) + encoded_size(state.policies()) +
                                 encoded_size(state.incarnations()) + encoded_size(state.erasures().image()) +
                                 encoded_size(state.erasures().packed()) +
                                 encoded_size(std::vector<std::vector<TrimPoint>>(state.shard_count()));
  const std::string content = snapshot.substr(0, snapshot.size() - sizeof(uint64_t) - additions_bytes);
  return *State::from_snapshot(content + encoded(hash64(content)));
}

TEST(Timeline, OfAnOldMetalogKeepsItsAgesExceptThoseInTheFuture) {
  State state = founded(1);
  for (const uint64_t time_ms : {1000, 2000}) ASSERT_TRUE(add(state, entry::Cut{time_ms, {{0, 1, 1}}}));
  state = from_old_snapshot(state);
  for (const uint64_t time_ms : {3000, 900'000, 901'000})
    ASSERT_TRUE(add(state, entry::Cut{time_ms, {{0, 1, 1}}}));
  EXPECT_EQ(state.served_ms(), std::nullopt);

  ASSERT_TRUE(add(state, entry::Tick{4000}));
  EXPECT_EQ(state.last_by(999), SeqNum());
  EXPECT_EQ(state.last_by(1000), SeqNum(1));
  EXPECT_EQ(state.last_by(3999), SeqNum(3));
  EXPECT_EQ(state.last_by(4000), SeqNum(5));
  EXPECT_FALSE(add(state, entry::Tick{3999}));
}

TEST(Policies, KeepRecordsForEverUntilEverySequencerHasDeclared) {
  const std::vector<Member> members{{"a", Role::kSequencer}, {"b", Role::kSequencer}};
  State state = founded();
  ASSERT_TRUE(add(state, entry::Membership{members}));
  ASSERT_TRUE(add(state, entry::Declaration{{members[0].address()}, {{1s, 200, 3s}}}));
  EXPECT_EQ(state.policy().retention, Retention());
  ASSERT_TRUE(add(state, entry::Declaration{{members[1].address()}, {{2s, 100, 0s}}}));
  EXPECT_EQ(State::from_snapshot(state.snapshot())->policy().retention, (Retention{2s, 200, 0s}));
}

}  // namespace
}  // namespace metalog
