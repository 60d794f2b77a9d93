// Keeps one host's folders restored to the newest point of a continuous backup, until its site is promoted.
#pragma once

#include "server/backup/standby/handover.h"
#include "server/node/config.h"

namespace metalog {

// The nodes are among the configuration's that keep data. It returns once they can start as a restored
// cluster's, with the point that they have. It may be killed at any moment, and run again.
Result<backup::Goal> run_standby(const Config& config, std::vector<NodeConfig> nodes, backup::Bucket& bucket,
                                 bool has_namesake);

}  // namespace metalog
