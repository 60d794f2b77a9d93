// How many loops and shards suit a number of cores. journal/shapes-from-cores.md has the measurements.
//
// A loop's turns cost about the same whatever they carry, so a few full loops beat many idle ones. About half
// of the cores get no loop: the kernel, storage's helper threads and the functions need them.
#pragma once

#include <algorithm>

#include "server/node/config.h"

namespace metalog {

inline constexpr size_t kMaxCores = 1024;

// What each of `nodes` gets, if they share `loops`.
inline uint8_t loops_for_each(size_t loops, size_t nodes) {
  return std::clamp<size_t>(loops / std::max<size_t>(nodes, 1), 1, kMaxLoops);
}

// For a whole cluster on one machine. Two engines let a client fail over.
inline size_t local_engine_loops(size_t cores) { return std::max<size_t>(cores / 4, 2); }
// Each adds its syncs to the one disk's queue, and on 32 cores twelve carried less than nine.
inline size_t local_storage_loops(size_t cores) {
  return std::max(std::min<size_t>(3 * cores / 8, 9), 2 * cores / 7);
}

// For the nodes of one host that aren't sequencers.
inline size_t host_loops(size_t cores, size_t sequencers) {
  return cores / 2 - std::min(cores / 2, sequencers);
}

// With two primaries on each loop, those of a failed loop go to two others.
inline size_t shards_for(size_t storage_loops) { return std::min(2 * storage_loops, kMaxShards); }

}  // namespace metalog
