// The log as a history shows it. Answers carry sequence numbers, so no order has to be searched for: the
// first pass pieces the one possible log together, and the second holds each answer against it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/findings.h"
#include "checker/history/hold_history.h"
#include "checker/history/seq_lists.h"
#include "checker/history/timeline.h"

namespace metalog::history {

struct KnownRecord {
  uint64_t seq = 0;
  uint64_t tag = 0;
  uint64_t key = 0;
  uint64_t content = 0;
  uint64_t time_ms = 0;           // Zero until it is read.
  uint64_t not_before = 0;        // The start of the append that made it, if one said so,
  uint64_t not_after = kNoBound;  // and its end.
  uint64_t kept_at = 0;           // The start of the last call that found it under its home tag.
  LinePosition place;             // An acknowledgement if there is one, or else a read.
  LinePosition read_at;
  uint32_t also = 0;  // A hash of its further tags, which a tombstone keeps.
  bool acknowledged = false;
  bool made = false;            // Acknowledged as no duplicate.
  bool only_tombstone = false;  // Then its key and its content are unknown.
  bool by_dispatcher = false;
  bool batch_goes_on = false;  // The next record is of the same atomic batch.
};

// A hole is a sequence number whose record the history doesn't show. It may carry any tag.
class KnownLog {
 public:
  explicit KnownLog(Findings& findings) : findings_(findings) {}

  // Reports answers that disagree about a sequence number.
  void learn(const Operation& op);
  // Before the history began, the log may have been trimmed up to here, and any tag may have been held.
  void allow_past(uint64_t tail);
  void allow_old_holds(uint64_t until) { holds_.allow_old_holds(until); }
  void finish();

  // Sorted by sequence number.
  std::span<const KnownRecord> records() const { return records_; }
  const KnownRecord* find(uint64_t seq) const;
  LinePosition place_of(uint64_t seq) const;
  // In (after, upto].
  uint64_t holes(uint64_t after, uint64_t upto) const;
  SeqList with_tag(uint64_t tag) const { return by_tag_.of(tag); }
  SeqList with_key(uint64_t key) const { return by_key_.of(key); }

  // The lowest that the tail can have been at `time`.
  Watermark::Mark tail_before(uint64_t time) const { return tail_.before(time); }
  // The highest snapshot of a strong read.
  Watermark::Mark last_strong_snapshot() const { return last_strong_snapshot_; }
  const TrimHistory& trims() const { return trims_; }
  const HoldHistory& holds() const { return holds_; }
  // Whether a trim may have taken this record of the tag by `time`.
  bool may_be_gone(uint64_t tag, uint64_t seq, uint64_t time) const {
    return trims_.may_be_trimmed(seq, time) && seq < holds_.surely_kept_from(tag, time);
  }
  // No record of the tag with a higher number can have been there at `time`.
  uint64_t last_begun_by(SeqList tag, uint64_t time) const;
  // Whether a forgetting that began by `time` may have made the tag new somewhere in [from, below).
  bool may_be_new(uint64_t tag, uint64_t from, uint64_t below, uint64_t time) const;
  // A forgetting, done before `time`, that found `seq` to be the tag's last record.
  std::optional<LinePosition> surely_new(uint64_t tag, uint64_t seq, uint64_t time) const;

 private:
  KnownRecord* sight(const Operation& op, const Sighting& sighting, uint64_t seq);
  void learn_acknowledgement(const Operation& op);
  void learn_page(const Operation& op);
  // How many known records are at or below `seq`.
  size_t rank(uint64_t seq) const;

  Findings& findings_;
  std::vector<KnownRecord> records_;
  boost::unordered_flat_map<uint64_t, size_t> index_of_seq_;  // Until `finish`.
  SeqLists by_tag_;
  SeqLists by_key_;
  Watermark tail_;
  Watermark::Mark last_strong_snapshot_;
  TrimHistory trims_;
  HoldHistory holds_{*this};
  std::vector<uint64_t> also_;
};

}  // namespace metalog::history
