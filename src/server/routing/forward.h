// A message from one storage loop to another that it seldom has anything else for. It rides in the frames to
// a relay, and on from there through a gateway, so it needs no write of its own. It may be lost at any of
// them.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog::wire {

struct Forward {
  static constexpr uint8_t kType = 36;
  Address from{};
  Address to{};
  ShardId shard = 0;         // One that `to` has a replica of. Any of its replicas can pass the message on.
  uint32_t incarnation = 0;  // The sender's, in short. A relay may sleep through a restore with this.
  uint8_t type = 0;
  Bytes body;
};

}  // namespace metalog::wire
