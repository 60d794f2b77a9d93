// A leader's view of the other sequencers: what to send each, and what a majority of voters holds.
#pragma once

#include "sequencer/awake_clock.h"
#include "sequencer/raft/log.h"
#include "sequencer/raft/messages.h"

namespace metalog::raft {

struct Follower {
  Address address{};
  bool member = false;  // Otherwise it is catching up before it joins.
  BootId boot{};
  bool voter = false;
  MetaIndex matched;
  MetaIndex durable;
  Time heard{};
  uint64_t wall_clock_ms = 0;
  Time wall_clock_at{};  // When that came, in real time.

  MetaIndex sent;
  MetaIndex sent_commit;
  Time heartbeat_at{};
  Time snapshot_at{};
};

class Followers {
 public:
  Followers(Env& env, const AwakeClock& clock, const Log& log) : env_(env), clock_(clock), log_(log) {}

  void set_members(const std::vector<Address>& sequencers);
  // Replicates to one more, which counts toward nothing. It replaces the one invited before.
  void invite(Address joiner);
  void on_reply(Address from, const AppendEntriesReply& reply);
  // Returns when to call it again.
  Time send();

  // These three count the leader in.
  MetaIndex durable_on_majority() const;
  bool majority_heard_since(Time since) const;
  // The time that a majority's wall clocks have reached, so a minority of wrong ones misleads no one.
  uint64_t agreed_wall_clock_ms() const;

  const std::vector<Follower>& all() const { return followers_; }
  const Follower* find(Address address) const;
  bool responsive(const Follower& follower) const;

 private:
  size_t majority() const;
  void send_to(Follower& follower);
  void send_snapshot(Follower& follower);

  Env& env_;
  const AwakeClock& clock_;
  const Log& log_;
  std::vector<Follower> followers_;
};

}  // namespace metalog::raft
