// Picks many entries out of the segments with a few large reads, in a job.
#pragma once

#include "server/storage/log/shared.h"

namespace metalog::wal {

// As Log::start_copying.
bool start_bulk_copy(Shared& shared, std::span<Log::Copy* const> copies, std::function<void()> done);

}  // namespace metalog::wal
