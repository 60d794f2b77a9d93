// A failed condition's answer brings the records that its caller lacks, so that it needs no read.
#pragma once

#include "common/wire/client.h"

namespace metalog::wire {

inline constexpr uint32_t kMaxMissingRecords = 32;
inline constexpr size_t kMaxMissingBytes = 64 * kKiB;

// An Error that has more behind it. Only a client whose Resume has asked for that gets one.
struct Conflict {
  static constexpr uint8_t kType = Error::kType;
  Error error;
  Bytes items;  // All of the tag's records after `if_last`, oldest first. The last is the error's `seq`.
};

}  // namespace metalog::wire
