// What a checkpoint keeps of each replica, beside the index.
#pragma once

#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

struct SavedLog {
  ShardId shard = 0;
  SavedReplicaLog replica_log;
  std::vector<TruncationPoint> truncation_points{TruncationPoint{}};
  uint64_t copy_id = 0;  // Of the last settled entry.
};

// The index may drop the IDs below `before` once the ID point has reached `due_at`.
struct DueIds {
  SeqNum before;
  SeqNum due_at;
};

// All that the first cluster version keeps.
struct FirstSavedReplica : SavedLog {
  SavedHolds holds;
  SavedOutcomes outcomes;
  uint64_t held_begin_bytes = 0;       // Where the held file now begins.
  uint64_t purge_mark = kNoPurgeMark;  // As Log::purge_mark, for the held file that this names.
};

struct SavedReplica : FirstSavedReplica {
  DueIds due_ids;
  SeqNum unhashed_through;                 // As in ReplicaLog.
  std::vector<HoldEntry> unsettled_dates;  // As in HoldChanges.
  bool has_erased_tags = false;            // As ErasedTagsCopy::is_done.
};

// Each later version's fields follow all the rest, since the earlier ones end there.
inline std::string encode_replicas(const std::vector<SavedReplica>& replicas) {
  std::string state = encoded(std::vector<SavedLog>(replicas.begin(), replicas.end()));
  for (const SavedReplica& replica : replicas) state += encoded(replica.holds) + encoded(replica.outcomes);
  for (const SavedReplica& replica : replicas) state += encoded(replica.held_begin_bytes);
  for (const SavedReplica& replica : replicas) state += encoded(replica.purge_mark);
  for (const SavedReplica& replica : replicas)
    state += encoded(replica.due_ids) + encoded(replica.unhashed_through) + encoded(replica.unsettled_dates) +
             encoded(replica.has_erased_tags);
  return state;
}

// A replica gives its peers the markers below its copied forward point, so that must lie above all that it
// has deleted.
inline SavedHolds no_holds_below(const TruncationPoint& base) {
  return {.points = {.copied_forward = base.max_seq + 1, .copied_forward_length = base.extent.length}};
}

// Empty if it is malformed.
inline std::vector<SavedReplica> decode_replicas(Bytes state) {
  std::vector<SavedLog> logs;
  if (!take(state, logs)) return {};
  const bool has_holds = !state.empty();
  std::vector<SavedReplica> replicas;
  for (SavedLog& log : logs) {
    SavedReplica& replica = replicas.emplace_back(SavedReplica{{std::move(log)}});
    if (has_holds && !(take(state, replica.holds) && take(state, replica.outcomes))) return {};
    if (has_holds || replica.truncation_points.empty()) continue;
    const TruncationPoint& base = replica.truncation_points.front();
    replica.holds = no_holds_below(base);
    replica.outcomes = {.dropped = {.through = base.max_seq}, .lacking_through = replica.replica_log.through};
  }
  for (SavedReplica& replica : replicas) {
    if (!state.empty() && !take(state, replica.held_begin_bytes)) return {};
  }
  for (SavedReplica& replica : replicas) {
    if (!state.empty() && !take(state, replica.purge_mark)) return {};
  }
  for (SavedReplica& replica : replicas) {
    replica.unhashed_through = replica.replica_log.max_seq;
    replica.has_erased_tags = true;
    if (!state.empty() && !(take(state, replica.due_ids) && take(state, replica.unhashed_through) &&
                            take(state, replica.unsettled_dates) && take(state, replica.has_erased_tags)))
      return {};
  }
  return replicas;
}

}  // namespace metalog::storage
