// The tree of relays between the sequencers and everyone else. It follows from the members alone.
//
// Up to `fan_out` relays all follow the sequencers. More form tiers, in the order of their addresses: the
// first follows the sequencers, and each later one follows the tier before it, whose relays are its hubs.
// A hub thus has a lower address than those that follow it, so two relays never follow each other, even
// while they disagree on the members.
#pragma once

#include <algorithm>
#include <vector>

#include "common/wire/member.h"

namespace metalog {

class Tree {
 public:
  // It points into `members`.
  Tree(const std::vector<Member>& members, size_t fan_out);

  // There are too many relays or storage loops for the leader, so only the first tier talks to the
  // sequencers. That takes two relays, since a storage loop must have a spare.
  bool is_large() const { return relays_.size() > 1 && std::max(relays_.size(), storage_loops_) > fan_out_; }
  const std::vector<const Member*>& relays() const { return relays_; }
  // The hubs that this relay may follow, with its own first. Empty if it follows the sequencers, or is no
  // relay.
  std::vector<const Member*> hubs_of(Address relay) const;

 private:
  const size_t fan_out_;
  size_t storage_loops_ = 0;
  std::vector<const Member*> relays_;  // By address.
};

}  // namespace metalog
