// A boot can't tell a torn write at the end of its log from synced batches that are damaged or missing. The
// metalog can, since only ordered entries were acknowledged. So the log stays read-only until each shard's
// ordered entries are in it, or a peer has read them back. A loop answers its peers meanwhile, so those that
// restart together don't wait for each other. A newcomer can have lost nothing that a cut relied on.
#pragma once

#include <map>

#include "server/storage/custody/read_back.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class TailCheck {
 public:
  // Make it once the metalog names this boot, since no later cut counts an earlier boot's reports. `shards`
  // may leave out those that are known to be whole.
  TailCheck(Context& context, const std::vector<ShardId>& shards);

  void receive(Address from, const Message& message) { read_back_.receive(from, message); }
  // Call it every turn. Returns whether the log may write.
  bool poll();
  // Whether a poll has found that the log lacks ordered entries.
  bool has_found_a_lack() const { return has_found_a_lack_; }

  // Whether it has taken longer than a restart should.
  bool is_overdue() const { return context_.env.now >= overdue_at_; }
  std::string problem() const;

 private:
  Context& context_;
  std::map<ShardId, Offset> ordered_;  // The lengths at the start, of the shards that may fall short.
  ReadBack read_back_{context_.env, context_.feed};
  const Time overdue_at_;
  bool has_found_a_lack_ = false;
};

}  // namespace metalog::storage
