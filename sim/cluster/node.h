// One simulated process on its own machine: a host for each of its loops.
#pragma once

#include <vector>

#include "sim/world/host.h"

namespace metalog::sim {

// It has the same formats, and so tests only how a cluster gets from one version to the next.
inline SoftwareRelease next_release() { return {"next", this_release().newest + 1}; }
// A cluster of it keeps to the formats of the last release. It has no panel of witnesses.
inline SoftwareRelease second_release() { return {"0.5.0", kSecondClusterVersion}; }

struct Node {
  // Most nodes have one loop.
  Host& host() const { return *loops.front(); }
  SimDisk& disk() const { return host().disk(); }
  Role role() const { return member.role; }

  void boot() const { each(&Host::boot); }
  void crash() const { each(&Host::crash); }
  void power_loss() const { each(&Host::power_loss); }
  void pause() const { each(&Host::pause); }
  void resume() const { each(&Host::resume); }
  void restart() const {
    crash();
    boot();
  }
  // It runs from the next boot on.
  void install(const SoftwareRelease& release) const {
    each([&](Host* loop) { loop->options.release = release; });
  }
  // It is left down.
  void wipe() const {
    crash();
    each([](Host* loop) { loop->disk().wipe(); });
  }

  template <class Action>
  void each(Action action) const {
    for (Host* loop : loops) std::invoke(action, loop);
  }

  Member member;
  std::vector<Host*> loops;
};

}  // namespace metalog::sim
