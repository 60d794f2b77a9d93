// Makes the snapshots that older versions wrote, which end sooner than today's.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

// The state as a version before 0.3.0 saved it: with no completions. It leaves off `more_bytes` before those,
// too.
inline State from_old_snapshot(const State& state, size_t more_bytes = 0) {
  std::vector<ShardLinks> links;
  links.reserve(state.shard_count());
  std::vector<std::vector<Address>> newcomers;
  for (ShardId id = 0; id < state.shard_count(); ++id) {
    links.push_back(state.shard(id).links);
    newcomers.push_back(state.shard(id).newcomers);
  }
  if (state.version() >= kSecondClusterVersion)
    more_bytes += encoded_size(newcomers) + encoded_size(state.declared_windows()) +
                  encoded_size(state.receipts()) + encoded_size(state.object_terms()) + sizeof(uint8_t) +
                  encoded_size(state.coming_forgetting());
  if (state.version() >= kThirdClusterVersion)
    more_bytes += encoded_size(state.panel()) + sizeof(uint8_t) + encoded_size(state.handover());
  std::string content = state.snapshot();
  content.resize(content.size() - sizeof(uint64_t) - encoded_size(links) - sizeof(SeqNum) -
                 sizeof(kTagHashVersion) - encoded_size(std::vector<Offset>()) -
                 encoded_size(state.id_window()) - encoded_size(state.quotas()) - more_bytes);
  return *State::from_snapshot(content + encoded(hash64(content)));
}

}  // namespace metalog
