#include "server/ordering/state.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "support/old_snapshot.h"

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

TEST(State, IndexesAllInputsOnlyIfTheFirstVersionOrderedNothing) {
  const Entry cut = entry::Cut{1, {{0, 1, 1}}};
  const Entry upgrade = entry::Upgrade{kSecondClusterVersion};
  for (const bool is_new : {false, true}) {
    State state = founded();
    for (const Entry& entry : {is_new ? upgrade : cut, is_new ? cut : upgrade}) {
      ASSERT_TRUE(add(state, entry));
      EXPECT_EQ(State::from_snapshot(state.snapshot())->indexes_all_inputs(), is_new);
    }
  }
}

TEST(State, JudgesOffsetsByWhereTheirEpochEnded) {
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

TEST(State, ConfirmsNoOffsetOfAForgottenEpoch) {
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
    entry += static_cast<char>(random.chance(0.1) ? 128 + random.below(2)
                                                  : random.below(std::variant_size_v<Entry>));
    for (size_t left = random.below(18); left > 0; --left)
      entry += static_cast<char>(random.chance(0.9) ? random.below(3) : random.next());
    store(entry.data(), hash64(Bytes(entry).substr(8), state.hash()));
    const std::string before = state.snapshot();
    if (!state.apply(entry)) {
      ASSERT_EQ(state.snapshot(), before);
      continue;
    }
    Result<State> copy = State::from_snapshot(before, {.newest = ClusterVersion::max()});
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

// Shard 0 orders 2 records and shard 2 orders 3. The second, and the last two, have links in shard 1.
entry::Cut linked_cut() { return {7, {{0, 2, 2}, {1, 1, 0}, {2, 3, 3}}, {{1, 90, 1, 1}, {3, 4, 2, 1}}}; }

TEST(Completions, StayUntilTheShardHasClosedAllTheirLinks) {
  State state = founded();
  ASSERT_TRUE(add(state, next_epoch(2)) && add(state, entry::Cut{1, {{0, 10, 10}}}) &&
              add(state, linked_cut()));
  const std::vector<Completion> expected{{90, SeqNum(12), 7, Epoch(0), 0, 1},
                                         {4, SeqNum(14), 7, Epoch(1), 2, 2}};
  EXPECT_EQ(encoded(State::from_snapshot(state.snapshot())->shard(1).links.completions), encoded(expected));
  EXPECT_FALSE(add(state, entry::LinksClosed{{{1, SeqNum(16)}}}));
  ASSERT_TRUE(add(state, entry::LinksClosed{{{1, SeqNum(14)}}}));
  EXPECT_EQ(encoded(state.shard(1).links.completions), encoded(std::vector{expected[1]}));
  ASSERT_TRUE(add(state, entry::LinksClosed{{{1, SeqNum(15)}}}));
  EXPECT_TRUE(state.shard(1).links.completions.empty());
}

TEST(Completions, MustLieWithinOneAdvanceAndNameAShard) {
  for (const LinkedRecords linked : {LinkedRecords{1, 0, 2, 1}, {5, 0, 1, 1}, {0, 0, 1, 3}, {0, 0, 0, 1}}) {
    State state = founded();
    EXPECT_FALSE(add(state, entry::Cut{7, linked_cut().advances, {linked}}));
  }
}

TEST(Completions, CanBeLeftOffOnlyForAStateThatKeepsNone) {
  State whole = founded();
  State engine = founded();
  engine.stop_keeping_seq_ranges();
  const std::string entry = encode_entry(whole.hash(), linked_cut());
  entry::Cut larger = linked_cut();
  larger.linked.resize(500, larger.linked.back());
  EXPECT_EQ(abridged(encode_entry(whole.hash(), larger)).size(), abridged(entry).size());

  for (size_t at = 0; at < entry.size(); ++at) {
    std::string damaged = entry;
    damaged[at] ^= 1;
    EXPECT_FALSE(whole.apply(damaged).ok() || whole.apply(Bytes(entry).substr(0, at)).ok()) << at;
  }
  ASSERT_TRUE(whole.apply(entry).ok() && engine.apply(abridged(entry)).ok());
  EXPECT_EQ(engine.hash(), whole.hash());
  EXPECT_EQ(engine.tail(), whole.tail());
}

TEST(State, AnIdleShardKeepsNoForgettings) {
  State state = founded();
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 1, 1}}}) && add(state, entry::Cut{1, {{0, 1, 0, 1}}}));
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(add(state, entry::Cut{1, {{1, 2, 1, round == 0 ? 0U : 1U}}}));
    ASSERT_TRUE(add(state, entry::Trim{state.tail(), state.tail()}));
  }
  EXPECT_LT(state.trims().forgettings.size(), 10);
}

