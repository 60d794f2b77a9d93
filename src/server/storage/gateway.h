// Passes racks' appends on to their primaries, and the answers back (see server/routing/gateways.h), and
// other groups' messages about links. It does the same with fetches that need the disk, since only the
// primary has all the tag pages. It judges nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/actor/env.h"
#include "common/wire/shard.h"
#include "server/routing/forward.h"

namespace metalog::storage {

class Gateway {
 public:
  explicit Gateway(Env& env) : env_(env) {}

  void pass_append(Address from, const wire::ShardAppend& append);
  void pass_reply(const wire::ShardAppendReply& reply);
  void pass_forward(Address from, const wire::Forward& forward);
  void pass_reply(wire::FetchReply reply);

  // Whether the fetch goes to the primary, should this loop lack its answer in memory.
  static bool would_pass(const Env& env, const wire::Fetch& fetch, Address primary) {
    return fetch.may_pass && primary != env.self && primary != Address() && fetch.tag != kWholeShard &&
           !fetch.lists_held;
  }
  static void pass_fetch(Env& env, Address from, wire::Fetch fetch, Bytes id, Address primary);

  // Whether it is a relay, or an engine that takes this loop for its own gateway.
  bool serves_rack_of(Address asker) const;
  uint64_t passed() const { return passed_; }
  uint64_t passed_answers() const { return passed_answers_; }

 private:
  Env& env_;
  boost::unordered_flat_map<Address, Address> relay_of_;  // Through which each engine last came.
  uint64_t passed_ = 0;
  uint64_t passed_answers_ = 0;
};

}  // namespace metalog::storage
