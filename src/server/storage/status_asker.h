// Asks the leader again and again how the shards' replicas stand, for a loop that must not give up its own
// copies before it knows of others.
#pragma once

#include "common/wire/admin.h"
#include "server/ordering/feed.h"

namespace metalog::storage {

// How many replicas are up and sound, and hold all that is ordered.
size_t full_copies(const wire::ShardStatus& shard);

class StatusAsker {
 public:
  StatusAsker(Env& env, const Feed& feed) : env_(env), feed_(feed), since_(feed.state().index()) {}

  // Empty unless the reply answers this boot, and is no older than the feed's State was at the start.
  std::optional<wire::ClusterStatus> status_in(const wire::AdminReply& reply) const;
  // Returns when to call it again.
  Time poll();

 private:
  Env& env_;
  const Feed& feed_;
  const MetaIndex since_;
  Time ask_at_{};
};

}  // namespace metalog::storage
