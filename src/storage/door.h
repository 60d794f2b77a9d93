// Passes relays' appends on to their primaries, and the answers back (see engine/doors.h). It judges nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "actor/env.h"
#include "wire/shard.h"

namespace metalog::storage {

class Door {
 public:
  explicit Door(Env& env) : env_(env) {}

  void pass_append(Address from, const wire::ShardAppend& append, const Message& message) {
    if (role_of(from) != Role::kRelay || role_of(append.primary) != Role::kStorage) return;
    // Engines come and go. An answer that finds no way back is only a lost message.
    if (relays_.size() == kMaxEngines) relays_.clear();
    relays_[append.route.engine] = from;
    env_.send(append.primary, message);
    ++passed_;
    in_use_until_ = env_.now + kIdleAfter;
  }

  void pass_reply(const Message& message) {
    wire::Route route;
    if (Bytes body = message.body; !take(body, route)) return;
    if (const auto found = relays_.find(route.engine); found != relays_.end())
      env_.send(found->second, message);
  }

  // While it is, fetches come to followers as much as to primaries.
  bool in_use() const { return env_.now < in_use_until_; }
  uint64_t passed() const { return passed_; }

 private:
  static constexpr size_t kMaxEngines = 1 << 16;
  static constexpr Duration kIdleAfter = 10s;

  Env& env_;
  boost::unordered_flat_map<Address, Address> relays_;  // Through which each engine last came.
  Time in_use_until_{};
  uint64_t passed_ = 0;
};

}  // namespace metalog::storage
