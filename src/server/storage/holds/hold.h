// One tag's hold, and the rules by which its events change it. See docs/protocol/holds.md.
#pragma once

#include <algorithm>

#include "common/base/check.h"
#include "common/base/types.h"
#include "common/wire/hold_change.h"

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

// A *renewing* hold of a released tag ends the earlier give-ups. Any other keeps them, as all holds of
// release 0.4.0 did. Replicas must agree on that, so the primary sets this bit in the holder.
inline constexpr uint8_t kRenewing = 4;
inline bool is_renewing(wire::Holder holder) { return (static_cast<uint8_t>(holder) & kRenewing) != 0; }
inline wire::Holder with_renewing(wire::Holder holder, bool renews) {
  return static_cast<wire::Holder>((static_cast<uint8_t>(holder) & ~kRenewing) | (renews ? kRenewing : 0));
}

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
  SeqNum marker;            // Its newest record below the floor, or its last at `ended_at`.
  SeqNum ended_at;          // As Hold::ended_at.
  SeqNum copied_from;       // The file has the records from the floor on, and IDs of older ones from here on.
  SeqNum copied_before;
  uint64_t bytes = 0;   // Of its chunks.
  SeqNum began_by;      // The record whose hold began or renewed the floor.
  SeqNum drop_below;    // Unless it is zero, the file's IDs below this go
  SeqNum drop_at;       // once the ID point has reached this.
  uint64_t holder = 0;  // A wire::Holder, which is renewing if the hold `began_by` was.
};

// A stored hold with its later events applied, as of one trim point.
class Hold {
 public:
  Hold() = default;
  explicit Hold(const StoredHold& stored) : stored_(stored), state_(stored.state()) {}
  bool operator==(const Hold&) const = default;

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
  wire::Holder holder() const {
    return keeps_records() ? with_renewing(stored_holder(), false) : wire::Holder::kProgram;
  }
  SeqNum newest() const { return stored_.newest; }
  SeqNum began_by() const { return stored_.began_by; }
  // Since then. Once a pass has gone past a give-up, only a floor above the hold's own record shows it.
  bool has_given_up() const { return has_given_up_ || stored_.floor > stored_.began_by; }
  bool was_renewed_since(SeqNum point) const { return is_renewing(stored_holder()) && point <= began_by(); }
  // The trim point at the newest release that took the tag's records at once, since trims had passed them
  // all. Forgettings spare the tag until the ID point is past that. Zero if there is none, or it had no
  // window.
  SeqNum ended_at() const { return stored_.ended_at; }
  SeqNum marker() const { return stored_.marker; }
  SeqNum forgotten_before() const { return stored_.forgotten_before; }
  // `forgotten_before` is right if the tag's records are known up to here.
  SeqNum assumes_through() const { return assumes_through_; }

  // The held file has dropped the tag's IDs below this, though lookups may still find them.
  SeqNum ids_from() const { return state_ == HoldState::kUnheld ? SeqNum::max() : stored_.copied_from; }
  // Commands have taken records below this that a trim had passed already.
  SeqNum outlived_before() const { return std::max(outlived_before_, stored_.ended_at); }
  // The newest release that a trim has passed, or zero.
  SeqNum trimmed_release() const { return trimmed_release_; }
  // The tag has lost those of its copies that are below this.
  SeqNum lost_below() const { return keeps_records() ? stored_.floor : SeqNum::max(); }

