// A loop that can't hear the leader keeps asking every sequencer for one. The others tell the leader who
// asks, so that it can tell shards and engines that are down from those that only it can't reach.
#pragma once

#include <map>
#include <vector>

#include "common/actor/env.h"

namespace metalog {

struct Seekers {
  static constexpr uint8_t kType = 99;
  std::vector<Address> loops;
};

inline constexpr Duration kSeekersInterval = 200ms;

class SeekerCount {
 public:
  explicit SeekerCount(Env& env) : env_(env) {}

  void on_subscribe(Address loop) { ++requests_[loop]; }
  // Sends nothing while no one seeks.
  void poll(const std::vector<Address>& sequencers);

  // A loop that can hear nobody seeks under every leader. So each passes the lead on for it only once, until
  // it stops seeking.
  void note_tried(Address loop) { tried_[loop] = env_.now; }
  bool was_tried(Address loop) const { return tried_.contains(loop); }
  // Another sequencer's.
  void on_seekers(const Seekers& seekers);

 private:
  Env& env_;
  std::map<Address, int> requests_;  // In this interval.
  std::map<Address, Time> tried_;    // When each was last known to seek.
  Time send_at_{};
};

}  // namespace metalog
