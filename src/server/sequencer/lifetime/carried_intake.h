// Orders what the loops of a restore carry. The log comes into use only once every sequencer has nothing
// left, and f+1 storage nodes, since f of those may have found no old folder.
#pragma once

#include <set>

#include "common/wire/carried.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

class CarriedIntake {
 public:
  explicit CarriedIntake(raft::Raft& raft) : raft_(raft) {}

  void on_carried(Address from, wire::Carried carried);
  // Whether that loop's report may be heard. A loop reports only once it has nothing left.
  bool admits_report_of(Address loop);
  // Who is awaited, for a person. Empty if nobody is.
  std::string obstacle() const;

 private:
  raft::Raft& raft_;
  std::set<Address> done_;  // Nodes.
};

}  // namespace metalog
