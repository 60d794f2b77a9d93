// What a standby host's follower and its storage loops pass to each other. So the host reads each object
// once, however many of its loops need a part of it. Any thread may call it.
#pragma once

#include <deque>
#include <mutex>

#include "server/backup/continuous/life_reader.h"

namespace metalog::backup {

class Supply {
 public:
  // A chunk of log, with the offset of its first batch.
  struct Stretch {
    Offset first;
    Chunk chunk;
  };
  using Stretches = std::vector<std::shared_ptr<const Stretch>>;

  struct Want {
    ShardId shard = 0;
    Offset from;
    uint64_t object = 0;  // No earlier one has it. Zero if that is unknown.
  };

  struct Delivery {
    Head head;
    Stretches stretches;
  };

  struct Progress {
    MetaIndex has;  // Its disk has the log of the point with this index.
    std::string problem;
    std::string flaw;  // If it isn't empty, the data must be restored anew, and that is why.
  };

  explicit Supply(const std::vector<Address>& loops);

  // For the follower. Each point must continue the one before.
  void offer(std::shared_ptr<const WholePoint> point);
  // What the loop that is furthest behind in the stream needs next, if any has room for more.
  std::optional<Want> want(uint32_t stream) const;
  void deliver(const Life& life, uint32_t stream, const Delivery& delivery);
  // The least of all loops, and the first problem and flaw.
  Progress progress() const;

  // For the loops. Null before the first offer.
  std::shared_ptr<const WholePoint> point() const;
  // Each boot calls it first.
  void join(Address loop);
  // False if the boot has asked for a later offset before. What lies below is dropped.
  bool ask(Address loop, ShardId shard, Offset from);
  // The one with the offset that was last asked for. Null if it hasn't come yet.
  std::shared_ptr<const Stretch> next(Address loop, ShardId shard) const;
  void note(Address loop, Progress progress);

 private:
  struct Queue {
    bool has_room() const;

    Offset from;
    Offset end;
    uint64_t next_object = 0;  // As in Want.
    uint64_t size_bytes = 0;
    std::deque<std::shared_ptr<const Stretch>> stretches;
  };

  mutable std::mutex mutex_;
  std::shared_ptr<const WholePoint> point_;
  std::map<std::pair<Address, ShardId>, Queue> queues_;
  std::map<Address, Progress> loops_;
};

}  // namespace metalog::backup
