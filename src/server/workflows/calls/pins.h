// Gives workflows their versions, each by a note in its history, before their first call.
#pragma once

#include <deque>
#include <list>

#include "server/objects/task.h"
#include "server/workflows/roster/routing.h"
#include "server/workflows/tables/partition.h"

namespace metalog::dispatcher {

class Pins {
 public:
  // For a workflow that is idle again, and gets no such note.
  using OnSettled = std::function<void(Partition&, Table::Handle)>;

  Pins(Context& context, const Partitions& partitions, const Routing& routing, OnSettled on_settled)
      : context_(context), partitions_(partitions), routing_(routing), on_settled_(std::move(on_settled)) {}

  // The workflow is kPinning until the note comes. If `start` isn't zero, nothing has run it up to that
  // record.
  void add(Partition& partition, Table::Handle handle, uint64_t start);
  // Call it only while the routing is up to date.
  void begin_more();

 private:
  struct Job {
    ShardId shard = 0;
    std::string id;
    uint64_t start = 0;
  };

  std::optional<Table::Handle> find(const Job& job) const;
  objects::Task<objects::Done> pin(Job job);
  // Whether nothing is left to do. Unless it `insists`, any record that comes meanwhile fails it.
  objects::Task<bool> try_to_pin(const Job& job, bool insists);
  void settle(const Job& job, Bytes version);

  Context& context_;
  const Partitions& partitions_;
  const Routing& routing_;
  const OnSettled on_settled_;
  std::deque<Job> queued_;
  std::list<objects::Task<objects::Done>> tasks_;
};

}  // namespace metalog::dispatcher
