// One function's backlog at one dispatcher: which workflow is called next, and whether there is room.
#pragma once

#include "server/workflows/base/context.h"
#include "server/workflows/base/fair_queue.h"
#include "server/workflows/calls/throttle.h"
#include "server/workflows/history/table.h"
#include "server/workflows/roster/pool.h"

namespace metalog::dispatcher {

class CallLine {
 public:
  // The workflow may have been called, or have ended, since it was queued.
  struct Queued {
    ShardId shard = 0;
    Queue queue{};
    Table::Handle handle = 0;
  };

  // It adds its own pools to `pools`.
  CallLine(const Function& function, const std::string& own_name, Pools& pools);

  // Only a line that is about to go may outlive this.
  static void remove_pools(const std::string& name, Pools& pools);

  void set_seats(size_t seats) { seats_ = seats; }
  // It also forgets the platform's refusals.
  void set_concurrency(size_t concurrency);
  void push(uint32_t fair_key, const Queued& queued) { line(queued.queue).push(fair_key, item_of(queued)); }
  // For one that has had its turn in that queue, and has only gone to get a permit.
  void push_ahead(const Queued& queued) { line(queued.queue).push_ahead(item_of(queued)); }
  // A backlog may have millions, so they are removed by a *sweep*, which takes many turns. It meets all that
  // are queued now, and none is taken meanwhile.
  void request_sweep() { needs_sweep_ = true; }
  // The next sweep removes those of this shard that are queued now.
  void forget(ShardId shard);
  bool is_sweeping() const;
  // Also removes those that pass `test`. Each that it meets costs one of `budget`.
  void sweep(size_t& budget, const std::function<bool(const Queued&)>& test);
  size_t backlog() const;
  // Its places that are occupied.
  uint32_t busy() const;
  // Another dispatcher meets errors too, and its retries get through.
  bool is_full_elsewhere() const { return full_mark_.unwanted_by_others() == 0; }

  // The queues take turns. Nothing if there is no room for any that has a workflow.
  std::optional<Queued> take(Time now);
  void occupy(Queue queue) { ++busy_.at(static_cast<size_t>(queue)); }
  void release(Queue queue) { CHECK(busy_.at(static_cast<size_t>(queue))-- > 0); }
  // The group of suspects doubles while their calls end well, and is a single one after a crash.
  void note_call(Queue queue);
  void note_answer(Queue queue, const Answer& answer);
  // A group's call that has lasted for a while may only be waiting for a hung system. It then *lingers*: it
  // keeps out only the suspects that must be alone. False if it may not.
  [[nodiscard]] bool begin_lingering(Time now);
  // A crash may have been another suspect's doing, so then none lingers for a long time.
  void end_lingering(Time now, bool has_crashed);
  // Call it before any heartbeat that follows a change.
  void report_demand(Time now);

  Throttle throttle;

 private:
  struct Item {
    ShardId shard = 0;
    Queue queue{};
    uint8_t generation = 0;  // Its shard's, when it was queued.
    Table::Handle handle = 0;
  };

  uint8_t& generation_of(ShardId shard);
  Item item_of(const Queued& it) { return {it.shard, it.queue, generation_of(it.shard), it.handle}; }
  FairQueue<Item>& line(Queue queue) { return queues_.at(static_cast<size_t>(queue)); }
  size_t queued(Queue queue) const { return queues_.at(static_cast<size_t>(queue)).size(); }
  uint32_t busy(Queue queue) const { return busy_.at(static_cast<size_t>(queue)); }
  // How many of the queue's workflows lack only a place.
  size_t ready(Queue queue) const;

  size_t concurrency_;
  Pool& places_;
  Pool& suspects_place_;
  Pool& lingerers_mark_;  // Its bids only tell the others, in the heartbeat that gives that place up.
  Pool& full_mark_;       // So do these.
  uint32_t lingering_ = 0;
  Time linger_from_{};
  std::array<FairQueue<Item>, kQueues> queues_;
  std::vector<uint8_t> generations_;  // By shard: how often it was forgotten.
  bool needs_sweep_ = false;          // After the one that is under way, if any.
  std::array<uint32_t, kQueues>
      busy_{};  // Open calls, and failed ones that keep their place a little longer.
  size_t turn_ = 0;
  size_t seats_ = 1;
  size_t group_size_ = 1;
  Time group_at_{};         // When there last was one.
  size_t group_turns_ = 0;  // So many more may begin before a suspect that must be alone.
};

}  // namespace metalog::dispatcher
