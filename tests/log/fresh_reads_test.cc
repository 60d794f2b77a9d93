#include "server/storage/log/fresh_reads.h"

#include <gtest/gtest.h>

#include <array>

#include "common/base/random.h"

namespace metalog::wal {
namespace {

TEST(FreshReads, VouchesOnlyForBlocksThatWereReadSince) {
  constexpr uint64_t kBlocks = 8;
  Random random(1);
  FreshReads reads;
  std::array<Time, kBlocks> read_at{};
  std::optional<FreshReads::Blocks> running;
  Time started{};
  Time since = Time() + 1ms;
  size_t vouched = 0;
  for (Time now = since; now < Time() + 10s; now += 1ms) {
    if (random.chance(0.02)) since = now;
    const uint64_t first = 1 + random.below(kBlocks - 1);
    const uint64_t end = first + random.below(kBlocks - first + 1);
    if (reads.demand({0, first, end}, since, now)) {
      for (uint64_t block = first; block < end; ++block, ++vouched) ASSERT_GE(read_at[block], since);
    }
    if (running) {
      for (uint64_t block = running->first; block < running->end; ++block) read_at[block] = started;
      reads.on_read(*std::exchange(running, std::nullopt), started);
    } else if ((running = reads.wanted())) {
      ASSERT_LT(running->first, running->end);
      running->end = std::min(running->end, running->first + 2);
      started = now;
    }
  }
  EXPECT_GT(vouched, 1000);
}

}  // namespace
}  // namespace metalog::wal
