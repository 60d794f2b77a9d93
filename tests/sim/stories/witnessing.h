// For stories that must tell the witnesses' work from the rest.
#pragma once

#include "common/wire/panel.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {

inline bool is_witnessing(const Message& message) {
  return message.type == wire::Keep::kType || message.type == wire::Kept::kType ||
         message.type == wire::AskKept::kType || message.type == wire::TellKept::kType;
}

// Drops what matches, except for the witnesses' work, so that commands are still confirmed.
inline size_t drop_but_for_witnessing(SimCluster& cluster, Match match) {
  return cluster.network().add_filter(
      [match = std::move(match)](const Host& from, const Host& to, const Message& message) {
        return match(from, to, message) && !is_witnessing(message) ? Treatment::kDrop : Treatment::kDeliver;
      });
}

// The storage nodes restart, and then are as good as down, except that they let a leader be elected by all.
// Returns a handle for Network::remove_filter.
inline size_t leave_storage_only_witnessing(SimCluster& cluster) {
  for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
  return cluster.network().add_filter([](const Host& from, const Host& to, const Message& message) {
    const bool is_storages =
        role_of(from.address()) == Role::kStorage || role_of(to.address()) == Role::kStorage;
    return is_storages && !is_witnessing(message) ? Treatment::kDrop : Treatment::kDeliver;
  });
}

}  // namespace metalog::sim
