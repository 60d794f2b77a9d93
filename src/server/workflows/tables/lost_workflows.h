// Drops a partition's workflows whose histories are gone. Each one's parent is told, its tag gets a result,
// and a last record takes it out of the table. A successor that finds it still there does all that again.
#pragma once

#include <deque>

#include "server/workflows/base/context.h"
#include "server/workflows/history/table.h"

namespace metalog::dispatcher {

class Partition;

// A parent ignores this if it has the child's outcome, or doesn't await it. `done` gets an error that is
// worth another try.
void tell_of_loss(Context& context, Bytes parent, Bytes child,
                  std::function<void(const std::optional<client::Error>&)> done);

class LostWorkflows {
 public:
  LostWorkflows(Context& context, Partition& partition) : context_(context), partition_(partition) {}

  void add(Table::Handle handle);

 private:
  struct Lost {
    std::string id;
    uint64_t started = 0;
    std::vector<std::string> untold;
  };

  void begin_more();
  bool is_still_lost(const Lost& lost) const;
  void tell_parents(const Lost& lost);
  void tell_parent(const Lost& lost);
  void tell_other_parents(Lost lost);
  void end(const Lost& lost);
  void end_started(const Lost& lost, uint64_t started);
  void append_result(const Lost& lost, std::optional<uint64_t> if_last, Time began);
  void drop(const Lost& lost);
  void try_again(const Lost& lost, const client::Error& error);
  void finish();

  Context& context_;
  Partition& partition_;
  std::deque<Table::Handle> queue_;
  size_t under_way_ = 0;
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher
