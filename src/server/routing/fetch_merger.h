// Lets those who ask a replica the same thing in one turn share one fetch. That is always safe: an answer
// says how far it holds, and each read judges it against its own fence.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/wire/shard.h"

namespace metalog {

class FetchMerger {
 public:
  // True if the fetch has joined one that was sent in this turn. Otherwise the caller must send it.
  [[nodiscard]] bool join(const wire::Fetch& fetch, Time now);
  // Calls `deliver` with a copy of the answer for each fetch that has joined its own.
  template <class Deliver>
  void on_reply(const wire::FetchReply& reply, Deliver deliver) {
    if (!joined_.contains({reply.route.engine, reply.route.token})) return;
    wire::FetchReply copy = reply;
    for (const wire::Route& route : take_routes(reply)) {
      copy.route = route;  // They cost the replica nothing, so they don't get its mark of congestion.
      deliver(copy);
    }
  }
  void end_turn(Time now);

 private:
  using Key = std::pair<Address, uint64_t>;  // An engine and its token.

  struct Joined {
    Time at;
    std::vector<wire::Route> routes;
  };

  std::vector<wire::Route> take_routes(const wire::FetchReply& reply);

  std::vector<wire::Fetch> sent_;
  // By a question's hash, the place in `sent_` of the last that had it. A stale one finds no equal there.
  std::array<uint32_t, 1024> places_{};
  boost::unordered_flat_map<Key, Joined> joined_;
  Time expire_at_;
};

}  // namespace metalog
