// When a few of the operations passed this loop. Every loop picks the same ones without being told, so their
// traces can be joined into the way of an operation (bench/scale/ways.py).
#pragma once

#include <vector>

#include "common/base/types.h"
#include "common/wire/address.h"

namespace metalog {

struct TraceEvent {
  const char* point;
  uint64_t key = 0;
  Time at;  // When the turn began.
};

class Trace {
 public:
  // A request is traced by its engine's token, as far as its replica and back.
  void request(const char* point, Address engine, uint64_t token, Time at) {
    if ((token >> 24) % kOneIn == 0) add({point, static_cast<uint64_t>(engine) ^ token, at});
  }
  // From there on an append is an entry, and is traced by its offset. This is for all those in [from, to).
  void entries(const char* point, ShardId shard, Offset from, Offset to, Time at) {
    if (from.value / kOneIn != to.value / kOneIn) add({point, uint64_t{shard} << 48 | to.value / kOneIn, at});
  }

  // The newest, in no order.
  const std::vector<TraceEvent>& events() const { return events_; }

 private:
  static constexpr uint64_t kOneIn = 2048;
  static constexpr size_t kMaxEvents = 16'384;

  void add(const TraceEvent& event) {
    (events_.size() < kMaxEvents ? events_.emplace_back() : events_[added_ % kMaxEvents]) = event;
    ++added_;
  }

  std::vector<TraceEvent> events_;
  size_t added_ = 0;
};

}  // namespace metalog
