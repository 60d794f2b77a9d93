// What a history proves about each tag's hold. Add everything, then `finish`, then ask.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/seq_lists.h"
#include "checker/history/timeline.h"

namespace metalog::history {

class KnownLog;

class HoldHistory {
 public:
  explicit HoldHistory(const KnownLog& log) : log_(log) {}

  // Takes any operation.
  void add(const Operation& op);
  // Any tag may have been held before the history began.
  void allow_past() { has_past_ = true; }
  // A hold that began before this time may keep the give-ups of earlier holds, as in release 0.4.0.
  void allow_old_holds(uint64_t until) { old_holds_until_ = until; }
  // The log must be finished.
  void finish();

  // No trim has taken a record of the tag from this number on, up to `time`. kNoBound if no hold ensures
  // that.
  uint64_t surely_kept_from(uint64_t tag, uint64_t time) const;
  // Whether a hold may have kept this record of the call's tag at some moment of the call.
  bool may_keep(uint64_t seq, const Operation& call) const;
  // The same for any moment at all.
  bool may_ever_keep(uint64_t tag, uint64_t seq) const;
  // Whether a release, with or without a record, may have met a hold that is later than its `upto`.
  bool may_be_overtaken(const Operation& release) const;

 private:
  struct Change {
    HoldKind kind{};
    bool sure = false;
    uint64_t start = 0;
    uint64_t end = kNoBound;  // It took effect by then, if it ever did.
    // Bounds on the number of its record, or for kEnd of the tag's last one. kGiveUp has its point as `low`.
    uint64_t low = 0;
    uint64_t high = kNoBound;
    bool is_signal = false;
    uint64_t upto = kNoBound;  // A release ends no hold that is later than this.
  };
  using Changes = std::vector<Change>;

  void narrow(uint64_t tag, Change& change) const;
  const Changes& of(uint64_t tag) const;
  uint64_t highest_floor(const Change& hold) const;
  uint64_t most_given_up(const Change& hold, const Changes& all, uint64_t time) const;
  bool may_be_old_hold_after(const Change& change, const Change& release) const;
  bool may_cover(const Change& hold, uint64_t seq) const;
  static bool may_release(const Change& release, const Change& hold, uint64_t time);
  uint64_t highest_end(const Change& release, const Changes& all, SeqList records) const;
  bool may_end(const Change& release, const Change& hold, uint64_t time) const;
  bool surely_ends(const Change& release, const Change& hold, const Changes& all, uint64_t seq,
                   const Operation& call) const;

  const KnownLog& log_;
  boost::unordered_flat_map<uint64_t, Changes> by_tag_;
  bool has_past_ = false;
  uint64_t old_holds_until_ = 0;
};

}  // namespace metalog::history
