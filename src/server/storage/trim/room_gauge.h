// Tells the leader how much room this loop has, and how much of it each replica takes.
#pragma once

#include "common/wire/report.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class RoomGauge {
 public:
  using HeldBytes = std::function<uint64_t(ShardId)>;

  // `capacity_bytes` is the log's option.
  RoomGauge(Context& context, uint64_t capacity_bytes, HeldBytes held_bytes)
      : context_(context), capacity_bytes_(capacity_bytes), held_bytes_(std::move(held_bytes)) {}

  // Call it with each heartbeat. It sends only now and then.
  void tell(Address way);

 private:
  void measure();

  Context& context_;
  const uint64_t capacity_bytes_;
  const HeldBytes held_bytes_;
  wire::Room room_;
  Time measure_at_{};
  Time tell_at_{};
};

}  // namespace metalog::storage