TEST(State, KeepsFewPastTrimsYetDatesEveryEntryOnTheRightSideOfEveryIdPoint) {
  Random random(1);
  State state = founded();
  std::vector<SeqNum> dates;
  for (uint64_t now_ms = 1000; now_ms < 30'000; now_ms += 10) {
    ASSERT_TRUE(add(state, entry::Cut{1, {{0, 1}, {1, 2, 1, dates.empty() ? 0U : 1U}}}));
    dates.push_back(state.trims().before);
    const IdWindow& window = state.id_window();
    const SeqNum aged = std::max(window.ids_before, window.trim_points.last_by(now_ms - 1000));
    ASSERT_TRUE(random.chance(0.5) || dates.size() < 200 || add(state, entry::Trim{state.tail() - 190}));
    ASSERT_TRUE(random.chance(0.9) || add(state, entry::WindowTick{now_ms, aged}));
    ASSERT_TRUE(random.chance(0.97) || add(state, entry::Trim{{}, window.ids_before}));
    ASSERT_LT(window.past_trims.size(), 40);
    if (!random.chance(0.02)) continue;
    state = *State::from_snapshot(state.snapshot());
    for (size_t offset = 0; offset < dates.size(); ++offset) {
      const SeqNum told = state.trim_point_of(0, Offset(offset));
      ASSERT_GE(told, dates[offset]);
      ASSERT_EQ(state.spared_before(told), state.spared_before(dates[offset]));
      ASSERT_EQ(told < state.ids_before(), dates[offset] < state.ids_before());
    }
  }
}

TEST(Completions, AreKnownToBeMissingForWhatOlderVersionsOrdered) {
  State state = founded();
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 2, 2}}}));
  EXPECT_EQ(state.unlisted_through(), SeqNum());
  state = from_old_snapshot(state);
  EXPECT_EQ(state.unlisted_through(), SeqNum(2));
  ASSERT_TRUE(add(state, entry::Cut{1, {{0, 3, 3}}, {}, false}) && add(state, entry::Cut{1, {{0, 1, 1}}}));
  EXPECT_EQ(State::from_snapshot(state.snapshot())->unlisted_through(), SeqNum(5));
}

// The formats 1 and 2 have no ticks, and their snapshots end before the served time and the policies.
State from_oldest_snapshot(const State& state) {
  const size_t additions_bytes = encoded_size(state.served_ms()) + encoded_size(state.policies()) +
                                 encoded_size(state.incarnations()) + encoded_size(state.erasures().image()) +
                                 encoded_size(state.erasures().packed()) +
                                 encoded_size(std::vector<std::vector<TrimPoint>>(state.shard_count()));
  return from_old_snapshot(state, additions_bytes);
}

TEST(Timeline, OfAnOldMetalogKeepsItsAgesExceptThoseInTheFuture) {
  State state = founded(1);
  for (const uint64_t time_ms : {1000, 2000}) ASSERT_TRUE(add(state, entry::Cut{time_ms, {{0, 1, 1}}}));
  state = from_oldest_snapshot(state);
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
