// How an operator lets one or two sequencers start without a storage node's consent. See consent.h. No leader
// can take the command, so an actor under an engine's address tells each sequencer.
#pragma once

#include <functional>
#include <memory>

#include "common/actor/actor.h"
#include "common/actor/env.h"

namespace metalog::raft {

struct Excuse {
  static constexpr uint8_t kType = 103;
  std::string name;
};

struct ExcuseReply {
  static constexpr uint8_t kType = 104;
  std::string refusal;      // For a person. Empty if the name is a storage node's.
  bool has_leader = false;  // Then it has taken no note of the excuse.
};

struct ExcuseOptions {
  std::vector<Member> sequencers;
  std::string name;
  Duration timeout = 10s;
  // Runs once, on the loop. It is given false if a sequencer leads already.
  std::function<void(Result<bool> was_needed)> on_end;
};

std::unique_ptr<Actor> make_excuser(Env& env, ExcuseOptions options);

}  // namespace metalog::raft
