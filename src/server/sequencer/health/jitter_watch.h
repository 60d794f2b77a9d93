// Every append passes the leader's machine four times and every read twice, so a machine that its host keeps
// waiting for a few milliseconds slows the whole cluster. That is far too little for `LeaderWatch`. So in a
// large cluster the lead goes to a sequencer that is clearly steadier (journal/where-the-time-goes.md).
//
// A round trip's jitter is its mean less its shortest, which leaves distance out. It is the sum of both ends'
// parts. So a third sequencer's jitters to the leader and to a follower differ as those two's parts do.
#pragma once

#include <map>

#include "server/sequencer/raft/raft.h"

namespace metalog {

struct Jitter {
  Address sequencer{};
  uint32_t jitter_us = 0;
};

// From a follower to the leader, after each period.
struct Jitters {
  static constexpr uint8_t kType = 102;
  std::vector<Jitter> peers;
};

class JitterWatch {
 public:
  JitterWatch(Env& env, const AwakeClock& clock, raft::Raft& raft) : env_(env), clock_(clock), raft_(raft) {}

  void note(Address peer, Duration round_trip);
  void on_jitters(Address from, const Jitters& jitters);
  void poll();

 private:
  struct Samples {
    int64_t count = 0;
    Duration sum{};
    Duration shortest = Duration::max();
  };
  struct View {
    Time told_at;
    std::map<Address, Duration> jitters;
  };

  std::map<Address, Duration> take_jitters();
  bool is_steadier(Address follower, Duration own_jitter) const;
  void judge(const std::map<Address, Duration>& own);

  Env& env_;
  const AwakeClock& clock_;
  raft::Raft& raft_;
  std::map<Address, Samples> samples_;
  Time period_ends_{};

  // As the leader.
  std::map<Address, View> views_;
  std::map<Address, int> steadier_periods_;  // In a row.
  Time passed_at_{};
  Duration rest_{};  // After that, it keeps the lead for so long.
};

}  // namespace metalog
