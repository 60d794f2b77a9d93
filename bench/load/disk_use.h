// How much the disks under a cluster's storage nodes are asked to do, as the kernel counts it.
#pragma once

#include "bench/load/server_cpu.h"

namespace metalog::bench {

// Since this machine's boot, and for all its programs. There is none unless every storage node's folder is on
// a block device of this machine.
std::optional<DiskUse> sample_disks(const std::vector<ServerNode>& nodes);

}  // namespace metalog::bench
