// Adds the restarts that releases before 0.6.0 made to their workflows' lists, by which an erasure finds the
// copies. Once such a workflow is trimmed, only the copy says where it came from.
#pragma once

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

// It reads all kept notes, and looks into each held tag that is older than those. It may be repeated at any
// time. The value is the number of copies that it has found.
void list_old_restarts(Log& log, const Callback<size_t>& done);

}  // namespace metalog::dispatcher
