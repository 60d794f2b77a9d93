// A boot can't tell a torn write at the end of its log from synced batches that are damaged or missing. The
// metalog can, since only ordered entries were acknowledged. So the log stays read-only until each shard's
// ordered entries are known to be in it, or in a peer's. A loop answers its peers meanwhile, so those that
// restart together don't wait for each other. It answers only for what it has just read, since a bad block
// that nobody has found is no copy.
#pragma once

#include <map>

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class TailCheck {
 public:
  explicit TailCheck(Context& context) : context_(context) {}

  // Call it once the metalog names this boot, since no later cut counts an earlier boot's reports. `shards`
  // may leave out those that are known to be whole. The files may hide `doubtful_bytes` of each.
  void begin(const std::vector<ShardId>& shards, uint64_t doubtful_bytes);
  void on_ask(Address from, const AskStored& ask, bool replica_is_damaged);
  void on_told(const TellStored& told);
  // Call it every turn from then on. Returns true in the turn in which it lets the log write.
  bool poll();

  // Whether it has taken longer than a restart should.
  bool is_overdue() const { return !problem_.empty(); }
  const std::string& problem() const { return problem_; }

 private:
  // What a peer lacks, being read here.
  struct Reading {
    AskStored ask;
    Offset next;
    uint64_t read_bytes = 0;
    bool is_awaited = false;
  };

  // False while it has more to read.
  bool advance(Reading& reading);
  void answer_peers();
  std::optional<Offset> stored(ShardId shard);
  void ask_peers();

  Context& context_;
  std::map<ShardId, Offset> unconfirmed_;  // With the length that was ordered at `begin`.
  uint64_t doubtful_bytes_ = 0;
  std::map<std::pair<Address, ShardId>, Reading> readings_;
  bool owes_answers_ = false;
  Time ask_at_{};
  uint32_t rounds_ = 0;
  Time overdue_at_ = kNever;
  std::string problem_;
};

}  // namespace metalog::storage
