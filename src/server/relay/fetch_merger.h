// Lets engines that ask a shard the same thing at the same time share one fetch. That is always safe: an
// answer says how far it holds, and each engine judges it against its own fence.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "common/actor/env.h"
#include "common/wire/shard.h"

namespace metalog::relay {

class FetchMerger {
 public:
  explicit FetchMerger(Env& env) : env_(env) {}

  // True if the fetch has joined one that was passed on in this turn. `question` is what follows its route.
  bool join(const wire::Route& route, Bytes question);
  // Copies the answer to those who joined the fetch. `answer` is what follows its route. They cost the
  // replica nothing, so they don't get its mark of congestion.
  void on_reply(const wire::Route& route, Bytes answer);
  void end_turn();

 private:
  using Key = std::pair<Address, uint64_t>;  // An engine and its token.

  struct Asked {
    wire::Route route;
    size_t offset = 0;  // Of the question, in questions_.
    size_t size_bytes = 0;
  };
  struct Joined {
    Time at;
    std::vector<wire::Route> routes;
  };

  Env& env_;
  boost::unordered_flat_map<uint64_t, Asked> asked_;  // By the question's hash.
  Buffer questions_;
  boost::unordered_flat_map<Key, Joined> joined_;
  Time expire_at_;
};

}  // namespace metalog::relay
