#pragma once

#include "cli/cluster/local_cluster.h"
#include "cli/shape_flags.h"

namespace metalog::cli {

// The cluster in `dir`, which must have this shape, or else a new one of this shape. Nothing is started.
Result<LocalCluster> open_or_create(const std::string& dir, const ShapeFlags& shape);

}  // namespace metalog::cli
