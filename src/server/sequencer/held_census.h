// Counts the bytes that holds keep below one trim point, for each quota's prefixes. It walks the shards'
// lists of held tags, one page at a time.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"
#include "common/wire/hold.h"
#include "server/ordering/state.h"

namespace metalog {

class HeldCensus {
 public:
  HeldCensus(Env& env, const State& state);

  // Asks for the next page, unless one is on its way.
  void poll();
  void on_reply(const wire::FetchReply& reply);
  bool done() const { return fetch_.shard == state_.shard_count(); }
  SeqNum before() const { return fetch_.upto + 1; }
  // Those that the account's buckets won't have once the trimmed ones are dropped. Nothing if the account's
  // prefixes have changed since the walk began.
  std::optional<uint64_t> bytes_of(const QuotaAccount& account) const;

 private:
  struct Count {
    std::vector<std::string> prefixes;
    SeqNum dropped_upto{};  // The tail of the last bucket that the trim has passed.
    uint64_t bytes = 0;
    uint64_t young_bytes = 0;  // Of the tags that began after that.
  };

  void add(const wire::HeldTag& held);

  Env& env_;
  const State& state_;
  std::map<TenantId, Count> counts_;
  std::multimap<std::string, TenantId, std::less<>> tenants_;  // By prefix.
  std::set<size_t> prefix_sizes_;
  wire::Fetch fetch_;
  size_t tries_ = 0;
  Time ask_at_{};
};

}  // namespace metalog
