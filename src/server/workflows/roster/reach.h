// Finds out whether this dispatcher's engine is cut off from a shard that works for others. Its beats need
// only one shard, so they don't show that.
#pragma once

#include "common/wire/workflow.h"
#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

class Reach {
 public:
  // It reads nothing until the log has failed a request, or `is_waiting` gives true. Nor does it while
  // `stands_by` does: hundreds of engines would each read every shard, and ask the leader.
  Reach(Context& context, const wire::Partitions& layout, std::function<bool()> is_waiting,
        std::function<bool()> stands_by);

  bool is_cut_off() const;

 private:
  void rest();
  void probe();
  void ask_leader();

  Context& context_;
  const wire::Partitions& layout_;
  const std::function<bool()> is_waiting_;
  const std::function<bool()> stands_by_;
  uint64_t log_errors_ = 0;
  std::vector<ShardId> missed_;
  size_t bad_rounds_ = 0;  // In a row.
};

}  // namespace metalog::dispatcher
