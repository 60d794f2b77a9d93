// A second copy of a segment's table, in a file of its own. Peers have the batches, but only the table says
// where each lay, which is where the index points. These calls block.
#pragma once

#include "common/actor/disk.h"
#include "server/storage/log/batch_table.h"
#include "server/storage/log/log.h"

namespace metalog::wal {

// The same file has what lets a sweep skip the segment. By default, nothing does.
struct SweepHints {
  std::string key_filter;
  std::optional<uint64_t> swept_for;  // The ID of the last target of a sweep that has read it.
};

std::string key_filter_of(const Segment& segment, std::span<const uint64_t> keys);
bool may_have_any(const SweepHints& hints, std::span<const Log::Target> targets);

SweepHints load_sweep_hints(Disk& disk, ClusterId cluster, const Segment& segment);
// Empty unless it is sound, and of this very segment.
std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment);
// Durable on success, unless the disk is full: that leaves no copy.
Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table,
                       const SweepHints& hints = {});

}  // namespace metalog::wal
