// What all engines must agree on for locks and transactions. It is in the metalog, so that it needs no shard.
#pragma once

#include "common/base/types.h"

namespace metalog {

struct StampKey {
  uint64_t high = 0;
  uint64_t low = 0;
};

struct ObjectTerms {
  bool is_set = false;  // Not before the second cluster version.
  // A lock's fence is the log's tail plus this, or while it is zero the granting record's number. It never
  // falls.
  uint64_t fence_offset = 0;
  // No transaction commits an offer that is later than `stamped_after`, unless that is stamped with this key.
  // Neither changes once it is set.
  StampKey stamp_key{};
  SeqNum stamped_after;
};

}  // namespace metalog
