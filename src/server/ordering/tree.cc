#include "server/ordering/tree.h"

#include <algorithm>
#include <span>

#include "common/base/check.h"

namespace metalog {
namespace {

Address node_of(const Member* relay) { return relay->address(); }

}  // namespace

Tree::Tree(const std::vector<Member>& members, size_t fan_out) : fan_out_(fan_out) {
  CHECK(fan_out > 0);
  for (const Member& member : members) {
    if (member.role == Role::kRelay) relays_.push_back(&member);
    if (member.role == Role::kStorage) storage_loops_ += member.loops;
  }
  std::ranges::sort(relays_, {}, node_of);
}

std::vector<const Member*> Tree::hubs_of(Address relay) const {
  if (relays_.size() <= fan_out_ || role_of(relay) != Role::kRelay) return {};
  const size_t place = std::ranges::lower_bound(relays_, with_loop(relay, 0), {}, node_of) - relays_.begin();
  // A hub has a rack of its own to serve, so it gets half as many followers as the leader does.
  size_t size = 1;
  while (size < fan_out_ && size * size < 2 * relays_.size()) ++size;
  if (place < size) return {};
  size_t first = 0;
  for (; place >= first + size + size * fan_out_; size *= fan_out_) first += size;
  CHECK(first + size <= place);
  const auto tier = std::span(relays_).subspan(first, size);
  std::vector<const Member*> hubs(tier.begin(), tier.end());
  std::swap(hubs.front(), hubs[(place - first) % size]);
  return hubs;
}

}  // namespace metalog
