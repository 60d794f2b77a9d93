// Makes up for notes that a partition has missed. Until a dispatcher first holds them, a trim may take them,
// but a workflow holds its own history, and a parent's has the starts of its children.
#pragma once

#include <deque>

#include "common/wire/workflow.h"
#include "server/workflows/base/context.h"
#include "server/workflows/base/held_walk.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {

class Census {
 public:
  struct Customer {
    std::function<void(Bytes id, uint64_t started, Bytes parent, const Traits&)> on_live;
    std::function<void(Bytes id, uint64_t round)> on_self_run;
    std::function<void(Bytes id, uint64_t started)> on_erased;
    // By then each parent has been told whose child in this partition is gone.
    std::function<void()> on_done;
  };

  Census(Context& context, const wire::Partitions& partitions) : context_(context), partitions_(partitions) {}

  // A parent may be in any shard, so all partitions that ask at about one time share a pass.
  void ask(ShardId shard, Customer customer);

 private:
  struct Search {
    std::string tag;
    std::function<void(Bytes id, uint64_t started)> on_erased;
    std::vector<std::function<void()>> on_done;  // Of the customers whose last search this is.
  };

  void begin();
  void check(const std::string& tag);
  void take(const std::string& tag, const Standing& standing);
  void search_first();
  void check_child(const std::string& parent, const std::string& child, uint64_t started);
  void tell(const std::string& parent, const std::string& child);
  const Customer* customer_for(Bytes tag) const;

  Context& context_;
  const wire::Partitions& partitions_;
  std::map<ShardId, Customer> served_;
  std::map<ShardId, Customer> waiting_;
  std::optional<HeldWalk> walk_;
  // An erased tag's search may take long, so these run one at a time, beside this pass and the next.
  std::deque<Search> searches_;
};

}  // namespace metalog::dispatcher
