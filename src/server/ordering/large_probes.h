// Finds out whether this storage loop can send large packets. One that can't, as with a wrong MTU, goes on
// reporting, so it looks sound until it is a primary again.
//
// A large message holds up its connection, or breaks it. Once that has happened on the ways to two nodes that
// it still hears, the loop sends them probes that need full packets, until those are answered. It blames only
// itself, or a loop that can't send would accuse all the sound ones.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"

namespace metalog {

class LargeProbes {
 public:
  explicit LargeProbes(Env& env) : env_(env) {}

  // For probes and their answers.
  void note_message(Address from, uint8_t type);
  void lost(Address loop);
  // Call it with each round of small probes to the loops that share a shard with this one. Those that are
  // being dialled again get no large one, which would hold up the small one that ends the doubt.
  void begin_round(const std::set<Address>& fellows, const std::set<Address>& doubted);
  // As of the last round.
  bool fail() const { return fail_; }

 private:
  struct Fellow {
    Time heard_at{};
    bool awaits_small = false;
    bool awaits_large = false;
    unsigned rounds = 0;  // Since a large one was sent, in which it was heard all along and didn't answer.
  };

  bool is_heard(const Fellow& fellow) const;

  Env& env_;
  std::map<Address, Fellow> fellows_;
  bool fail_ = false;
};

}  // namespace metalog
