// One tag's hold, and the rules by which its events change it. See docs/protocol/holds.md.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/check.h"
#include "common/base/types.h"

namespace metalog::storage {

//            hold          release              a trim passes        a pass drops
//  kUnheld ───────▶ kHeld ─────────▶ kReleased ───────────────▶ kEnded ──────────▶ kUnheld
//                     ▲      hold        │       the release      │     the IDs
//                     └──────────────────┴────────────────────────┘
enum class HoldState : uint8_t {
  kUnheld,
  kHeld,      // No trim takes the records from the floor on.
  kReleased,  // They stay until a trim passes the release.
  kEnded,     // They are trimmed, and the held file may still have their IDs.
};

// What the held file says of a tag. It reflects all events up to some point, but no release that a trim has
// yet to pass. So it is never kReleased.
struct StoredHold {
  bool operator==(const StoredHold&) const = default;
  HoldState state() const {
    if (floor != SeqNum()) return HoldState::kHeld;
    return copied_from != SeqNum() ? HoldState::kEnded : HoldState::kUnheld;
  }

  SeqNum newest;            // The newest record that asked for a hold.
  SeqNum floor;             // Zero unless it is held or released.
  SeqNum forgotten_before;  // The tag's records below this were forgotten when the hold began.
  SeqNum marker;            // Its newest record below `copied_from`.
  SeqNum commanded;         // The latest date of its commands' Takings, for a replica that lacks those.
  SeqNum copied_from;       // The file has the records from the floor on, and their IDs from here on.
  SeqNum copied_before;
  uint64_t bytes = 0;  // Of its chunks.
  SeqNum began_by;     // The record that set the floor.
};

// A release has taken effect: at once, or by a trim of its record. Appends dated up to `date` may be attempts
// of calls that had found the tag's records, so those stay for their IDs.
struct Taking {
  SeqNum date;
  SeqNum from;  // It took none below this.
};

// A stored hold with its later events applied, as of one trim point.
class Hold {
 public:
  Hold() = default;
  explicit Hold(const StoredHold& stored) : stored_(stored), state_(stored.state()) {}

  HoldState state() const { return state_; }
  bool keeps_records() const { return state_ == HoldState::kHeld || state_ == HoldState::kReleased; }
  SeqNum floor() const {
    CHECK(keeps_records());
    return stored_.floor;
  }
  // The tag's own trim point, given the log's.
  SeqNum kept_from(SeqNum trimmed_before) const {
    return keeps_records() ? std::min(stored_.floor, trimmed_before) : trimmed_before;
  }
  SeqNum newest() const { return stored_.newest; }
  SeqNum began_by() const { return stored_.began_by; }
  SeqNum commanded() const { return stored_.commanded; }
  SeqNum marker() const { return stored_.marker; }
  SeqNum forgotten_before() const { return stored_.forgotten_before; }
  // `forgotten_before` is right if the tag's records are known up to here.
  SeqNum assumes_through() const { return assumes_through_; }

  // Whether a call with this date may have found this record, which the tag has lost to a release since.
  bool release_took(SeqNum record, SeqNum since) const {
    return state_ != HoldState::kUnheld && record >= taken_from(since);
  }

  // What the held file should say, once appends that are dated below this point need no IDs.
  StoredHold to_store(SeqNum ids_lost_before) const {
    StoredHold next = stored_;
    const SeqNum taken = taken_from(ids_lost_before);
    next.copied_from = keeps_records() ? std::min(taken, next.floor) : taken;
    if (next.copied_from == SeqNum::max() || state_ == HoldState::kUnheld) next.copied_from = {};
    return next.state() == HoldState::kUnheld ? StoredHold{.newest = next.newest} : next;
  }

  // Holds and releases come by rising number, and a release after a hold of the same number. Those that the
  // stored part reflects change nothing. A hold's points are those of the cut that ordered it. True if it
  // sets the floor.
  bool on_hold(SeqNum seq, SeqNum trimmed_before, SeqNum forgotten_before) {
    if (seq <= stored_.newest) return false;
    on_trim(trimmed_before);
    const bool begins = !keeps_records();
    if (begins) {
      stored_.began_by = seq;
      stored_.floor = trimmed_before;
      stored_.forgotten_before = forgotten_before;
    }
    if (state_ == HoldState::kUnheld) stored_.copied_from = stored_.floor;
    stored_.newest = seq;
    state_ = HoldState::kHeld;
    return begins;
  }
  void on_release(SeqNum seq) {
    if (state_ == HoldState::kEnded && seq >= stored_.newest) ended_by_ = std::min(ended_by_, seq);
    if (state_ != HoldState::kHeld || seq < stored_.newest) return;
    state_ = HoldState::kReleased;
    released_ = seq;
  }
  // Right after `on_release`, if a trim has passed its record. If the stored part reflects the release, that
  // no longer has the floor of its hold. It is known to have taken none below `from`.
  void on_trimmed_release(SeqNum seq, SeqNum from) {
    if (state_ == HoldState::kEnded && seq > ended_by_) return;
    if (state_ == HoldState::kEnded || state_ == HoldState::kHeld) takings_.push_back({seq, from});
    if (state_ == HoldState::kReleased && released_ == seq)
      takings_.push_back({seq, std::max(stored_.floor, from)});
  }
  // The rest come after those.
  void on_trim(SeqNum before) {
    if (state_ != HoldState::kReleased || released_ >= before) return;
    state_ = HoldState::kEnded;
    stored_.floor = {};
  }
  void on_give_up(SeqNum before) {
    if (keeps_records()) stored_.floor = std::max(stored_.floor, before);
  }
  void on_taking(const Taking& taking) {
    takings_.push_back(taking);
    stored_.commanded = std::max(stored_.commanded, taking.date);
  }
  // One that made the tag new while the hold was on its way.
  void on_forgetting(SeqNum at, SeqNum before) {
    stored_.forgotten_before = std::max(stored_.forgotten_before, before);
    assumes_through_ = std::max(assumes_through_, at);
  }

 private:
  // The first record that a release may have taken from a call with this date, or SeqNum::max().
  SeqNum taken_from(SeqNum since) const {
    SeqNum from = SeqNum::max();
    for (const Taking& taking : takings_) {
      if (since <= taking.date) from = std::min(from, taking.from);
    }
    return std::max(from, stored_.copied_from);
  }

  StoredHold stored_;
  HoldState state_ = HoldState::kUnheld;
  std::vector<Taking> takings_;
  SeqNum released_;                  // While it is kReleased.
  SeqNum ended_by_ = SeqNum::max();  // If it is stored as kEnded: releases past this one have ended nothing.
  SeqNum assumes_through_;
};

}  // namespace metalog::storage
