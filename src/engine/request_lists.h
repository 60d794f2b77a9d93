// Each client's requests in flight, so that ending a client takes time in proportion to its own. All lists
// share one small array, since links in the requests' slots would cost a cache miss for each neighbour.
#pragma once

#include <vector>

#include "base/check.h"
#include "engine/slots.h"

namespace metalog::engine {

class RequestLists {
 public:
  // Names an item. A list is named by its first, and the empty list by zero.
  using Link = uint32_t;

  Link add(Link& list, Token token) {
    if (free_ == 0) {
      free_ = static_cast<Link>(items_.size());
      items_.emplace_back();
    }
    const Link link = std::exchange(free_, items_[free_].next);
    items_[link] = {.token = token, .next = list};
    items_[list].previous = link;
    return list = link;
  }

  void remove(Link& list, Link link) {
    Item& item = items_[link];
    CHECK(item.token != 0 && (item.previous == 0) == (list == link));
    (item.previous == 0 ? list : items_[item.previous].next) = item.next;
    items_[item.next].previous = item.previous;
    item = {.next = std::exchange(free_, link)};
  }

  // Zero for the empty list.
  Token first(Link list) const { return items_[list].token; }

 private:
  struct Item {
    Token token = 0;
    Link previous = 0;
    Link next = 0;
  };

  std::vector<Item> items_{1};  // Item zero stands for the end of every list.
  Link free_ = 0;
};

}  // namespace metalog::engine
