// Counts the bytes that holds keep below one trim point, for each quota's prefixes. It walks the shards'
// lists of held tags, one page at a time. A shard that is down counts with all that it may have.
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

  // Asks for the next page, unless one is on its way.
  void poll();
  void on_reply(const wire::FetchReply& reply);
  bool done() const { return fetch_.shard == state_.shard_count(); }
  bool has_missed_a_shard() const { return !missed_.empty(); }
  int64_t pages_of_a_shard() const { return pages_ / static_cast<int64_t>(state_.shard_count()); }
  SeqNum before() const { return fetch_.upto + 1; }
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

  void go_to(ShardId shard, const TagKey& tag = {}, SeqNum after = {});
  void add(const wire::HeldTag& held);
  void add_missed(const QuotaAccount& account, Count& count) const;

  Env& env_;
  const State& state_;
  const Progress& progress_;
  Memory& memory_;
  const MetaIndex quotas_version_;
  std::vector<ShardId> missed_;
  std::map<TenantId, Count> counts_;
  std::multimap<std::string, TenantId, std::less<>> tenants_;  // By prefix.
  std::set<size_t> prefix_sizes_;
  wire::Fetch fetch_;
  int64_t pages_ = 0;
  size_t tries_ = 0;
  Time ask_at_{};
};

}  // namespace metalog
