// Measures a queue, for its callers and for the metrics. The log can't count a tag's records, so this reads
// the backlog once, and then only what is added.
#pragma once

#include "server/objects/due_counts.h"
#include "server/objects/earliest_due.h"
#include "server/objects/queue.h"
#include "server/objects/queue_sizes.h"

namespace metalog::objects {

inline bool may_have_jobs(const Reply<QueueSize>& size) {
  return size ? size->depth > 0 : size.error().retry;
}

class QueueGauge final : public Object {
 public:
  // Without `sizes`, it only answers those who ask. With them, it needs the engine's rights.
  QueueGauge(World& world, const std::string& name, QueueSizes* sizes)
      : Object(world),
        cell_(world, kQueueKind, name),
        items_(items_of(name)),
        sizes_(sizes),
        last_value_(sizes != nullptr ? sizes->last_value_of(name) : std::make_shared<LastValue>()) {}

  // It goes on measuring for a while after this, and for as long as the queue has jobs.
  void note_use() { used_at_ = now(); }
  void ask(CallPtr call);

  Task<Reply<QueueSize>> measure();
  Task<Done> run() override;

 private:
  struct Count {
    // Of the lane's backlog.
    uint64_t not_due(const LaneValue& value, uint64_t unix_ms);

    uint64_t gone_upto = 0;  // It has no job up to here.
    // The backlog was last counted between these two.
    uint64_t from = 0;
    uint64_t upto = 0;
    uint64_t passed_by_then = 0;  // What LaneValue::passed will be when the cursor is at `upto`.
    EarliestDue earliest;         // Of those jobs.
    // Of all that it has counted after this one, also if the cursor has passed them since.
    uint64_t began = 0;
    DueCounts due;
  };

  Task<Done> give_up_deleted_jobs(uint64_t upto);
  Task<Reply<Done>> add_lane(Count& count, const Lane& lane, QueueSize& size);
  // Of the items after the cursor.
  Task<Reply<uint64_t>> count_backlog(Count& count, const Lane& lane);
  // Of a lane whose jobs have delays.
  Task<Reply<uint64_t>> earliest_open_due_ms(const Count& count, const LaneValue& value) const;

  Cell cell_;
  const std::string items_;
  std::map<DelayRange, Count> counts_;
  QueueSizes* const sizes_;
  const std::shared_ptr<LastValue> last_value_;
  uint64_t deleted_upto_ = 0;
  bool has_sought_notes_ = false;  // Since it last saw a value.
  Time used_at_ = Time::min();
  std::vector<CallPtr> askers_;
  Task<Done> giving_up_;
};

}  // namespace metalog::objects
