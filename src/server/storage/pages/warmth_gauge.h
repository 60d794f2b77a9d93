// Tells the leader how many tag pages this loop's replicas have, so that a failover goes to one that is warm.
#pragma once

#include "common/wire/report.h"
#include "server/storage/pages/page_store.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class WarmthGauge {
 public:
  WarmthGauge(Context& context, std::function<bool(ShardId)> is_copying)
      : context_(context), is_copying_(std::move(is_copying)) {}

  // Call it with each report. It sends only now and then.
  void tell(Address way) {
    Env& env = context_.env;
    const PageStore& store = context_.page_store;
    if (env.now < tell_at_ || !store.is_on()) return;
    tell_at_ = env.now + wire::kWarmthInterval;
    // Any number of pages may be behind just because they lag, and even the others spare most reads.
    wire::Warmth warmth{env.self, env.boot, {}, store.size_bytes()};
    for (ShardId shard = 0; shard < context_.state().shard_count(); ++shard) {
      const wire::ShardPages pages{shard, store.slots(shard), is_copying_(shard)};
      if (pages.count > 0 || pages.is_copying) warmth.shards.push_back(pages);
    }
    has_had_any_ |= !warmth.shards.empty();
    if (has_had_any_) env.send(way, warmth);
  }

 private:
  Context& context_;
  const std::function<bool(ShardId)> is_copying_;
  Time tell_at_{};
  bool has_had_any_ = false;
};

}  // namespace metalog::storage
