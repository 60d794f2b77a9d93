#include "server/storage/log/scratch.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace metalog::wal {
namespace {

size_t allocated_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

TEST(Scratch, KeepsItsMemoryOnlyWhileItIsInUse) {
  Scratch scratch;
  const size_t before = allocated_bytes();
  if (before == 0) GTEST_SKIP() << "this allocator keeps no statistics";
  Time now = Time() + 1h;
  scratch.allocate(5000);
  for (int turn = 0; turn < 3; ++turn) scratch.poll(now += 1ms);
  EXPECT_GT(allocated_bytes(), before + 100 * kKiB);
  scratch.poll(now + 1s);
  EXPECT_LT(allocated_bytes(), before + 100 * kKiB);
}

}  // namespace
}  // namespace metalog::wal
