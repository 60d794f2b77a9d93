// What a full disk must keep free so that a trim can still free more.
#pragma once

#include "server/storage/replica/context.h"

namespace metalog::storage {

// Neighbouring truncation points are at most this share of the log apart, in entries and in bytes, so a trim
// frees all but that much.
inline constexpr uint64_t kTruncationPointDensity = 64;

// The most that the next checkpoint writes, with the manifests.
inline uint64_t checkpoint_bytes(const Index& index) {
  constexpr uint64_t kManifestBytes = 64 * kKiB;
  return index.unwritten_bytes() + 2 * index.checkpoint_state().size() + kManifestBytes;
}

inline bool is_short_of_room(const Context& context) {
  return context.held_disk.freeable_bytes() < context.log.stored_bytes() || context.log.full();
}

// What copies of held records must leave free. They come before a trim frees anything, so on a disk that
// another program has filled they share what the ballast gives up. Each write leaves at least its own size,
// for the releases and the smaller passes that help if copying doesn't.
inline uint64_t room_spared_by_copies(const Context& context, bool some_are_released) {
  const uint64_t usual_bytes = context.log.reserve_bytes() / 2;
  // Past half of the disk, records are better left in the log, where a release frees them with no rewrite.
  const bool gains = some_are_released || !context.held_disk.is_crowded(context.log.stored_bytes());
  if (!context.log.full() || !gains) return usual_bytes;
  return std::min(usual_bytes, (checkpoint_bytes(context.index) + context.held_disk.free_bytes()) / 2);
}

}  // namespace metalog::storage
