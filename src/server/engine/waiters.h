// Blocking reads that have found nothing, until their tag may have gained a record.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "server/engine/slots.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

class Waiters {
 public:
  explicit Waiters(Feed& feed) : feed_(feed) {}

  // Without its shard's hints, every cut would wake a blocking read. This asks for them, for some seconds.
  void expect(ShardId shard);
  // Keeps the hints of the shards that have waiters coming. Call it in each turn.
  void renew(Time now);

  // Woken by the next entry of the shard that may have this fingerprint. Returns its place.
  uint32_t add(ShardId shard, Fingerprint fingerprint, Token token);
  // Returns the token that has taken over the place, or else the one that was removed.
  Token remove(ShardId shard, Fingerprint fingerprint, uint32_t place, Token token);

  // Each moves the tokens that it wakes to `woken`. Those with one fingerprint lie together.
  void on_entry(const Change& change, std::vector<Token>& woken);
  void wake_all(std::vector<Token>& woken);

 private:
  struct Shard {
    Offset seen;
    boost::unordered_flat_map<Fingerprint, std::vector<Token>> tokens;
  };

  static void wake_all(Shard& shard, std::vector<Token>& woken);

  Feed& feed_;
  Time renew_at_;
  std::vector<Shard> shards_;
  std::vector<Fingerprint> fresh_;
};

}  // namespace metalog::engine
