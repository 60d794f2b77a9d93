// What a sequencer tells whichever of them leads, for `status`: its release, the mistakes in its file, and
// the other sequencers that it doesn't hear. Followers have nothing else to say to each other until the
// leader is gone, and then it is too late to find a cut link.
#pragma once

#include <map>

#include "common/wire/connectivity.h"
#include "server/sequencer/raft/raft.h"
#include "server/sequencer/sequencer.h"

namespace metalog {

// Its entry in the metalog with the address from its file, if that is another.
std::optional<Member> moved_self(const Env& env, const SequencerOptions& options, const State& state);

class SequencerPresence {
 public:
  SequencerPresence(Env& env, const AwakeClock& clock, const raft::Raft& raft,
                    const SequencerOptions& options)
      : env_(env), clock_(clock), raft_(raft), options_(options) {}

  // Call it for every message.
  void hear(Address from);
  // Heartbeats and campaigns bring enough turns for this. Returns what it has just told the others, or null.
  const wire::Presence* poll();

 private:
  void greet_members(const State& state);
  void tell(const Member& self);

  Env& env_;
  const AwakeClock& clock_;
  const raft::Raft& raft_;
  const SequencerOptions& options_;
  std::map<Address, Time> heard_at_;  // The other sequencers.
  wire::Presence told_{.loop = env_.self, .boot = env_.boot, .release = env_.release};
  Time poll_at_{};
};

}  // namespace metalog
