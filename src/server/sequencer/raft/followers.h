// A leader's view of the other sequencers: what to send each, and what a majority of voters holds.
#pragma once

#include "common/base/awake_clock.h"
#include "server/sequencer/raft/agreed_clock.h"
#include "server/sequencer/raft/log.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::raft {

struct Follower {
  Address address{};
  bool member = false;  // Otherwise it is catching up before it joins.
  BootId boot{};
  bool voter = false;    // It says so, and the leader's log admits its boot.
  bool elector = false;  // This boot took part in the leader's election by all.
  bool disk_hangs = false;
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
  // `electors` are the boots of all the sequencers, if all of them elected the leader.
  Followers(Env& env, const AwakeClock& clock, const Log& log, AgreedClock& agreed,
            std::vector<entry::Boot> electors)
      : env_(env), clock_(clock), log_(log), agreed_(agreed), electors_(std::move(electors)) {}

  void set_members(const std::vector<Address>& sequencers);
  // Replicates to one more, which counts toward nothing. A change of members ends all invitations.
  void invite(Address joiner);
  // `named`: the end of the leader's log names the sender's boot.
  void on_reply(Address from, const AppendEntriesReply& reply, bool named);
  // Returns when to call it again.
  Time send();

  // These four count the leader in.
  MetaIndex durable_on_majority() const;
  // On the boots that elected it.
  MetaIndex durable_on_all() const;
  // Voters, and electors, who are about to be. Those whose disks hang don't count, unless no majority could
  // do without them.
  size_t count_heard_since(Time since, bool own_disk_hangs) const;
  // The time that a majority's wall clocks have reached, so a minority of wrong ones misleads no one.
  uint64_t agreed_wall_clock_ms() const;

  const std::vector<Follower>& all() const { return followers_; }
  const Follower* find(Address address) const;
  bool responsive(const Follower& follower) const;
  // It votes, answers and syncs.
  bool works(const Follower& follower) const {
    return follower.voter && responsive(follower) && !follower.disk_hangs;
  }

 private:
  size_t majority() const;
  bool has_fresh_clock(const Follower& follower) const;
  uint64_t majoritys_clock_ms(uint64_t own_ms) const;
  void send_to(Follower& follower);
  void send_snapshot(Follower& follower);

  Env& env_;
  const AwakeClock& clock_;
  const Log& log_;
  AgreedClock& agreed_;
  const std::vector<entry::Boot> electors_;
  std::vector<Follower> followers_;
};

}  // namespace metalog::raft
