#pragma once

#include "common/actor/env.h"
#include "common/wire/shard.h"

namespace metalog::relay {

// Sends a message that has this route, and then `rest` as it is.
inline void send_routed(Env& env, Address to, uint8_t type, const wire::Route& route, Bytes rest) {
  char* body = extend_with_message(env.outbox.stream_to(to), type, encoded_size(route) + rest.size());
  rest.copy(encode_at(body, route), rest.size());
}

}  // namespace metalog::relay
