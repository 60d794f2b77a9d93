// A scan asks every shard, so what it takes of an engine's memory grows with their number.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class ScanMemory : public Story {
 protected:
  static constexpr ShardId kShards = 64;

  ScanMemory() : Story({.shards = kShards, .engine_memory_bytes = kMiB}) {
    for (size_t i = 0; i < 300; ++i) append(text("tag", i), "first");
  }

  double metric(Bytes name) { return engine(0).host().metric(name); }
};

TEST_F(ScanMemory, ReadsByNumberThatWouldOutgrowItAreRefused) {
  const SeqNum first(1);
  EXPECT_THAT(engine(0).call(Read{.upto = first}).seqs(), ElementsAre(first));
  const size_t filter = cluster.drop({.types = {wire::FetchReply::kType}});
  std::vector<Pending> reads(60);
  for (Pending& read : reads) read = engine(0).start(Read{.upto = first});
  cluster.run_for(10ms);
  // A client's share is an eighth of the memory, and no fetch takes less than this.
  constexpr double kLeastFetchBytes = 128;
  EXPECT_LE(metric("engine_scan_streams") * kShards * kLeastFetchBytes, kMiB / 8);
  network().remove_filter(filter);
  EXPECT_THAT(engine(0).await(reads.front()).seqs(), ElementsAre(first));
  // Those that are refused make room, so one of the later ones may fit.
  const auto error_of = [&](const Pending& read) { return engine(0).await(read).error; };
  EXPECT_GE(std::ranges::count(reads, ErrorCode::kOverloaded, error_of), 50);
}

TEST_F(ScanMemory, AScanThatWaitsAgainGivesItBack) {
  const Pending scan = engine(0).start(Read{.after = engine(0).tail(), .wait = 60s, .prefix = "wanted/"});
  const auto held_bytes_after = [&](size_t records) {
    for (size_t i = 0; i < records; ++i) append_many("unwanted", 1);
    cluster.run_for(100ms);
    return metric("engine_request_bytes");
  };
  const double held_bytes = held_bytes_after(1);
  EXPECT_EQ(held_bytes_after(50), held_bytes);
  const SeqNum seq = append("wanted/1", "a");
  EXPECT_THAT(engine(0).await(scan).seqs(), ElementsAre(seq));
}

}  // namespace
}  // namespace metalog::sim
