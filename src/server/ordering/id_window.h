// A request ID stays taken for a while after its record has gone. This says how far that window has got.
// See docs/protocol/holds.md.
#pragma once

#include "server/ordering/timeline.h"

namespace metalog {

// The shards' ordered lengths when the trim point moved on from `before`.
struct PastTrim {
  SeqNum before;
  std::vector<Offset> lengths;
};

struct IdWindow {
  // Also drops those that no longer matter.
  void add_past_trim(PastTrim past);
  // Each kept forgetting keeps one, so this drops the oldest of those that the ID point has passed.
  void limit_past_trims();
  // The ID point frees what lies below this before it passes `seq`. Zero if it has passed that.
  SeqNum last_step_upto(SeqNum seq) const;
  // Whether this date may be much later than the true one, since `limit_past_trims` has dropped that.
  bool is_vague(SeqNum date) const {
    return !past_trims.empty() && date == past_trims.front().before && !at_forgettings.empty() &&
           at_forgettings.front() <= date;
  }

  // The *ID point*: the trim point of at least one window ago. The IDs of the records that had gone by then
  // may be dropped, and no forgetting reaches further.
  SeqNum ids_before{1};
  SeqNum forget_wanted;  // Tags are to be forgotten up to here, as soon as the ID point allows.
  uint64_t led_ms = 0;   // A clock that runs only while a sequencer leads, as of the newest tick.
  Timeline trim_points;  // By that clock.
  std::vector<SeqNum> at_forgettings;  // The ID point at each of Trims::forgettings.
  // These date the entries that have no record. A date is only ever compared with ID points, so of the trims
  // that no ID point separates, only the last is kept.
  std::vector<PastTrim> past_trims;
};

}  // namespace metalog
