#include "server/engine/recent_seq_ranges.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog::engine {
namespace {

TEST(RecentSeqRanges, NumbersRecordsAsTheWholeStateDoesOrNotAtAll) {
  constexpr ShardId kShards = 5;
  constexpr size_t kKept = 16;
  State state;
  RecentSeqRanges recent(kKept);
  const auto apply = [&](const Entry& entry) {
    recent.on_entry(state, *state.apply(encode_entry(state.hash(), entry)));
  };
  apply(entry::Founding{.replicas = std::vector<std::vector<Address>>(kShards)});
  Random random(1);
  std::vector<entry::Advance> advances;
  for (uint64_t time_ms = 1; time_ms < 100; ++time_ms) {
    entry::Cut cut{time_ms};
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (random.chance(1.0 / (1 + shard * shard))) cut.advances.push_back({shard, 3, random.below(4), 0});
    }
    apply(cut);
    advances.insert(advances.end(), cut.advances.begin(), cut.advances.end());
    ptrdiff_t found = 0;
    for (ShardId id = 0; id < kShards; ++id) {
      const ShardState& shard = state.shard(id);
      EXPECT_EQ(recent.find(id, shard.ordered.records), nullptr);
      for (const SeqRange& seq_range : shard.seq_ranges) {
        const Ordinal last = seq_range.first + (seq_range.count - 1);
        EXPECT_GE(recent.last_seq(id), seq_range.seq_of(last));
        const SeqRange* known = recent.find(id, last);
        if (known == nullptr) continue;
        ++found;
        EXPECT_EQ(known->seq_of(last), seq_range.seq_of(last));
        EXPECT_EQ(known->time_ms, seq_range.time_ms);
      }
    }
    // An advance without records takes a place too.
    const auto kept = std::span(advances).last(std::min(advances.size(), kKept));
    EXPECT_EQ(found, std::ranges::count_if(kept, [](const entry::Advance& one) { return one.records > 0; }));
  }
}

TEST(RecentSeqRanges, KnowsTheLastNumberBeforeAnEntryOrNothing) {
  State state;
  RecentSeqRanges recent(4);
  const auto apply = [&](const Entry& entry) {
    recent.on_entry(state, *state.apply(encode_entry(state.hash(), entry)));
  };
  const auto before_entries_of_shard_1 = [&] {
    std::vector<uint64_t> numbers;
    for (Offset entry; entry < state.shard(1).ordered.length; ++entry)
      numbers.push_back(recent.last_before(1, entry).value);
    return numbers;
  };
  apply(entry::Founding{.replicas = std::vector<std::vector<Address>>(2)});
  apply(entry::Cut{1, {{0, 5, 5, 0}, {1, 2, 2, 0}}});
  apply(entry::Cut{2, {{1, 1, 0, 0}}});  // It orders no record.
  apply(entry::Cut{3, {{1, 2, 1, 0}}});
  EXPECT_EQ(before_entries_of_shard_1(), (std::vector<uint64_t>{5, 5, 7, 7, 7}));
  apply(entry::Cut{4, {{0, 1, 1, 0}, {1, 1, 1, 0}}});
  EXPECT_EQ(before_entries_of_shard_1(), (std::vector<uint64_t>{0, 0, 7, 7, 7, 9}));
  recent.on_snapshot(state);
  EXPECT_EQ(before_entries_of_shard_1(), std::vector<uint64_t>(6, 0));
}

}  // namespace
}  // namespace metalog::engine
