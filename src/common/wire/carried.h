// What a restore has found of the lost history on one host. See docs/protocol/backup.md.
#pragma once

#include "common/wire/erasure.h"

namespace metalog::wire {

// From a restored loop to the leader: some of what its metalog still lacks. It is also a file's content.
struct Carried {
  static constexpr uint8_t kType = 111;

  bool is_empty() const { return last_fence == 0 && erasures.empty(); }

  IncarnationId restore{};
  uint64_t last_fence = 0;        // Locks' fences must go on above it.
  std::vector<Erasure> erasures;  // At most one of each tag.
};

}  // namespace metalog::wire
