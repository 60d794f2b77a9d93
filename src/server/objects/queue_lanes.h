// A queue's value. A lane opens only so many jobs, and later ones wait behind those. So jobs without a delay
// have a lane of their own, and a lane that fills up with long delays hands the shorter ones to a new lane.
#pragma once

#include "server/objects/lane.h"
#include "server/objects/ledger.h"

namespace metalog::objects {

// It is stored in this form while no lane is split.
struct QueueValue {
  uint8_t format = 1;
  LaneValue prompt;
  LaneValue delayed;
};

std::vector<Lane> unsplit_lanes();

struct QueueLanes {
  // Null if it isn't open.
  OpenJob* find(uint64_t seq);
  void drop(uint64_t seq);
  // It needs no earlier item.
  uint64_t first_needed() const;

  // For a full lane, whose newest job was put with that delay. Afterwards no job waits for room behind one
  // whose delay is over twice its own. False if that holds already.
  bool split(size_t index, uint64_t newest_delay_ms);
  // Undoes the splits that are no longer needed, since each lane reads all the items.
  void merge();

  uint8_t format = 2;
  // By rising delays, with no gap. The first has the jobs without one.
  std::vector<Lane> lanes = unsplit_lanes();
};

std::string stored_form_of(const QueueLanes& value);
template <>
Reply<QueueLanes> value_in<QueueLanes>(const Snapshot& snapshot);

}  // namespace metalog::objects
