// Adds the restarts that releases before 0.6.0 made to their workflows' lists, by which an erasure finds the
// copies. Once such a workflow is trimmed, only the copy says where it came from.
#pragma once

#include <map>

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

// Each is by the copy's ID.
struct OldCopies {
  std::map<std::string, std::string> listed;   // Their originals.
  std::map<std::string, std::string> doubted;  // Their originals, which may be another tenant's.
  std::map<std::string, std::string> refused;  // Why the log wouldn't list them.
};

// It reads all kept notes, and looks into each held tag that is older than those. It may be repeated at any
// time.
//
// Any tenant can say that its tag is a copy of another's. So a copy is listed only if its original agrees, or
// begins as the copy does up to that one's last slash, or if both lie under one of the `tenants`' prefixes.
void list_old_restarts(Log& log, std::vector<std::string> tenants, const Callback<OldCopies>& done);

}  // namespace metalog::dispatcher
