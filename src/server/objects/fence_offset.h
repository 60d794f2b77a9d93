// A lock's fence is a sequence number, and a restore gives those out again. So after each restore, fences get
// an offset, which the first engine to grant a lock takes from its clock, and stores in the log for all.
#pragma once

#include "server/objects/world.h"

namespace metalog::objects {

struct FenceOffsetValue {
  uint8_t format = 1;
  uint64_t restore = 0;
  uint64_t offset = 0;
};

class FenceOffset {
 public:
  // Zero if the log was never restored. Call it after a strong read, so that the engine knows of the restore.
  Task<Reply<uint64_t>> get(const World& world);

 private:
  FenceOffsetValue known_;
};

}  // namespace metalog::objects
