// Each client's requests in flight, so that ending a client takes time in proportion to its own. What a
// client sends together gets neighbouring slots, so one item of its list stands for all that it has in 64 of
// them.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "common/base/check.h"
#include "server/engine/slots.h"

namespace metalog::engine {

class RequestLists {
 public:
  using Link = uint32_t;  // Names an item and one of its bits. Never zero.
  // The first item for each pool, or zero.
  using List = std::array<uint32_t, kMostPools>;

  Link add(List& list, Token token) {
    uint32_t& first = list[static_cast<size_t>(pool_of(token)) % kMostPools];
    const uint32_t bit = index_of(token) % kBits;
    const Token base = token_of(pool_of(token), index_of(token) - bit);
    if (items_[first].base != base) push(first, base);
    CHECK((items_[first].slots >> bit & 1) == 0);
    items_[first].slots |= uint64_t{1} << bit;
    return first * kBits + bit;
  }

  void remove(List& list, Link link) {
    Item& item = items_[link / kBits];
    CHECK((item.slots >> link % kBits & 1) == 1);
    if ((item.slots ^= uint64_t{1} << link % kBits) != 0) return;
    uint32_t& first = list[static_cast<size_t>(pool_of(item.base)) % kMostPools];
    (item.previous == 0 ? first : items_[item.previous].next) = item.next;
    items_[item.next].previous = item.previous;
    item.next = std::exchange(free_, link / kBits);
  }

  // The slot of one request. Zero if there is none.
  Token any_of(const List& list, Pool pool) const {
    const Item& item = items_[list[static_cast<size_t>(pool)]];
    return item.slots == 0 ? 0 : item.base + std::countr_zero(item.slots);
  }

  std::vector<Token> all_of(const List& list, Pool pool) const {
    std::vector<Token> tokens;
    for (uint32_t at = list[static_cast<size_t>(pool)]; at != 0; at = items_[at].next) {
      for (uint64_t slots = items_[at].slots; slots != 0; slots &= slots - 1)
        tokens.push_back(items_[at].base + std::countr_zero(slots));
    }
    return tokens;
  }

 private:
  static constexpr uint32_t kBits = 64;

  struct Item {
    Token base = 0;
    uint64_t slots = 0;
    uint32_t previous = 0;
    uint32_t next = 0;
  };

  void push(uint32_t& first, Token base) {
    if (free_ == 0) {
      free_ = static_cast<uint32_t>(items_.size());
      items_.emplace_back();
    }
    const uint32_t fresh = std::exchange(free_, items_[free_].next);
    items_[fresh] = {.base = base, .next = first};
    first = items_[first].previous = fresh;
  }

  std::vector<Item> items_ = std::vector<Item>(1);  // The first stands for the end of every list.
  uint32_t free_ = 0;
};

}  // namespace metalog::engine
