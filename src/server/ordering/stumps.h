// A restore cuts an erasure down to its own tail. Such a stump still says how far the erasure reached in the
// history that was abandoned, so that no later restore of that history undoes it. Its boundary lies in one of
// the epochs that a restore leaves empty, where no attempt is ever made, so `attempt` is free to hold the
// reach. See docs/protocol/backup.md.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

// An anchor is saved once a second, and a shard takes tens of milliseconds to fail over.
inline constexpr uint32_t kSkippedEpochs = 1000;

inline constexpr uint64_t kStumpBit = uint64_t{1} << 63;
// The reach of an erasure that was asked for after the restore, and so after every abandoned record.
inline constexpr SeqNum kEndlessReach{kStumpBit - 1};

inline Erasure stump_of(const TagKey& tag, SeqNum tail, Epoch empty_epoch, SeqNum reach) {
  return {tag, tail, {empty_epoch, Offset(), kStumpBit | reach.value}};
}

inline SeqNum reach_of(const Erasure& erasure) {
  const uint64_t attempt = erasure.boundary.attempt;
  return attempt >= kStumpBit ? SeqNum(attempt - kStumpBit) : erasure.upto;
}

// Only a tag's newest erasure redacts, so a stump must not follow one with a later boundary.
inline bool goes_further(const Erasure& one, const Erasure& other) {
  if (one.upto != other.upto) return one.upto > other.upto;
  return reach_of(one) > reach_of(other) && one.boundary > other.boundary;
}

inline bool is_in_force(const Erasure& erasure, const Erasures& erasures) {
  const Erasure* newest = erasures.find(erasure.tag);
  return newest != nullptr && !goes_further(erasure, *newest);
}

// Whether a call erases through the tail of a restore that no record has followed.
inline bool follows_a_restore(const State& state, SeqNum upto) {
  return upto == state.tail() && upto == state.incarnations().last_loss();
}

}  // namespace metalog
