// What a status says of one host, for those who restart hosts in turn. What it doesn't show isn't safe.
#pragma once

#include <functional>

#include "common/base/result.h"
#include "common/wire/admin.h"

namespace metalog {

// Whether an engine is up that isn't among the stopped ones. Only the file's engines call functions, so it
// must be one of those, if the file has any.
bool leaves_an_engine(const wire::ClusterStatus& status, const std::vector<std::string>& configured_engines,
                      const std::function<bool(const Member&)>& is_stopped);

// `own` are the host's nodes. Their domains come from the status, since a file's may be newer.
Status check_safe_to_stop(const wire::ClusterStatus& status, const std::vector<Member>& own,
                          const std::vector<std::string>& configured_engines);
// A node that isn't a member yet has nothing to catch up with.
Status check_caught_up(const wire::ClusterStatus& status, const std::vector<Member>& own);

}  // namespace metalog
