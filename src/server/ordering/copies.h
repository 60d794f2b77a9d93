// The one rule by which a copy of a shard's records may be deleted or cut short.
#pragma once

#include <cstddef>
#include <cstdint>

namespace metalog {

enum class CopyState : uint8_t {
  kFailed,  // It is damaged or partly lost, and so is already one of the f that may fail.
  kSound,   // It may be whole, and the only one that is left after f others have failed.
};

// `full_copies` are the other replicas that are known to hold all of the shard's ordered entries. If a failed
// copy waited for more than one, two of them could wait for each other.
constexpr bool is_spare(CopyState copy, size_t full_copies, size_t f) {
  return full_copies > (copy == CopyState::kSound ? f : 0);
}

}  // namespace metalog
