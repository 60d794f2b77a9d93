// The engine role: serves clients' appends and reads. It has no durable state.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/base/release.h"
#include "common/wire/client.h"
#include "common/wire/object_terms.h"
#include "server/routing/gateways.h"

namespace metalog {

struct EngineOptions {
  std::vector<Member> seeds;
  Member self;                       // For status, and to find a relay of its own domain.
  Rack rack{};                       // Its first loop's.
  size_t memory_bytes = 256 * kMiB;  // For this loop: its cache, hints and requests in flight.
  // Whether a message that is sent once may arrive twice. If it can't, as on TCP, a shard's refusal of an
  // append that was sent once proves that it wasn't applied.
  bool network_repeats = true;
  // Requests are dated by when their sockets were last seen empty, so whoever watches those should look
  // again.
  std::function<void()> on_trim = [] {};
  // It is called before any answer that reflects a change of either.
  std::function<void(ClusterVersion, const ObjectTerms&)> on_settings = [](ClusterVersion /*version*/,
                                                                           const ObjectTerms& /*terms*/) {};
};

// Clients are addresses with Role::kClient. The driver has dealt with their Hello and their rights.
std::unique_ptr<Actor> make_engine(Env& env, const EngineOptions& options);

}  // namespace metalog
