// How an operator lets the sequencers start without a storage node. See consent.h and inquiry.h. No leader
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

// For a cluster whose file has too many sequencers to need a consent. One that asks for a consent then has a
// disk from before the cluster grew, and must not be excused from that.
struct ExcuseWitness {
  static constexpr uint8_t kType = 129;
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
  bool is_for_consent = true;
  Duration timeout = 10s;
  // Runs once, on the loop. It is given false if a sequencer leads already.
  std::function<void(Result<bool> was_needed)> on_end;
};

std::unique_ptr<Actor> make_excuser(Env& env, ExcuseOptions options);

}  // namespace metalog::raft
