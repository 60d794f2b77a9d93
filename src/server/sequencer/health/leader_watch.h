// A leader finds all its peers slow whether the cause is theirs or its own. So while the log is busy, the
// sequencers all time one another, and each follower tells the leader if it is slower than the others.
#pragma once

#include "server/sequencer/health/delays.h"
#include "server/sequencer/health/jitter_watch.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

struct Timing {
  static constexpr uint8_t kType = 100;
  wire::Timestamp sent;
  Term slow_in;  // The receiver leads this term, and is slow. Otherwise zero.
};

struct TimingReply {
  static constexpr uint8_t kType = 101;
  wire::Timestamp sent;  // The timing's.
};

class LeaderWatch {
 public:
  LeaderWatch(Env& env, const AwakeClock& clock, raft::Raft& raft) : env_(env), clock_(clock), raft_(raft) {}

  // False if the message isn't one of the two above, or `Jitters`.
  bool receive(Address from, const Message& message);
  void on_cut() { busy_until_ = clock_.now() + Delays::kMemory; }
  // Returns the next deadline, by `clock`.
  Time poll();

 private:
  void judge();
  void pass_the_lead();
  bool is_slow(Address sequencer) const;

  Env& env_;
  const AwakeClock& clock_;
  raft::Raft& raft_;
  // An append makes about three round trips over the leader's link.
  Delays delays_{clock_, env_.tuning.tolerable_queue / 3};
  JitterWatch jitter_watch_{env_, clock_, raft_};
  Time busy_until_{};
  Time time_at_{};

  // As a follower.
  Address leader_{};
  Time leader_since_{};
  bool slow_ = false;
  // The leader took over from a slow one, and has not kept up since. So the cause is the load of leading.
  bool excused_ = false;

  // As the leader: the followers whose last timing called it slow.
  std::vector<Address> critics_;
};

}  // namespace metalog
