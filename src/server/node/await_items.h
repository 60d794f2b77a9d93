// For a command that has nothing to do until one of its threads has news.
#pragma once

#include <poll.h>

#include <functional>

#include "server/runtime/mailbox.h"

namespace metalog {

// Never empty. It calls `meanwhile` once a second.
template <class Item>
std::vector<Item> await_items(Mailbox<Item>& mailbox, const std::function<void()>& meanwhile = nullptr) {
  constexpr int kIntervalMs = 1000;
  for (pollfd watched{.fd = mailbox.fd(), .events = POLLIN};;) {
    if (std::vector<Item> items = mailbox.take(); !items.empty()) return items;
    if (poll(&watched, 1, meanwhile ? kIntervalMs : -1) == 0) meanwhile();
  }
}

}  // namespace metalog
