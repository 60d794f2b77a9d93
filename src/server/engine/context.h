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
  bool founded() const { return state().index() != MetaIndex(); }
  TagHasher hasher() const { return state().hasher(env.cluster); }
  // Names the likeliest reason why a request reached its deadline.
  Refusal timed_out(const std::string& waiting_for) const {
    return {wire::ErrorCode::kUnavailable, feed.connected() ? text("timed out waiting for ", waiting_for)
                                                            : "timed out at the engine: " + feed.outage()};
  }

  Env& env;
  Feed& feed;
  Clients& clients;
  Router& router;
  const RecentSeqRanges& seq_ranges;
};

}  // namespace metalog::engine
