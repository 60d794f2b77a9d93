// Commands to the leading sequencer, which an engine passes on for a client. Each is idempotent.
#pragma once

#include "wire/client.h"

namespace metalog::wire {

struct TrimCommand {
  SeqNum before;
  bool forget = false;
};

using Command = std::variant<TrimCommand>;

struct AdminRequest {
  static constexpr uint8_t kType = 97;
  uint64_t token = 0;
  Bytes command;  // An encoded Command.
};

// Sent once the command's entry is committed. A sequencer that doesn't lead stays silent.
struct AdminReply {
  static constexpr uint8_t kType = 98;
  uint64_t token = 0;
  std::optional<ErrorCode> error;
  SeqNum seq;    // The error's.
  Bytes result;  // Or the error's message.
};

}  // namespace metalog::wire
