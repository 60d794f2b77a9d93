// How a client's call gets from an engine's loop to the threads of the HTTP API.
#pragma once

#include <functional>

#include "common/wire/address.h"
#include "common/wire/call.h"

namespace metalog {

// The boot of a loop that has passed a call on.
struct Asker {
  // Takes whole messages, each a CallAnswer or an Error. Any thread may call it, while the loop exists.
  using TakeAnswers = std::function<void(BootId, Buffer)>;

  bool operator==(const Asker&) const = default;

  const TakeAnswers* take_answers = nullptr;
  BootId boot{};
};

// Its views hold only while it is being passed.
struct PassedCall {
  wire::Call call;
  Bytes token;
  Time arrived_after{};
  Asker asker;
  Address client{};  // Each connection to that boot has its own.
};

// Runs on a loop's thread. It returns a function that says that nobody waits for the answer any more.
using CallHandler = std::function<std::function<void()>(const PassedCall&)>;

}  // namespace metalog
