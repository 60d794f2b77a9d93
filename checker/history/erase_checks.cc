#include "checker/history/erase_checks.h"

namespace metalog::history {

void EraseChecks::learn(const Operation& op) {
  if (op.verb != Verb::kErase || (op.answer != Answer::kDone && op.answer != Answer::kUnknown)) return;
  by_tag_[*op.tag].push_back({op.start, op.answer == Answer::kDone ? op.end : kNoBound, *op.upto, op.place});
}

std::span<const EraseChecks::Erasure> EraseChecks::of(uint64_t tag) const {
  const auto found = by_tag_.find(tag);
  return found == by_tag_.end() ? std::span<const Erasure>() : found->second;
}

bool EraseChecks::may_be_erased(uint64_t tag, uint64_t seq, uint64_t time) const {
  const KnownRecord* record = log_.find(seq);
  return (record == nullptr || record->tag == tag) &&
         std::ranges::any_of(of(tag), [&](const Erasure& erasure) {
           return erasure.start <= time && (record == nullptr || record->not_before <= erasure.end);
         });
}

void EraseChecks::check_not_erased(const Operation& op, uint64_t tag, uint64_t seq) {
  for (const Erasure& erasure : of(tag)) {
    if (erasure.end >= op.start || seq > erasure.upto) continue;
    return findings_.add(Promise::kErasing, {erasure.place, op.place}, "an answer has record ", seq,
                         ", which was erased before the call began");
  }
}

void EraseChecks::check(const Operation& op) {
  if (op.answer == Answer::kDuplicate || op.answer == Answer::kIdReused)
    check_not_erased(op, *op.tag, op.seq);
  if (op.answer != Answer::kPage) return;
  for (const Sighting& record : op.records) {
    if (!record.erased) {
      if (op.strong()) check_not_erased(op, record.tag, record.seq);
    } else if (!may_be_erased(record.tag, record.seq, op.end)) {
      findings_.add(Promise::kDurable, {log_.place_of(record.seq), op.place}, "record ", record.seq,
                    " is a tombstone, and no one erased it");
    } else if (op.tag == record.tag) {
      findings_.add(Promise::kErasing, {op.place}, "a read of an erased tag gives the tombstone ", record.seq,
                    ", with no error");
    }
  }
}

bool EraseChecks::explains_trimmed(const Operation& op) const {
  if (op.answer != Answer::kTrimmed || !op.tag || of(*op.tag).empty()) return false;
  if (op.verb == Verb::kRead) {
    return op.seq > op.after + 1 && op.seq - 1 <= op.upto.value_or(kNoBound) &&
           may_be_erased(*op.tag, op.seq - 1, op.end);
  }
  const auto erased = [&](uint64_t seq) { return may_be_erased(*op.tag, seq, op.end); };
  const auto had_id = [&](const Sighting& record) {
    return std::ranges::any_of(log_.with_key(record.key), erased);
  };
  // A record that no one saw before its erasure may have had any ID.
  const auto hides_id = [&](uint64_t seq) { return log_.find(seq)->only_tombstone && erased(seq); };
  const auto has_begun = [&](const Erasure& erasure) { return erasure.start <= op.end; };
  return std::ranges::any_of(op.records, had_id) || std::ranges::any_of(log_.with_tag(*op.tag), hides_id) ||
         (log_.holes(0, log_.tail_before(kNoBound).value) > 0 && std::ranges::any_of(of(*op.tag), has_begun));
}

}  // namespace metalog::history
