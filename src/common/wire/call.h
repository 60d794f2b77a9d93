// The clients' last message type is an envelope, whose subtype says which request it holds.
#pragma once

#include "common/wire/message.h"

namespace metalog::wire {

inline constexpr uint8_t kEnvelopeType = 31;

// It follows the request's number and its timeout.
enum class Subtype : uint8_t { kCall = 1, kWithdraw };

// A request of the HTTP API, made with the connection's token. A failure comes back as an Error.
struct Call {
  static constexpr uint8_t kType = kEnvelopeType;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;  // On top of wait_ms.
  Subtype subtype = Subtype::kCall;
  uint32_t wait_ms = 0;  // Unless it is zero, the parameter `wait`.
  ShortBytes method;
  Bytes target;   // The path and the query.
  ShortBytes id;  // Unless it is empty, the header Idempotency-Key.
  Bytes body;
};

// Nobody waits for that Call any more, so it mustn't get a job or a lock. If it is still pending, it fails.
// This itself is answered with Done.
struct Withdraw {
  static constexpr uint8_t kType = kEnvelopeType;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  Subtype subtype = Subtype::kWithdraw;
  uint64_t call = 0;
};

struct CallAnswer {
  static constexpr uint8_t kType = kEnvelopeType;
  uint64_t request = 0;
  SeqNum reach;                 // The body shows no later record,
  IncarnationId incarnation{};  // in this incarnation. Both are zero if it shows none.
  uint16_t status = 0;
  Bytes body;
};

// Nothing if the message is another, or malformed.
template <class Request>
std::optional<Request> open_envelope(const Message& message) {
  const std::optional<Request> request = message.as<Request>();
  return request && request->subtype == Request().subtype ? request : std::nullopt;
}

}  // namespace metalog::wire
