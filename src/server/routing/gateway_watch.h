// Turns a relay, or a rack's engine, away from gateways that have no room, so that the slowest machine
// doesn't set the cluster's rate. Any member of a group can be its gateway, and that work is about half of a
// storage loop's.
//
// A gateway has no room if it refuses many fetches or marks them as congested, or is much further away than
// the others. Each relay decides by itself and by chance, so only as many leave as it takes. They come back
// one by one.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "common/actor/env.h"
#include "common/wire/shard.h"
#include "server/routing/gateways.h"

namespace metalog {

inline bool shows_no_room(const wire::FetchReply& reply) {
  return (reply.route.congested && !reply.from_disk) || reply.status == wire::FetchStatus::kUnavailable;
}

class GatewayWatch {
 public:
  explicit GatewayWatch(Env& env) : env_(env) {}

  // So many fetches were answered, and so many of those refused or marked.
  void note_answers(Address loop, size_t answers, size_t congested);
  // Tells the engine whom to avoid, if it may not know. Call it for each of its bundles.
  void inform(Address engine);
  // True if `avoided` may have changed.
  bool poll(const State& state);
  std::vector<Address> avoided() const;

 private:
  struct Answers {
    size_t count = 0;
    size_t congested = 0;
  };

  // Each with how many times the usual round trip it takes.
  std::map<Address, double> find_full() const;
  void leave(Address loop, const State& state);

  Env& env_;
  std::map<Address, Answers> answers_;   // In this period.
  std::map<Address, double> were_full_;  // In the last.
  std::map<Address, Time> avoided_until_;
  boost::unordered_flat_set<Address> informed_;
  Time inform_again_at_;  // A message may have been lost.
  Time period_ends_;
};

}  // namespace metalog
