// A second process under a name is refused by the nodes that it dials. A cluster's only sequencer dials none,
// and would elect itself, so it looks for a running twin before it starts.
#pragma once

#include "common/security/tls.h"
#include "server/node/config.h"

namespace metalog {

// If `node` is the only sequencer, and a process answers under its name where the storage nodes look for it:
// that address. Call it before the node listens. `tls` may be null.
std::optional<std::string> find_sole_sequencers_twin(const Config& config, const NodeConfig& node,
                                                     const TlsContext* tls);

}  // namespace metalog
