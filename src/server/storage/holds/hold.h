// One tag's hold, and the rules by which its events change it. See docs/protocol/holds.md.
#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace metalog::storage {

// What the held file says of a tag. It reflects all events up to some point, but no release that a trim has
// yet to pass.
struct StoredHold {
  bool operator==(const StoredHold&) const = default;
  // Whether the file keeps anything for the tag.
  bool in_use() const { return copied_from != SeqNum(); }

  SeqNum newest;            // The newest record that asked for a hold.
  SeqNum floor;             // Records from here on are held. Zero if none is.
  SeqNum forgotten_before;  // The tag's records below this were forgotten when the hold began.
  SeqNum marker;            // Its newest record below `copied_from`.
  // A release without a record takes effect at once. Appends dated up to here may be attempts of calls that
  // had found its records, so those stay for their IDs.
  SeqNum commanded;
  SeqNum copied_from;
  SeqNum copied_before;
  uint64_t bytes = 0;  // Of its chunks.
};

struct Hold : StoredHold {
  // Whether it still keeps records, with the log trimmed at this point.
  bool keeps(SeqNum trimmed_before) const { return floor != SeqNum() && released >= trimmed_before; }
  bool is_held() const { return floor != SeqNum() && released == SeqNum::max(); }
  // The tag's own trim point.
  SeqNum kept_from(SeqNum trimmed_before) const {
    return keeps(trimmed_before) ? std::min(floor, trimmed_before) : trimmed_before;
  }

  // Events come by rising number, and a release after a hold of the same number. Those that the stored part
  // reflects change nothing. The points are those of the cut that ordered the record. True if it sets the
  // floor.
  bool hold(SeqNum seq, SeqNum trimmed_before, SeqNum forgotten) {
    if (seq <= newest) return false;
    const bool begins = !keeps(trimmed_before);
    if (begins) {
      floor = trimmed_before;
      forgotten_before = forgotten;
    }
    if (!in_use()) copied_from = floor;
    newest = seq;
    released = SeqNum::max();
    return begins;
  }
  void release(SeqNum seq) {
    if (seq >= newest) released = std::min(released, seq);
  }
  // It comes after all the others.
  void give_up(SeqNum before) {
    if (floor != SeqNum()) floor = std::max(floor, before);
  }

  SeqNum released = SeqNum::max();  // The hold ends with the trim that passes this.
  SeqNum passed_release;            // The newest releasing record that is trimmed.
  SeqNum assumes_through;           // `forgotten_before` is right if the tag's records are known up to here.
};

}  // namespace metalog::storage
