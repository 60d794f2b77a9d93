// Requests for the status. It grows with the cluster, and so may the number of those who ask at once.
//
// They are served in rounds. One status is computed for all who were waiting, so none gets one from before
// its request. Computing and sending are paced by its size, and so leave the leader time for its cuts.
#pragma once

#include <functional>
#include <map>

#include "common/actor/env.h"
#include "common/wire/erasure.h"

namespace metalog {

class StatusQueue {
 public:
  // Gives the encoded status, as in wire::StatusCommand.
  using Compute = std::function<std::string(uint8_t version)>;

  StatusQueue(Env& env, Compute compute) : env_(env), compute_(std::move(compute)) {}

  // A repeat takes no further place. If too many wait, the request is dropped, and its engine repeats it.
  void add(const wire::Commander& asker, uint8_t version);
  void poll();

 private:
  using Askers = std::map<wire::Commander, uint8_t>;  // With the versions that they want.

  Env& env_;
  const Compute compute_;
  Askers waiting_;
  Askers round_;
  std::map<uint8_t, std::string> results_;  // Of this round, by version.
  Time busy_until_{};
};

}  // namespace metalog
