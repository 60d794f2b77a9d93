#include "checker/history/floor_checks.h"

namespace metalog::history {

void FloorChecks::learn(const Operation& op) {
  if (op.answer == Answer::kDuplicate || op.answer == Answer::kIdReused) note_found(op, op.seq);
  if (op.verb != Verb::kRead || !op.strong()) return;
  if (op.answer == Answer::kTrimmed) learn_trimmed(op);
  if (op.answer == Answer::kPage) learn_page(op);
}

// The error also says where to read on, and so that the next record is kept.
void FloorChecks::learn_trimmed(const Operation& op) {
  note_lost(op, op.seq);
  note_found(op, op.tag ? log_.with_tag(*op.tag).first_after(op.seq - 1) : op.seq);
}

void FloorChecks::learn_page(const Operation& op) {
  const uint64_t lowest =
      op.records.empty() ? kNoBound : std::min(op.records.front().seq, op.records.back().seq);
  if (lowest != kNoBound) note_found(op, lowest);
  if (!op.tag || op.key || op.limit == 0) return;
  // A forgotten tag gives no error, so the page shows the loss only by what it leaves out.
  const auto [after, upto] = op.covered();
  const uint64_t left_out = log_.with_tag(*op.tag).last_upto(std::min(upto, lowest - 1));
  if (left_out > after) note_lost(op, left_out + 1);
}

void FloorChecks::note_lost(const Operation& op, uint64_t before) {
  (op.tag ? floors_[*op.tag] : trimmed_).add({op.end, before, op.place});
}

void FloorChecks::note_found(const Operation& op, uint64_t seq) {
  if (log_.trims().may_be_trimmed(seq, op.start)) found_.push_back({op.tag, seq, op.start, op.place});
}

void FloorChecks::finish() {
  trimmed_.finish();
  for (auto& [tag, floor] : floors_) floor.finish();
  for (const Found& found : found_) {
    const bool may_be_held = found.tag && log_.holds().may_ever_keep(*found.tag, found.seq);
    Watermark::Mark lost = may_be_held ? Watermark::Mark() : trimmed_.before(found.start);
    if (found.tag && lost.value <= found.seq) lost = floors_[*found.tag].before(found.start);
    if (found.seq < lost.value) {
      findings_.add(Promise::kTrim, {lost.place, found.place}, "record ", found.seq,
                    " came back after a read had shown that it was gone");
    }
  }
}

}  // namespace metalog::history
