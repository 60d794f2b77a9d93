// Keeps a flooded loop's turns short while several tenants use it. An append takes several turns of several
// loops, so a quiet tenant would otherwise wait many times for all that a flood has sent.
//
// Each tenant gets a bounded part of a turn. The rest of its requests wait here, and are marked as congested
// if they wait for long. A loop that is calm, or has one tenant, defers nothing. Nor is a steady tenant
// deferred: short turns cost capacity, which it needs to make up for a stall.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "common/actor/env.h"
#include "common/wire/shard.h"

namespace metalog::storage {

class Intake {
 public:
  using Request = std::variant<wire::Fetch, wire::ShardAppend>;

  // `turn_requests`: what a tenant may have served in one turn, unless its line is long.
  Intake(Env& env, size_t turn_requests) : env_(env), turn_requests_(turn_requests) {}

  // If so, it has kept a copy for `serve`.
  bool defers(Address from, const auto& request) {
    return is_flooded_ && keeps(request.tenant, from, request);
  }
  // Background work has taken so long. That lengthens turns, so with fixed parts it would starve the lines.
  void make_up_for(Duration background);
  // Call it once in each turn, after the arrivals. True if it needs another turn at once.
  bool serve(const std::function<void(Address, const Request&)>& take);
  uint64_t deferred() const { return deferred_; }

 private:
  struct Waiting {
    Address from{};
    Time since;
    Request request;
    std::string text;  // What the request's one view points to.
  };
  struct Line {
    std::deque<Waiting> waiting;
    size_t served = 0;  // In this turn.
    Time used_at;
  };

  [[gnu::noinline]] bool keeps(TenantId tenant, Address from, const Request& request);

  Env& env_;
  const size_t turn_requests_;
  size_t extra_requests_ = 0;  // For each line, in this turn.
  bool is_flooded_ = false;
  Time flooded_until_ = Time::min();
  std::map<TenantId, Line> lines_;
  uint64_t deferred_ = 0;
};

}  // namespace metalog::storage
