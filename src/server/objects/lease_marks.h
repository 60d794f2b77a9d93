// Tells which call has leased a job. An attempt may time out while its lease is being written, and the call's
// next attempt must then get that job, and not find the queue empty.
//
// A lease that hasn't been extended has a mark: a hash of its call's ID, plus the `upto` of its attempt. That
// takes the upper half of its `ms`, which no release reads, and its `renewals`, which may begin anywhere.
#pragma once

#include "common/base/hash.h"
#include "server/objects/lane.h"

namespace metalog::objects {

// The attempts of one call are assumed to lie within so many records of each other.
inline constexpr uint64_t kMostMarkDistance = 1 << 24;

inline uint64_t lease_mark_of(const Call& call, uint64_t upto) { return hash64(call.id, 0) + upto; }
inline uint64_t lease_mark_of(const Call& call) { return lease_mark_of(call, call.date.upto.value_or(0)); }
inline uint64_t lease_mark_of(const OpenJob& job) { return (job.ms >> 32 << 32) | job.renewals; }

inline void set_lease_mark(OpenJob& job, uint64_t mark) {
  job.renewals = static_cast<uint32_t>(mark);
  job.ms |= mark >> 32 << 32;
}

}  // namespace metalog::objects
