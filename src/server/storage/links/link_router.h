// Any shard may have links in any other. If their loops wrote to each other, each would have all the others
// as peers, for a trickle of messages. So in a large cluster those messages go through a relay, or a rack's
// engine, and a gateway.
#pragma once

#include "common/wire/timestamp.h"
#include "server/ordering/feed.h"
#include "server/routing/forward.h"

namespace metalog::storage {

// A request says which way it took, and its answer takes the same. A repeat goes directly, so it needs
// nothing but its two ends.
enum class Way : uint8_t { kRiding, kDirect };

class LinkRouter {
 public:
  LinkRouter(Env& env, const Feed& feed) : env_(env), feed_(feed) {}

  // Sends the message to `to`, a replica of `shard`, through a relay. False if it should go directly.
  template <class T>
  [[nodiscard]] bool ride(Address to, ShardId shard, const T& message) {
    if (!may_ride(shard, encoded_size(message))) return false;
    const uint32_t incarnation = feed_.state().incarnations().current_in_short();
    append_message(waiting_, wire::Forward{env_.self, to, shard, incarnation, T::kType, encoded(message)});
    return true;
  }
  // This relay's or engine's requests are answered in this turn, so a frame leaves for it.
  void note_asker(Address relay);
  // Call it after the replicas' turn. The messages take the first frame that leaves for any relay.
  Time poll();
  // A request that rode has been answered.
  void note_answer(wire::Timestamp sent);
  // After this long, the answer to a request that took this way is overdue.
  Duration timeout(Address to, Way way) const;

 private:
  bool may_ride(ShardId shard, size_t size_bytes) const;
  Duration slowest_round_trip() const;

  Env& env_;
  const Feed& feed_;
  Buffer waiting_;
  Address asker_{};
  Time asked_at_ = kNever;
  Duration slowest_{};
  Time slowest_at_{};
};

}  // namespace metalog::storage
