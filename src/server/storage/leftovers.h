// Shards that a loop finds on its disk at boot, and can't serve. It touches nothing until the leader says
// that they are safe elsewhere.
//
// The metalog places some elsewhere. Usually those were moved while the loop was down. But if the folder
// can't show that it is this loop's, they may be another node's only copies. Others are placed here, and are
// *unfit*: they must be discarded and copied again, but may be the last that is left of their records.
#pragma once

#include "server/storage/spare_check.h"

namespace metalog::storage {

struct UnfitShard {
  ShardId shard = 0;
  const char* flaw = "";  // Follows "its copy of shard N".
};

class Leftovers {
 public:
  Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<UnfitShard> unfit);

  // Whether the answer shows that none of them is needed.
  bool are_spare(const wire::AdminReply& reply) const;
  // Asks the leader. Returns when to call it again.
  Time poll() { return check_.poll(); }
  std::string problem() const;

 private:
  SpareCheck check_;
  const std::vector<ShardId> unplaced_;
  const std::vector<UnfitShard> unfit_;
};

}  // namespace metalog::storage
