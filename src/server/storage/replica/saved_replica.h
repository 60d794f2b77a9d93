// What a checkpoint keeps of each replica, beside the index.
#pragma once

#include "server/storage/replica/ledger.h"

namespace metalog::storage {

struct SavedLog {
  ShardId shard = 0;
  SavedLedger ledger;
  std::vector<Landmark> landmarks{Landmark{}};
  uint64_t stamp = 0;  // Of the last settled entry.
};

struct SavedReplica : SavedLog {
  SavedHolds holds;
  SavedFates fates;
};

// The holds and fates follow all the rest, since versions up to 0.2.0 end there.
inline std::string encode_replicas(const std::vector<SavedReplica>& replicas) {
  std::string state = encoded(std::vector<SavedLog>(replicas.begin(), replicas.end()));
  for (const SavedReplica& replica : replicas) state += encoded(replica.holds) + encoded(replica.fates);
  return state;
}

// A replica gives its peers the markers below its carried point, so that must lie above all that it has
// deleted.
inline SavedHolds no_holds_below(const Landmark& base) {
  return {.points = {.carried = base.max_seq + 1, .carried_length = base.extent.length}};
}

// Empty if it is malformed.
inline std::vector<SavedReplica> decode_replicas(Bytes state) {
  std::vector<SavedLog> logs;
  if (!take(state, logs)) return {};
  const bool has_holds = !state.empty();
  std::vector<SavedReplica> replicas;
  for (SavedLog& log : logs) {
    SavedReplica& replica = replicas.emplace_back(SavedReplica{std::move(log)});
    if (has_holds && !(take(state, replica.holds) && take(state, replica.fates))) return {};
    if (has_holds || replica.landmarks.empty()) continue;
    const Landmark& base = replica.landmarks.front();
    replica.holds = no_holds_below(base);
    replica.fates = {.dropped = {.through = base.max_seq}, .lacking_through = replica.ledger.through};
  }
  return replicas;
}

}  // namespace metalog::storage
