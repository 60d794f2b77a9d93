// What a run has shown: the clients' history, and the problems that were seen from inside.
#pragma once

#include <string>
#include <vector>

#include "checker/history/recorder.h"
#include "sim/world/world.h"

namespace metalog::sim {

class Evidence {
 public:
  explicit Evidence(World& world) : world_(world) {}

  template <class... Parts>
  void problem(const Parts&... parts) {
    problems_.push_back(text(parts...));
    world_.trace("PROBLEM", problems_.back());
  }
  const std::vector<std::string>& problems() const { return problems_; }

  // The history's clock, in nanoseconds. It rises at every call, so it orders events exactly.
  uint64_t tick() { return ticks_ = std::max<uint64_t>(ticks_ + 1, world_.now().time_since_epoch() / 1ns); }

  history::Recorder history;
  bool sequencers_keep_time = true;  // If not, the window of request IDs may have any length.

 private:
  World& world_;
  std::vector<std::string> problems_;
  uint64_t ticks_ = 0;
};

}  // namespace metalog::sim
