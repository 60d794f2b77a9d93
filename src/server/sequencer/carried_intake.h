// Orders what the loops of a restore carry. A storage loop asks to be registered only once its own is in
// force. A sequencer can't hold back like that, so the leader waits for each before the log comes into use.
#pragma once

#include <set>

#include "common/wire/carried.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

class CarriedIntake {
 public:
  explicit CarriedIntake(raft::Raft& raft) : raft_(raft) {}

  void on_carried(Address from, wire::Carried carried);
  // A sequencer that may still carry something, or null. No storage loop is heard until then.
  const Member* awaited() const;
  // The same for a person. Empty if none is awaited.
  std::string obstacle() const;

 private:
  raft::Raft& raft_;
  std::set<Address> done_;
};

}  // namespace metalog
