// The storage loops that keep the metalog's newest entries. See server/sequencer/raft/panel.h.
#pragma once

#include <algorithm>
#include <vector>

#include "common/wire/address.h"

namespace metalog {

// Sorted, and never empty.
using WitnessSet = std::vector<Address>;

// Any so many of a set meet any so many others.
inline size_t witnesses_to_write(const WitnessSet& set, size_t f) { return std::min(f + 1, set.size()); }
inline size_t witnesses_to_hear(const WitnessSet& set, size_t f) {
  return set.size() + 1 - witnesses_to_write(set, f);
}

// It has no sets before the third cluster version, and a restore empties it.
struct WitnessPanel {
  bool names(Address node) const {
    return std::ranges::any_of(sets, [&](const WitnessSet& set) {
      return std::ranges::count(set, node, [](Address loop) { return with_loop(loop, 0); }) > 0;
    });
  }

  // These two are as of the first panel.
  uint64_t history = 0;  // The metalog's hash, so what a witness keeps of another one is told apart.
  SeqNum first_tail;
  std::vector<WitnessSet> sets;
};

}  // namespace metalog
