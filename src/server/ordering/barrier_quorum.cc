#include "server/ordering/barrier_quorum.h"

#include <algorithm>

namespace metalog {

void BarrierQuorum::count(Address from, wire::BarrierReply reply) {
  using wire::Authority;
  if (reply.authority != Authority::kVoter && reply.authority != Authority::kLeader) return;
  // Each reply was made after the round began, so a voter's lowest term is the one that says most.
  const auto known = std::ranges::find(votes_, reply.voter, &Vote::boot);
  if (known == votes_.end()) {
    votes_.push_back({from, reply.voter, reply.term});
  } else {
    known->term = std::min(known->term, reply.term);
  }
  if (reply.authority == Authority::kLeader && (leader_ == Address() || reply.term > leaders_reply_.term)) {
    leaders_reply_ = std::move(reply);
    leader_ = from;
  }
}

std::vector<Address> BarrierQuorum::majority() const {
  const std::vector<BootId>& electorate = leaders_reply_.sequencers;
  std::vector<Address> found;
  for (const Vote& vote : votes_) {
    if (vote.term <= leaders_reply_.term && std::ranges::find(electorate, vote.boot) != electorate.end())
      found.push_back(vote.from);
  }
  if (found.size() * 2 <= electorate.size()) found.clear();
  return found;
}

}  // namespace metalog
