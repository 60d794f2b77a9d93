#pragma once

#include "server/storage/index/files/checkpoint.h"
#include "server/storage/index/files/run_writer.h"
#include "server/storage/index/memory/recent.h"

namespace metalog::tag_index {

// Sorts a slice of the ring into a run, without the dropped shards. It blocks. Null if nothing is left.
Result<std::shared_ptr<Run>> flush(const Slice& slice, const Checkpoint& checkpoint, const RunTarget& target);

}  // namespace metalog::tag_index
