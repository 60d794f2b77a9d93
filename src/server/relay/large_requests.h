// Keeps a slow link from filling with copies of one large append or answer. An engine sees only its own
// connection, so it repeats a request while the first copy is still crossing the link behind the relay.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>

#include "common/actor/env.h"
#include "common/wire/shard.h"

namespace metalog::relay {

class LargeRequests {
 public:
  explicit LargeRequests(const Env& env) : env_(env) {}

  // False if an earlier copy, or its answer, may still be on the link to `next`. Otherwise the caller must
  // pass it on.
  [[nodiscard]] bool admit(Address next, const wire::ShardAppend& append) {
    return append.records.size() <= kLargeBytes || admit(next, append.route);
  }
  [[nodiscard]] bool admit(Address next, const wire::Fetch& fetch) {
    return fetch.limit_bytes <= kLargeBytes || admit(next, fetch.route);
  }
  void on_reply(const wire::ShardAppendReply& reply) { forget(reply.route); }
  void on_reply(const wire::FetchReply& reply) {
    if (reply.status != wire::FetchStatus::kQueued) forget(reply.route);
  }
  void poll();

 private:
  // An ordinary fetch asks for no more than this.
  static constexpr size_t kLargeBytes = 128 * kKiB;

  using Key = std::tuple<Address, uint64_t, Address>;  // An engine, its token and a replica.
  struct Copy {
    Address next{};
    Time passed_at;
  };

  static Key key_of(const wire::Route& route) { return {route.engine, route.token, route.replica}; }
  bool admit(Address next, const wire::Route& route);
  void forget(const wire::Route& route) {
    if (!unanswered_.empty()) unanswered_.erase(key_of(route));
  }

  const Env& env_;
  boost::unordered_flat_map<Key, Copy> unanswered_;
  Time expire_at_;
};

}  // namespace metalog::relay
