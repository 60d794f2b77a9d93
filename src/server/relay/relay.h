// The relay role: gathers the traffic of many engines and storage loops. It has no durable state.
#pragma once

#include <memory>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/env.h"

namespace metalog {

struct RelayOptions {
  std::vector<Member> seeds;
};

std::unique_ptr<Actor> make_relay(Env& env, const RelayOptions& options);

}  // namespace metalog
