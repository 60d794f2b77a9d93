// Calls for several keys at once, and commits that no engine is waiting for. They keep nothing between calls,
// so any engine can serve each. models/transactions.pml is their model.
#pragma once

#include "server/objects/state.h"

namespace metalog::objects {

struct Transact {
  std::vector<std::string> keys;  // All different. The least is the home.
  std::string id;
  uint64_t version = 0;
  std::optional<uint64_t> after{};  // As in `search`.
  uint64_t losses = 0;              // The conflicts that the caller has had with it.
};

// Each answers its call.
Task<Done> get_states(World& world, std::vector<std::string> keys, CallPtr call);
Task<Done> begin_transaction(World& world, Transact transact, CallPtr call);
Task<Done> commit_transaction(World& world, Commit commit, CallPtr call);
// For a call whose own operation has failed in its turn. If that was a repeat whose record is gone, the
// reducer may have failed on what its first run left, and only the log still knows the ID.
Task<Done> confirm_unused_id(World& world, std::string home, CallPtr call);

}  // namespace metalog::objects
