// The rules by which an admin adds a function's versions, divides the new workflows among them, and removes
// them.
#pragma once

#include "server/workflows/roster/registry.h"

namespace metalog::dispatcher {

// The name by which the registry and the histories know that version of the prefix, or would if it were
// registered now. The other functions here take a user's name.
std::string version_of_prefix(const Registry& registry, const std::string& prefix, const std::string& name);
// Whether an ID with this prefix could have a version of that name which has lately been removed.
bool was_removed(const Registry& registry, Bytes prefix, Bytes name);

// Without a share, a new version gets all new workflows, a known one keeps what it has, and one that was
// removed gets none unless it is the only one. So an old instance that registers itself as it starts takes
// nothing back.
std::optional<client::Error> register_version(const Options& file, Registry& registry,
                                              const std::string& prefix, const std::string& name,
                                              const Registration& function, std::optional<uint32_t> share);
// With 100 it becomes the current one. Any other share comes out of the current one's.
std::optional<client::Error> set_share(const Options& file, Registry& registry, const std::string& prefix,
                                       const std::string& given, uint32_t share);
// The name may be kNoVersion. While other versions remain, it must have no share, and no canary may need it.
std::optional<client::Error> remove_version(const Options& file, Registry& registry,
                                            const std::string& prefix, const std::string& given);

}  // namespace metalog::dispatcher
