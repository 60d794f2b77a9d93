#pragma once

#include <poll.h>

#include "server/runtime/system.h"

namespace metalog {

// Whether it has something to read, or has failed, within a minute.
inline bool await_readable(const Fd& fd) {
  pollfd watched{.fd = fd.get(), .events = POLLIN};
  return poll(&watched, 1, 60'000) == 1;
}

}  // namespace metalog
