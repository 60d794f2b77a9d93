// Shards that a loop finds on its disk at boot, and can't serve. It touches nothing of theirs until the
// leader says that they are safe elsewhere, and peers have read them back.
//
// The metalog places some elsewhere. Usually those were moved while the loop was down. But if the folder
// can't show that it is this loop's, they may be another node's only copies. Others are placed here, and are
// *unfit*: they must be discarded and copied again, but may be the last that is left of their records.
#pragma once

#include "server/storage/custody/read_back.h"
#include "server/storage/custody/spare_check.h"

namespace metalog::storage {

struct UnfitShard {
  ShardId shard = 0;
  const char* flaw = "";  // Follows "its copy of shard N".
  Offset base;  // The index and the held file stand in for the log below this. The TailCheck guards the rest.
};

class Leftovers {
 public:
  Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<UnfitShard> unfit);

  // Returns whether none of them is needed.
  bool receive(Address from, const Message& message);
  // In place of that, for a loop that serves its other shards meanwhile: returns the unfit ones that aren't
  // needed, and forgets them.
  std::vector<ShardId> take_spare(Address from, const Message& message);
  void forget(ShardId shard);
  const std::vector<UnfitShard>& unfit() const { return unfit_; }
  // Returns when to call it again.
  Time poll() { return std::min(check_.poll(), read_back_.poll()); }
  std::string problem() const;

 private:
  bool are_spare(const SpareCheck::Answer& answer) const;

  SpareCheck check_;
  ReadBack read_back_;
  const std::vector<ShardId> unplaced_;
  std::vector<UnfitShard> unfit_;
};

}  // namespace metalog::storage
