// Each client's requests in flight, so that ending a client takes time in proportion to its own. The links
// lie in small arrays beside the slots, where a request's neighbours mostly share its cache line.
#pragma once

#include <array>
#include <vector>

#include "common/base/check.h"
#include "server/engine/slots.h"

namespace metalog::engine {

class RequestLists {
 public:
  // Names an item. A list is named by its first, and the empty list by zero.
  using Link = uint32_t;

  Link add(Link& list, Token token) {
    const Link link = static_cast<Link>(pool_of(token)) << kIndexBits | index_of(token);
    std::vector<Item>& items = items_[(link >> kIndexBits) % kMostPools];
    if (index_of(token) >= items.size()) items.resize(index_of(token) + 1);
    CHECK(at(link).token == 0);
    at(link) = {.token = token, .next = list};
    at(list).previous = link;
    return list = link;
  }

  void remove(Link& list, Link link) {
    const Item item = std::exchange(at(link), {});
    CHECK(item.token != 0 && (item.previous == 0) == (list == link));
    (item.previous == 0 ? list : at(item.previous).next) = item.next;
    at(item.next).previous = item.previous;
  }

  // Zero for the empty list.
  Token first(Link list) const { return items_[list >> kIndexBits][index_of(list)].token; }

 private:
  struct Item {
    Token token = 0;
    Link previous = 0;
    Link next = 0;
  };

  Item& at(Link link) { return items_[link >> kIndexBits][index_of(link)]; }

  // By pool and slot. No pool is zero, so that item stands for the end of every list.
  std::array<std::vector<Item>, kMostPools> items_{std::vector<Item>(1)};
};

}  // namespace metalog::engine
