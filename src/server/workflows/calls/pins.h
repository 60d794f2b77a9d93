// Gives workflows their versions, each by a note in its history: before the first call of a new workflow, of
// a restart's copy, and of a round that a checkpoint has handed on.
#pragma once

#include <deque>
#include <list>

#include "server/objects/task.h"
#include "server/workflows/calls/checks.h"
#include "server/workflows/history/standing.h"
#include "server/workflows/roster/routing.h"
#include "server/workflows/tables/partition.h"

namespace metalog::dispatcher {

class Pins {
 public:
  // For a workflow that is idle again, and gets no such note.
  struct Hooks {
    std::function<void(Partition&, Table::Handle, Queue cause)> on_settled;
    std::function<void(Partition&, Table::Handle, const std::string& why)> on_stranded;
  };

  Pins(Context& context, const Partitions& partitions, const Routing& routing, Checks& checks, Hooks hooks)
      : context_(context),
        partitions_(partitions),
        routing_(routing),
        checks_(checks),
        hooks_(std::move(hooks)) {}

  // Whether it may be at a point where it takes another version than the one that the table has.
  bool may_change(const Table& table, Table::Handle handle) const;
  // The workflow is kPinning until the note comes. If `start` isn't zero, nothing has run it up to that
  // record.
  void add(Partition& partition, Table::Handle handle, Queue cause, uint64_t start);
  // Call it only while the routing is up to date.
  void begin_more();

 private:
  // What a version's function has said of a restart's copy.
  struct Verdict {
    std::string version;
    std::string misfit;
  };

  struct Job {
    ShardId shard = 0;
    std::string id;
    Queue cause{};
    uint64_t start = 0;
    unsigned failed_tries = 0;
    unsigned failed_checks = 0;
    Verdict verdict;
  };

  // A shard that is down, or a job that keeps failing, must hold up no other. So each shard has its own
  // places, and a job keeps one only for a single try.
  struct Line {
    std::deque<Job> queued;
    std::list<objects::Task<objects::Done>> tasks;
  };

  std::optional<Table::Handle> find(const Job& job) const;
  void queue_after(Duration pause, const Job& job);
  objects::Task<objects::Done> pin(Job job);
  // Whether nothing is left to do.
  objects::Task<bool> try_to_pin(const Job& job);
  // These give the version for a note. If that is empty, they have seen to the job.
  std::string choose(const Job& job, const Standing& standing);
  std::string choose_for_copy(const Job& job, bool hides_doubt, Bytes own, const std::string& drawn);
  void check(const Job& job, const std::string& version);
  void settle(const Job& job, Bytes version);

  Context& context_;
  const Partitions& partitions_;
  const Routing& routing_;
  Checks& checks_;
  const Hooks hooks_;
  std::map<ShardId, Line> lines_;
};

}  // namespace metalog::dispatcher
