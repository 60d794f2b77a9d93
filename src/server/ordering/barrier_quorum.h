// Counts the sequencers' replies to one round of a barrier.
#pragma once

#include "common/wire/feed.h"

namespace metalog {

class BarrierQuorum {
 public:
  // The reply must have been made after the round began.
  void count(Address from, wire::BarrierReply reply);
  // A leader and those of its voters that know no higher term, once they are a majority. Until then empty.
  std::vector<Address> majority() const;

  // These are for after that.
  const wire::BarrierReply& leaders_reply() const { return leaders_reply_; }
  Address leader() const { return leader_; }

 private:
  struct Vote {
    Address from{};
    BootId boot{};
    Term term;
  };

  std::vector<Vote> votes_;
  wire::BarrierReply leaders_reply_;
  Address leader_{};
};

}  // namespace metalog
