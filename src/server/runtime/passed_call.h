// How a client's call gets from an engine's loop to the threads of the HTTP API.
#pragma once

#include <functional>

#include "common/wire/call.h"

namespace metalog {

// Its views hold only while it is being passed.
struct PassedCall {
  wire::Call call;
  Bytes token;
  Time arrived_after{};
  // Takes one whole message: a CallAnswer or an Error. Any thread may call it, while the loop exists.
  std::function<void(Buffer)> answer;
};

// Runs on a loop's thread. It returns a function that says that nobody waits for the answer any more.
using CallHandler = std::function<std::function<void()>(PassedCall)>;

}  // namespace metalog
