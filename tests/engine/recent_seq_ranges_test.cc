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
  for (uint64_t time_ms = 1; time_ms < 100; ++time_ms) {
    entry::Cut cut{time_ms};
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (random.chance(1.0 / (1 + shard * shard))) cut.advances.push_back({shard, 3, random.below(4), 0});
    }
    apply(cut);
    size_t found = 0;
    size_t all = 0;
    for (ShardId id = 0; id < kShards; ++id) {
      const ShardState& shard = state.shard(id);
      EXPECT_EQ(recent.find(id, shard.ordered.records), nullptr);
      all += shard.seq_ranges.size();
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
    EXPECT_EQ(found, std::min(all, kKept));
  }
}

}  // namespace
}  // namespace metalog::engine
