// What `metalog status` shows: the leading sequencer's view, and what is known of a local cluster's
// processes.
#pragma once

#include "cli/cluster/local_cluster.h"
#include "common/wire/full_status.h"
#include "server/workflows/roster/roster.h"

namespace metalog {

struct NodeSurvey {
  // If `member` is false, only the node's description, `up` and an engine's `safe_to_stop` are filled in.
  wire::NodeStatus status;
  bool member = false;
  bool unreachable = false;  // It is up, but others can't connect to it.
  SoftwareRelease release;   // Empty if the leader doesn't know it.
  // These are known only for a local cluster.
  std::optional<pid_t> pid;
  std::string dir;
  std::string http;
  std::string socket;
};

struct Survey {
  // `local` may be null.
  static Survey of(const Result<wire::FullStatus>& answer, const LocalCluster* local);

  // Every shard takes appends.
  bool serving() const;
  bool is_crowded(ShardId shard) const;
  // What `metalog upgrade finalize` would wait for, which may be nothing. Empty if no upgrade is under way.
  std::optional<std::string> upgrade_waits_for() const;
  // What a person should look at. Empty if all is well.
  std::vector<std::string> problems() const;

  std::string silence;  // Why the sequencers' view is missing. Empty if it is here.
  wire::ClusterStatus cluster;
  uint64_t page_bytes = 0;
  std::optional<wire::BackupStatus> backup;
  std::string backup_place;                // By a local cluster's file.
  std::optional<Policy> configured;        // In a local cluster's file.
  std::vector<std::string> file_disputes;  // Where that file says what the cluster ignores.
  std::vector<NodeSurvey> nodes;
  std::optional<dispatcher::Overview>
      workflows;  // If dispatchers have run, and the token may read their beats.
};

// For a person.
std::string describe(const wire::Unreachable& unreachable);

// A table. Empty if there are none.
std::string format_quotas(const std::vector<wire::QuotaStatus>& quotas);
std::string format_json(const Survey& survey);
// Shards with nothing wrong are listed only if `all_shards`.
std::string format_text(const Survey& survey, bool all_shards);
// An http::StatusRenderer.
std::string render_status(const wire::FullStatus& cluster, std::optional<dispatcher::Overview> workflows);

}  // namespace metalog
