// Counts the bytes that holds keep below one trim point, for each quota's prefixes. It walks the shards'
// lists of held tags, a few shards at a time. A shard that is down counts with all that it may have.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"
#include "common/wire/hold.h"
#include "server/ordering/state.h"
#include "server/sequencer/health/progress.h"

namespace metalog {

class HeldCensus {
 public:
  struct Memory {
    // Call it several times a second.
    void watch(Time now, const State& tip, const Progress& progress);

    struct Served {
      Time at;
      SeqNum tail;  // No later bucket has bytes of the shard.
    };

    Time watched_at{};
    std::vector<Served> served;                              // By shard.
    std::map<TenantId, std::map<ShardId, uint64_t>> shares;  // Where each one's bytes lay at its last census.
  };

  HeldCensus(Env& env, const State& state, const Progress& progress, Memory& memory);

  // Asks for the next pages, unless they are on their way.
  void poll();
  void on_reply(const wire::FetchReply& reply);
  bool done() const { return walks_.empty() && first_.shard == state_.shard_count(); }
  bool has_missed_a_shard() const { return !missed_.empty(); }
  SeqNum before() const { return first_.upto + 1; }
  // Updates the account's shares, and returns the bytes that its buckets won't have once the trimmed ones are
  // dropped. Nothing if its prefixes have changed since the walk began.
  std::optional<uint64_t> settle(const QuotaAccount& account);

 private:
  struct Count {
    std::vector<std::string> prefixes;
    SeqNum dropped_upto{};  // The tail of the last bucket that the trim has passed.
    std::map<ShardId, uint64_t> bytes;
    uint64_t young_bytes = 0;  // Of the tags that began after that.
  };

  struct Walk {
    wire::Fetch fetch;
    size_t tries = 0;
    Time ask_at{};
  };

  bool misses(const Walk& walk) const;
  void ask(Walk& walk);
  void add(ShardId shard, const wire::HeldTag& held);
  void add_missed(const QuotaAccount& account, Count& count) const;

  Env& env_;
  const State& state_;
  const Progress& progress_;
  Memory& memory_;
  const MetaIndex quotas_version_;
  std::set<ShardId> missed_;
  std::map<TenantId, Count> counts_;
  std::multimap<std::string, TenantId, std::less<>> tenants_;  // By prefix.
  std::set<size_t> prefix_sizes_;
  wire::Fetch first_;  // For the next shard that has yet to be walked.
  std::vector<Walk> walks_;
};

}  // namespace metalog
