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
// Among many targets, some match any filter by chance. So this list follows in the file, and is read only
// after a match.
std::string key_list_of(std::span<const uint64_t> keys);
bool may_have_any(Disk& disk, ClusterId cluster, const Segment& segment,
                  std::span<const Log::Target> targets);

// Empty if there is none.
std::string load_key_list(Disk& disk, ClusterId cluster, const Segment& segment);
SweepHints load_sweep_hints(Disk& disk, ClusterId cluster, const Segment& segment);
// Empty unless it is sound, and of this very segment.
std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment);
// Durable on success, unless the disk is full: that leaves no copy.
Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table,
                       const SweepHints& hints = {}, const std::string& key_list = {});

}  // namespace metalog::wal
