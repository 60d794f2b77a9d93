// For a command that has nothing to do until one of its threads has news.
#pragma once

#include <poll.h>

#include "server/runtime/mailbox.h"

namespace metalog {

// Never empty.
template <class Item>
std::vector<Item> await_items(Mailbox<Item>& mailbox) {
  for (pollfd watched{.fd = mailbox.fd(), .events = POLLIN}; mailbox.size() == 0;) poll(&watched, 1, -1);
  return mailbox.take();
}

}  // namespace metalog
