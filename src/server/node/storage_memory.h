// A storage node's part of its machine's memory. journal/memory-from-the-machine.md has the reasons.
//
// The storage loops of a host share half of it. A loop counts on a gigabyte at most, and shrinks its caches
// if its share is less. If its share is more, it borrows for the newest part of the log, but only while the
// machine has memory to spare: other clusters and programs may be counting on the same.
#pragma once

#include <atomic>

#include "server/node/config.h"
#include "server/node/machine_memory.h"

namespace metalog {

class StorageMemory {
 public:
  // `chosen_share_bytes` is for each loop, and takes the place of its part of `machine`.
  StorageMemory(const Config& config, const NodeConfig& node, const MachineMemory& machine,
                std::optional<uint64_t> chosen_share_bytes);
  // With this machine's memory, and the choice in METALOG_LOOP_MEMORY.
  static Result<std::shared_ptr<StorageMemory>> here(const Config& config, const NodeConfig& node);

  // The configuration's, with a number for each "auto". They borrow nothing.
  const StorageOptions& options() const { return options_; }
  bool may_borrow() const { return most_lent_bytes_ > 0; }
  // What each loop may borrow now. Any thread may ask.
  size_t lent_bytes() const { return lent_bytes_; }
  // It needs a call about every second.
  void follow(const MachineMemory& machine);

 private:
  StorageOptions options_;
  int64_t loops_on_host_;
  int64_t most_lent_bytes_ = 0;
  std::atomic<int64_t> lent_bytes_ = 0;
};

}  // namespace metalog
