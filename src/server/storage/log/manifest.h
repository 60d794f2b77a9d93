// The log's state at one durable position, so that a boot reads only what came after. There are two copies,
// overwritten in turn: one survives a crash or a flipped bit, and saving needs no room on a full disk.
// These calls block.
#pragma once

#include <optional>
#include <vector>

#include "server/storage/log/layout.h"

namespace metalog::wal {

struct Manifest {
  uint64_t position = 0;
  std::vector<Segment> segments;
  std::vector<ShardLayout> shards;
  // Earlier versions end here.
  uint64_t purge_mark = kNoPurgeMark;
  uint64_t scrub_block = 0;  // Where the scrub goes on after a boot.
  // Version 3 ends here.
  std::vector<std::string> notes;
};

// Empty unless it is well formed: in order, and with every share in a listed segment.
std::optional<Manifest> parse_manifest(Bytes content);

Status save_manifest(Disk& disk, ClusterId cluster, const Manifest& manifest);
// Empty if neither copy is sound. Otherwise both copies durably hold what is returned, unless `had_room`
// turns false: a disk that copies on write needs room even for that.
Result<std::optional<Manifest>> load_manifest(Disk& disk, ClusterId cluster, bool* had_room = nullptr);

// Takes out the segments before `open` that hold nothing live, and returns them.
std::vector<Segment> take_unused(Manifest& manifest, SegmentId open);

}  // namespace metalog::wal
