// The rules by which an admin adds a function's versions, divides the new workflows among them, and removes
// them.
#pragma once

#include "server/workflows/roster/registry.h"

namespace metalog::dispatcher {

// Without a share, a new version gets all new workflows, and a known one keeps what it has. So an old
// instance that registers itself as it starts takes nothing back.
std::optional<client::Error> register_version(const Options& file, Registry& registry,
                                              const std::string& prefix, const std::string& name,
                                              const Registration& function, std::optional<uint32_t> share);
// With 100 it becomes the current one. Any other share comes out of the current one's.
std::optional<client::Error> set_share(const Options& file, Registry& registry, const std::string& prefix,
                                       const std::string& name, uint32_t share);
// The name may be kNoVersion. While other versions remain, it must have no share.
std::optional<client::Error> remove_version(Registry& registry, const std::string& prefix,
                                            const std::string& name);

}  // namespace metalog::dispatcher
