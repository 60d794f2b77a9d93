#include "checker/history/erase_checks.h"

namespace metalog::history {

void EraseChecks::learn(const Operation& op) {
  if (op.verb == Verb::kErase && (op.answer == Answer::kDone || op.answer == Answer::kUnknown)) {
    Erased& erased = by_tag_[*op.tag];
    erased.at_most.add({op.start, *op.upto, op.place});
    if (op.answer == Answer::kDone) erased.at_least.add({op.end, *op.upto, op.place});
  }
  for (const Sighting& record : op.records) {
    // A tombstone shows that an erasure has taken effect, also one whose caller never heard so.
    if (record.erased) by_tag_[record.tag].at_least.add({op.end, record.seq, op.place});
    if (op.answer != Answer::kUnknown) continue;
    uint64_t& start = first_unknown_.try_emplace(record.key, op.start).first->second;
    start = std::min(start, op.start);
  }
}

void EraseChecks::finish(bool partial, uint64_t past) {
  past_ = past;
  partial_ = partial;
  for (auto& [tag, erased] : by_tag_) {
    erased.at_most.finish();
    erased.at_least.finish();
  }
}

uint64_t EraseChecks::erased_at_most(uint64_t tag, uint64_t time) const {
  const auto found = by_tag_.find(tag);
  return std::max(past_, found == by_tag_.end() ? 0 : found->second.at_most.before(time + 1).value);
}

Watermark::Mark EraseChecks::erased_at_least(uint64_t tag, uint64_t time) const {
  const auto found = by_tag_.find(tag);
  return found == by_tag_.end() ? Watermark::Mark() : found->second.at_least.before(time);
}

bool EraseChecks::may_be_erased(uint64_t tag, uint64_t seq, uint64_t time) const {
  if (seq > erased_at_most(tag, time)) return false;
  const KnownRecord* record = log_.find(seq);
  return record == nullptr || record->tag == tag;
}

void EraseChecks::check_not_erased(const Operation& op, uint64_t tag, uint64_t seq) {
  if (const auto erased = erased_at_least(tag, op.start); seq <= erased.value) {
    findings_.add(Promise::kErasing, {erased.place, op.place}, "an answer has record ", seq,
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
  if (op.answer != Answer::kTrimmed || !op.tag || erased_at_most(*op.tag, op.end) == 0) return false;
  if (op.verb == Verb::kRead) return explains_read(op);
  // Clients date their next appends by the error's point, so it must be the log's.
  return (op.seq < 2 || log_.trims().may_be_trimmed(op.seq - 1, op.end)) &&
         std::ranges::any_of(op.records,
                             [&](const Sighting& record) { return may_repeat_erased(op, record.key); });
}

// The error lies just past an erased record that the page would have had.
bool EraseChecks::explains_read(const Operation& op) const {
  const auto erased = [&](uint64_t seq) { return may_be_erased(*op.tag, seq, op.end); };
  const uint64_t named = op.seq - 1;
  if (op.seq <= op.after + 1 || named > op.upto.value_or(kNoBound) || !erased(named)) return false;
  if (op.key) {
    const KnownRecord* record = log_.find(named);
    return record == nullptr || record->only_tombstone || record->key == *op.key;
  }
  const SeqList tag = log_.with_tag(*op.tag);
  if (op.backward)
    return tag.between(named, op.upto.value_or(log_.tail_before(op.start).value)).size() <
           std::max<uint64_t>(op.limit, 1);
  // A reader that goes on from there must skip nothing that it could have had.
  return std::ranges::all_of(tag.between(op.after, named), [&](uint64_t seq) {
    return erased(seq) || log_.may_be_gone(*op.tag, seq, op.end);
  });
}

bool EraseChecks::may_repeat_erased(const Operation& op, uint64_t key) const {
  const auto erased = [&](uint64_t seq) { return may_be_erased(*op.tag, seq, op.end); };
  if (std::ranges::any_of(log_.with_key(key), erased)) return true;
  // No one has seen the ID on a record, so that would have to come from an append that got no answer.
  const auto unknown = first_unknown_.find(key);
  if (!partial_ && (unknown == first_unknown_.end() || unknown->second > op.end)) return false;
  const uint64_t after = partial_ ? 0 : log_.tail_before(unknown->second).value;
  const uint64_t upto = erased_at_most(*op.tag, op.end);
  return log_.holes(after, upto) > 0 ||
         std::ranges::any_of(log_.with_tag(*op.tag).between(after, upto),
                             [&](uint64_t seq) { return log_.find(seq)->only_tombstone && erased(seq); });
}

}  // namespace metalog::history
