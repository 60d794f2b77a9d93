// A second copy of a segment's table, in a file of its own. Peers have the batches, but only the table says
// where each lay, which is where the index points. These calls block.
#pragma once

#include "common/actor/disk.h"
#include "server/storage/log/batch_table.h"

namespace metalog::wal {

// Empty unless it is sound, and of this very segment.
std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment);
// Durable on success, unless the disk is full: that leaves no copy.
Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table);

}  // namespace metalog::wal
