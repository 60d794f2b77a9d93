// A batch is admitted only when all its keys are known at once, so other batches must not push them out.
#include "server/storage/replica/known_owners.h"

#include <gtest/gtest.h>

namespace metalog::storage {
namespace {

constexpr uint64_t kBatchKeys = kMaxAppendRecords * (kMaxAlsoTags + 1);

class KnownOwnersOfBatches : public testing::Test {
 protected:
  void add(uint64_t batch) {
    for (uint64_t i = 0; i < kBatchKeys; ++i) owners_.add({batch * kBatchKeys + i, 0}, Epoch(1), i);
  }
  uint64_t known_of(uint64_t batch) {
    uint64_t known = 0;
    for (uint64_t i = 0; i < kBatchKeys; ++i)
      known += owners_.find({batch * kBatchKeys + i, 0}, Epoch(1)) == i ? 1 : 0;
    return known;
  }

 private:
  KnownOwners owners_;
};

TEST_F(KnownOwnersOfBatches, OutlastTwoOthers) {
  for (uint64_t batch = 0; batch < 8; ++batch) {
    add(3 * batch);
    add(3 * batch + 1);
    add(3 * batch + 2);
    EXPECT_EQ(known_of(3 * batch), kBatchKeys);
  }
}

TEST_F(KnownOwnersOfBatches, StayWhileTheyAreInUseAndNoLonger) {
  add(0);
  for (uint64_t batch = 1; batch < 12; ++batch) {
    add(batch);
    ASSERT_EQ(known_of(0), kBatchKeys);
  }
  EXPECT_EQ(known_of(1), 0);
}

}  // namespace
}  // namespace metalog::storage
