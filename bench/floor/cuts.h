// What a node knows of the metalog.
#pragma once

#include "messages.h"

namespace yardstick {

// The newest committed cuts. A cut numbers its records stream by stream.
class Cuts {
 public:
  u64 last() const { return last_; }
  const Cut& operator[](u64 index) const { return ring_[index % kKept]; }
  const Cut& newest() const { return (*this)[last_]; }
  void add(const Cut& cut) { ring_[++last_ % kKept] = cut; }
  // The newest cut that orders nothing beyond this length.
  u64 within(int stream, u32 length) const {
    u64 index = last_;
    while ((*this)[index].length[stream] > length) require(last_ - --index < kKept, "a cut is too old");
    return index;
  }
  // Add this to the place of a record that this cut ordered, to get its sequence number.
  u64 base(u64 index, int stream) const {
    const Cut &cut = (*this)[index], &before = (*this)[index - 1];
    u64 seq = before.tail;
    for (int s = 0; s < stream; ++s) seq += cut.length[s] - before.length[s];
    return seq - before.length[stream];
  }

 private:
  static constexpr u64 kKept = 16384;
  Cut* ring_ = allocate<Cut>(kKept);
  u64 last_ = 0;
};

}  // namespace yardstick
