// What every kind of request works with.
#pragma once

#include "common/actor/env.h"
#include "server/engine/clients.h"
#include "server/engine/recent_seq_ranges.h"
#include "server/engine/router.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

struct Context {
  const State& state() const { return feed.state(); }
  // Until then, every request waits for a barrier.
  bool may_serve() const { return state().may_serve(); }
  TagHasher hasher() const { return state().hasher(env.cluster); }
  // Names the likeliest reason why a request reached its deadline.
  Refusal timed_out(const std::string& waiting_for) const {
    const std::string problem = feed.connected() && may_serve() ? "" : feed.problem();
    return {wire::ErrorCode::kUnavailable, problem.empty() ? text("timed out waiting for ", waiting_for)
                                                           : "timed out at the engine: " + problem};
  }

  Env& env;
  Feed& feed;
  Clients& clients;
  Router& router;
  const RecentSeqRanges& seq_ranges;
};

}  // namespace metalog::engine
