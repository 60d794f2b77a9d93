// The engine role: serves clients' appends and reads. It has no durable state.
#pragma once

#include <memory>
#include <vector>

#include "actor/actor.h"
#include "actor/env.h"

namespace metalog {

struct EngineOptions {
  std::vector<Member> seeds;
  size_t memory_bytes = 256 * kMiB;  // For this loop: its index, hints and requests in flight.
};

// Clients are addresses with Role::kClient. The driver has dealt with their Hello and their rights.
std::unique_ptr<Actor> make_engine(Env& env, const EngineOptions& options);

}  // namespace metalog
