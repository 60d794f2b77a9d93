// The jobs' IDs of a queue's dead letters that consumers have taken. The log can't search for those, so each
// letter is read once, for all the repeated puts of this thread.
#pragma once

#include "server/objects/queue_lanes.h"

namespace metalog::objects {

class TakenLetters final : public Object {
 public:
  struct Found {
    std::shared_ptr<const LaneValue> letters;
    uint64_t taken = 0;  // The number of the job's newest taken letter, or zero.
  };

  // `letters` names the queue of dead letters. It needs the engine's rights.
  TakenLetters(World& world, const std::string& letters)
      : Object(world), cell_(world, kQueueKind, letters), items_(items_of(letters)) {}

  // The answer is that of a strong read.
  Task<Reply<Found>> find(std::string job);
  Task<Done> run() override;

 private:
  using Askers = std::vector<std::pair<std::string, client::Callback<Found>>>;

  Task<Reply<Found>> catch_up();

  Cell cell_;
  const std::string items_;
  Askers askers_;
  std::map<uint64_t, std::string> jobs_;  // By their letters' numbers. Empty for an erased one.
};

}  // namespace metalog::objects
