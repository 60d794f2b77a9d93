#include "sim/cluster/excuse.h"

#include "server/sequencer/raft/consent.h"
#include "server/sequencer/raft/excuse.h"

namespace metalog::sim {

void start_excuse(SimCluster& cluster, const std::string& name) {
  // One at a time, since a sequencer that was removed, or isn't added yet, would refuse and end the command.
  for (const Node* node : cluster.nodes(Role::kSequencer)) {
    const raft::ExcuseOptions options{{node->member},
                                      name,
                                      cluster.options().sequencers <= raft::kMostThatNeedConsent,
                                      1s,
                                      [](const Result<bool>& /*was_needed*/) {}};
    cluster.world().add_host("excuse", make_address(Role::kEngine, 1),
                             [options](Env& env) { return raft::make_excuser(env, options); },
                             {.fresh_address = true});
  }
}

}  // namespace metalog::sim
