#pragma once

#include "server/node/config.h"

namespace metalog {

// For all of one storage node's loops.
StorageOptions storage_options(const Config& config, const NodeConfig& node, std::vector<Member> seeds);

}  // namespace metalog
