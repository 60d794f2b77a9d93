// Finds started workflows among the held tags. Until a dispatcher first holds a partition's notes, a trim may
// take them, but a workflow holds its own history.
#pragma once

#include "common/wire/workflow.h"
#include "server/workflows/context.h"

namespace metalog::dispatcher {

class Census {
 public:
  struct Customer {
    std::function<void(Bytes id, uint64_t started, Bytes packed_parents)> on_found;
    std::function<void()> on_done;
  };

  Census(Context& context, const wire::Partitions& partitions) : context_(context), partitions_(partitions) {}

  // Held tags can't be listed by shard, so all partitions that ask at about one time share a pass.
  void ask(ShardId shard, Customer customer);

 private:
  void begin();
  void list(const std::string& cursor);
  void check(const std::string& tag);
  void check_checkpointed(const std::string& tag);
  void check_again(const std::string& tag, const client::Error& error);
  void go_on();
  ShardId home_of(Bytes tag) const { return partitions_.home_of(tag_key(partitions_.cluster, tag)); }

  Context& context_;
  const wire::Partitions& partitions_;
  std::map<ShardId, Customer> served_;
  std::map<ShardId, Customer> waiting_;
  std::vector<std::string> unchecked_;
  size_t checking_ = 0;
  std::string cursor_;
};

}  // namespace metalog::dispatcher
