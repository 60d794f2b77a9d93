#pragma once

#include "server/node/storage_memory.h"

namespace metalog {

// For all of one storage node's loops.
StorageOptions storage_options(const Config& config, const NodeConfig& node, const StorageMemory& memory,
                               std::vector<Member> seeds);

}  // namespace metalog
