// Passes relays' appends on to their primaries, and the answers back (see engine/doors.h). It judges nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "actor/env.h"
#include "wire/shard.h"

namespace metalog::storage {

class Door {
 public:
  explicit Door(Env& env) : env_(env) {}

  void pass_append(Address from, const wire::ShardAppend& append, const Message& message);
  void pass_reply(const Message& message);
  // Call it after all else that a turn sends to relays. Returns when it needs another.
  Time poll();

  // While it is, fetches come to followers as much as to primaries.
  bool in_use() const { return env_.now < in_use_until_; }
  uint64_t passed() const { return passed_; }

 private:
  // An engine needs a claim only once its cut comes. So while a relay sends steadily, claims wait for the
  // answers to its next frame, and cost no write of their own.
  struct Caller {
    Time last_frame{};
    Time hold_until{};
    Buffer replies;
  };

  Env& env_;
  boost::unordered_flat_map<Address, Address> relay_of_;  // Through which each engine last came.
  std::map<Address, Caller> callers_;
  Time in_use_until_{};
  uint64_t passed_ = 0;
};

}  // namespace metalog::storage
