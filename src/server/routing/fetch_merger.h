// Lets those who ask a replica the same thing in one turn share one fetch. That is always safe: an answer
// says how far it holds, and each read judges it against its own barrier.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>
#include <vector>

#include "common/wire/shard.h"

namespace metalog {

class FetchMerger {
 public:
  // True if the fetch has joined one that was sent in this turn. Otherwise the caller must send it.
  [[nodiscard]] bool join(const wire::Fetch& fetch, Time now) {
    if (!fetch.id.empty() || fetch.lists_held || fetch.scan) return false;
    uint16_t& place = places_[(fetch.tag.high + fetch.after.value + fetch.limit) % places_.size()];
    if (place < sent_.size() && sent_[place].tag == fetch.tag && join(sent_[place], fetch, now)) return true;
    place = static_cast<uint16_t>(sent_.size());
    sent_.emplace_back(fetch);
    return false;
  }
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

  struct Joiner {
    wire::Route route;
    wire::Timestamp since;  // When the fetch that it joined was sent. An earlier one's answer is not for it.
  };

  struct Joined {
    Time at;
    std::vector<Joiner> joiners;
  };

  struct Sent {
    explicit Sent(const wire::Fetch& fetch)
        : tag(fetch.tag),
          after(fetch.after),
          upto(fetch.upto),
          min_through(fetch.min_through),
          replica(fetch.route.replica),
          key(fetch.route.engine, fetch.route.token),
          timestamp(fetch.route.sent),
          limit(fetch.limit),
          limit_bytes(fetch.limit_bytes),
          incarnation(fetch.incarnation),
          shard(fetch.shard),
          backward(fetch.backward),
          follows(fetch.follows) {}

    auto question() const {
      return std::tie(tag, after, upto, min_through, replica, limit, limit_bytes, incarnation, shard,
                      backward, follows);
    }

    TagKey tag;
    SeqNum after;
    SeqNum upto;
    SeqNum min_through;
    Address replica;
    Key key;
    wire::Timestamp timestamp;
    uint32_t limit;
    uint32_t limit_bytes;
    uint32_t incarnation;
    ShardId shard;
    bool backward;
    bool follows;
  };

  bool join(const Sent& sent, const wire::Fetch& fetch, Time now);
  std::vector<wire::Route> take_routes(const wire::FetchReply& reply);

  std::vector<Sent> sent_;
  // By a question's hash, the place in `sent_` of the last that had it. A stale one finds no equal there.
  std::array<uint16_t, 1024> places_{};
  boost::unordered_flat_map<Key, Joined> joined_;
  Time expire_at_;
};

}  // namespace metalog
