// Shards that a loop finds on its disk at boot, though the metalog places them elsewhere. Usually they were
// moved while it was down. But if the folder can't show that it is this loop's, they may be another node's
// only copies. Then the loop touches nothing until the leader says that they have all their replicas without
// it. It waits likewise before it discards *outdated* shards, which have missed erasures.
#pragma once

#include "common/wire/admin.h"
#include "server/ordering/feed.h"

namespace metalog::storage {

class Leftovers {
 public:
  Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<ShardId> outdated);

  // Whether the answer shows that none of them is needed.
  bool are_spare(const wire::AdminReply& reply) const;
  // Asks the leader. Returns when to call it again.
  Time poll();
  std::string problem() const;

 private:
  Env& env_;
  const Feed& feed_;
  const std::vector<ShardId> unplaced_;
  const std::vector<ShardId> outdated_;
  Time ask_at_{};
};

}  // namespace metalog::storage
