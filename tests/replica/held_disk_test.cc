#include "server/storage/holds/held_disk.h"

#include "index/rig.h"

namespace metalog::storage {
namespace {

class LoopsOfOneDisk : public testing::Test {
 protected:
  static constexpr uint64_t kDiskBytes = 100 * kMiB;

  LoopsOfOneDisk() { rig.host.disk().options.capacity_bytes = kDiskBytes; }

  void owe(HeldDisk& loop, uint64_t size_bytes) {
    loop.revise_estimate(HeldCost(loop.cost()), {.uncopied_bytes = 1, .owed_bytes = size_bytes});
    loop.poll();
    rig.settle();
  }

  IndexRig rig{{}};
  const std::shared_ptr<std::atomic<uint64_t>> owed = std::make_shared<std::atomic<uint64_t>>();
};

TEST_F(LoopsOfOneDisk, CountWhatEachOthersHoldsOwe) {
  HeldDisk one(rig.host.env(), 0, owed);
  HeldDisk other(rig.host.env(), 0, owed);
  owe(one, kDiskBytes / 3);
  EXPECT_FALSE(one.is_crowded(0));
  owe(other, kDiskBytes / 4);
  EXPECT_EQ(one.all_owed_bytes(), kDiskBytes / 3 + kDiskBytes / 4);
  EXPECT_TRUE(one.is_crowded(0));
  EXPECT_TRUE(other.is_crowded(0));
  owe(other, 0);
  EXPECT_FALSE(one.is_crowded(0));
}

TEST_F(LoopsOfOneDisk, CountOnlyTheirOwnTowardTheirCapacity) {
  HeldDisk one(rig.host.env(), kDiskBytes / 10, owed);
  HeldDisk other(rig.host.env(), kDiskBytes / 10, owed);
  owe(one, kDiskBytes / 30);
  owe(other, kDiskBytes / 15);
  EXPECT_FALSE(one.is_crowded(0));
  EXPECT_TRUE(other.is_crowded(0));
}

}  // namespace
}  // namespace metalog::storage
