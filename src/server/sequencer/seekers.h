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

 private:
  Env& env_;
  std::map<Address, int> requests_;  // In this interval.
  Time send_at_{};
};

}  // namespace metalog