  // What the held file should say, now that IDs may be dropped up to the ID point `ids_before`. `lost_copy`
  // is the newest copy that the tag has lost, or zero. All that it has lost so far may go at the ID point
  // `due_at`. `guards_marker`: without the hold, the tag would count as forgotten too early.
  StoredHold to_store(SeqNum lost_copy, SeqNum due_at, SeqNum ids_before, bool guards_marker) const {
    StoredHold next = stored_;
    const auto drop_if_due = [&] {
      if (next.drop_at > ids_before) return;
      next.copied_from = std::max(next.copied_from, next.drop_below);
      next.drop_below = next.drop_at = {};
    };
    drop_if_due();
    // Later losses wait their turn. If they put the drop off, a tag that keeps losing records would drop
    // none.
    if (next.drop_below == SeqNum() && lost_copy >= next.copied_from) {
      next.drop_below = lost_copy + 1;
      next.drop_at = due_at;
      drop_if_due();
    }
    const bool has_ids = next.drop_below != SeqNum();
    if (keeps_records() && !has_ids) next.copied_from = next.floor;
    const bool stays = keeps_records() || (state_ == HoldState::kEnded && (has_ids || guards_marker));
    return stays ? next : StoredHold{.newest = next.newest};
  }

  // Holds and releases come by rising number, and a release after a hold of the same number. Those that the
  // stored part reflects change nothing. A hold's points are those of the cut that ordered it. True if no
  // earlier one still kept records.
  bool on_hold(SeqNum seq, SeqNum trimmed_before, SeqNum forgotten_before,
               wire::Holder asker = wire::Holder::kProgram) {
    if (seq <= stored_.newest) return false;
    on_trim(trimmed_before);
    const bool begins = !keeps_records();
    const bool covers_anew = begins || (state_ == HoldState::kReleased && is_renewing(asker));
    stored_.holder = static_cast<uint64_t>(with_renewing(std::max(holder(), with_renewing(asker, false)),
                                                         is_renewing(covers_anew ? asker : stored_holder())));
    if (begins) stored_.forgotten_before = forgotten_before;
    if (covers_anew) cover_from(seq, trimmed_before);
    stored_.newest = seq;
    state_ = HoldState::kHeld;
    return begins;
  }
  void on_release(SeqNum seq) {
    if (state_ == HoldState::kEnded) trimmed_release_ = std::max(trimmed_release_, seq);
    if (state_ != HoldState::kHeld || seq < stored_.newest) return;
    state_ = HoldState::kReleased;
    released_ = seq;
  }
  // It comes after the records below `point`, and before the next renewing hold. It can't cut that one, even
  // if the stored part has it.
  void on_give_up(SeqNum point, SeqNum before) {
    if (!keeps_records() || was_renewed_since(point)) return;
    stored_.floor = std::max(stored_.floor, before);
    has_given_up_ = true;
  }
  void on_late_give_up(SeqNum before) { outlived_before_ = std::max(outlived_before_, before); }
  // The rest come after those.
  void on_trim(SeqNum before) {
    if (state_ != HoldState::kReleased || released_ >= before) return;
    state_ = HoldState::kEnded;
    stored_.floor = {};
    trimmed_release_ = released_;
  }
  void on_passed_end(SeqNum trimmed_before, SeqNum last) {
    stored_.ended_at = std::max(stored_.ended_at, trimmed_before);
    stored_.marker = std::max(stored_.marker, last);
  }
  // One that made the tag new while the hold was on its way.
  void on_forgetting(SeqNum at, SeqNum before) {
    stored_.forgotten_before = std::max(stored_.forgotten_before, before);
    assumes_through_ = std::max(assumes_through_, at);
  }

 private:
  wire::Holder stored_holder() const { return static_cast<wire::Holder>(stored_.holder); }
  // An earlier hold may have given up records that no trim has reached, so the file has yet to copy them.
  void cover_from(SeqNum hold, SeqNum trimmed_before) {
    const SeqNum floor = kept_from(trimmed_before);
    stored_.began_by = hold;
    has_given_up_ = false;
    stored_.floor = floor;
    stored_.copied_from = state_ == HoldState::kUnheld ? floor : std::min(stored_.copied_from, floor);
    stored_.copied_before = std::min(stored_.copied_before, trimmed_before);
  }

  StoredHold stored_;
  HoldState state_ = HoldState::kUnheld;
  SeqNum released_;  // While it is kReleased.
  SeqNum trimmed_release_;
  SeqNum outlived_before_;
  SeqNum assumes_through_;
  bool has_given_up_ = false;
};

}  // namespace metalog::storage
