// Measures a queue, for its callers and for the metrics. The log can't count a tag's records, so this reads
// the backlog once, and then only what is added.
#pragma once

#include "server/objects/queue.h"
#include "server/objects/queue_sizes.h"

namespace metalog::objects {

class QueueGauge final : public Object {
 public:
  // For each token.
  static constexpr size_t kMostKept = 1000;

  QueueGauge(World& world, const std::string& name, QueueSizes& sizes)
      : Object(world), cell_(world, kQueueKind, name), items_(items_of(name)), sizes_(sizes) {}

  // It goes on measuring for a while after this, and for as long as the queue has jobs.
  void note_use() { used_at_ = now(); }
  void ask(CallPtr call);

  Task<Done> run() override;

 private:
  Task<Reply<QueueSize>> measure();
  // Of the items after the cursor.
  Task<Reply<uint64_t>> count_backlog(const QueueValue& value, uint64_t lost_upto);

  Cell cell_;
  const std::string items_;
  QueueSizes& sizes_;
  Time used_at_ = Time::min();
  std::vector<CallPtr> askers_;
  uint64_t counted_upto_ = 0;
  uint64_t passed_by_then_ = 0;  // What QueueValue::passed will be when the cursor gets there.
  uint64_t counted_from_ = 0;
};

}  // namespace metalog::objects
