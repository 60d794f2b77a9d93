// Which releases the nodes run, and whether the cluster's version may rise.
#pragma once

#include "common/wire/admin.h"
#include "server/ordering/state.h"
#include "server/sequencer/health/attendance.h"

namespace metalog {

// For every member, and every engine that the leader hears or has in its file. A member's release is empty
// unless all its loops have told it, under their registered boots. Any later boot learns the cluster's
// version before it serves.
std::vector<wire::NodeRelease> releases_of_nodes(const State& tip, const Attendance& attendance,
                                                 std::vector<std::string> configured_engines);

// What raising the version waits for, for a person. Empty if nothing.
std::string obstacle_to_version(ClusterVersion version, const std::vector<wire::NodeRelease>& releases);

// The newest that the cluster has or any node supports.
ClusterVersion newest_version(const wire::StatusSupplement& status);

}  // namespace metalog
