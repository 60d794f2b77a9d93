// A loop's shards share its segments. So a shard that has moved away frees nothing, and a replica that lags
// on a full disk keeps what trims have passed, since it can't tell what is held. This judges whether a full
// loop would have room if it emptied its folder and refilled from its peers.
#pragma once

#include <functional>

#include "server/storage/replica/context.h"

namespace metalog::storage {

class RefillEstimate {
 public:
  // As Puller::peers_begin, for a shard.
  using PeersBegin = std::function<Offset(ShardId)>;

  RefillEstimate(Context& context, PeersBegin peers_begin)
      : context_(context), peers_begin_(std::move(peers_begin)) {}

  // Call it regularly. True once that has been so for a while, in which nothing else has freed any room.
  bool would_fit();

 private:
  uint64_t needed_bytes() const;

  Context& context_;
  const PeersBegin peers_begin_;
  Time measure_at_{};
  Time fits_since_ = kNever;
  uint64_t stored_bytes_ = 0;  // At the last measurement.
};

}  // namespace metalog::storage
