#include "checker/history/append_checks.h"

namespace metalog::history {

AppendChecks::AppendChecks(const KnownLog& log, Findings& findings)
    : log_(log), findings_(findings), explained_(log.records().size()) {}

void AppendChecks::check(const Operation& append) {
  if (append.answer == Answer::kOk) report(append.seq, objection(append, append.seq));
  if (append.answer == Answer::kConflict) check_conflict(append);
  if (append.answer == Answer::kIdReused) check_id_reused(append);
  if (append.answer == Answer::kDuplicate || append.answer == Answer::kIdReused) check_was_kept(append);
  if (append.answer == Answer::kTrimmed) check_trimmed(append);
  note_origin(append);
}

void AppendChecks::note_origin(const Operation& op) {
  for (size_t i = 0; i < op.records.size(); ++i) {
    const SeqList same_id = log_.with_key(op.records[i].key);
    if ((op.answer == Answer::kUnknown || op.answer == Answer::kDuplicate) &&
        same_id.first_after(same_id.first_after(0)) != kNoBound) {
      ++possible_makers_[op.records[i].key];
    }
    for (const uint64_t seq : same_id) {
      const KnownRecord* record = log_.find(seq);
      const size_t index = record - log_.records().data();
      if (record->made || explained_[index] || record->content != op.records[i].content) continue;
      const Objection found = seq > i ? objection(op, seq - i) : Objection{Flaw::kTornBatch, op.place};
      explained_[index] = found.flaw == Flaw::kNone;
      if (explained_[index]) {
        objections_.erase(seq);
      } else if (Objection& kept = objections_[seq]; found.flaw > kept.flaw) {
        kept = found;
      }
    }
  }
}

AppendChecks::Objection AppendChecks::objection(const Operation& op, uint64_t first_seq) const {
  const bool may_have_applied = op.answer == Answer::kUnknown || (op.acknowledged() && op.seq == first_seq) ||
                                outlived_by_trim(op, first_seq);
  if (const auto tail = log_.tail_before(op.start); tail.value >= first_seq) {
    return {Flaw::kTooLate, op.place, tail.place};
  }
  if (!may_have_applied && op.acknowledged()) return {Flaw::kSecondRecord, op.place};
  // The rest of a batch can't be waiting beyond the log's end.
  if (const auto tail = log_.last_strong_snapshot();
      tail.value >= first_seq && tail.value < first_seq + op.records.size() - 1) {
    return {Flaw::kTornBatch, op.place, tail.place};
  }
  for (size_t i = 0; i < op.records.size(); ++i) {
    const KnownRecord* record = log_.find(first_seq + i);
    if (record == nullptr || record->only_tombstone || op.answer == Answer::kOk) continue;
    if (record->key != op.records[i].key || record->content != op.records[i].content) {
      return {Flaw::kTornBatch, op.place, record->place};
    }
  }
  if (const auto witness = repeated_record(op, first_seq)) return {Flaw::kRepeat, op.place, *witness};
  if (const auto witness = broken_condition(op, first_seq)) return {Flaw::kCondition, op.place, *witness};
  return {may_have_applied ? Flaw::kNone : Flaw::kRefused, op.place};
}

// A call's record may be trimmed before the call is answered. Another call may then use the ID, and the first
// be told that it is a duplicate of that one's record.
bool AppendChecks::outlived_by_trim(const Operation& op, uint64_t first_seq) const {
  return op.answer == Answer::kDuplicate && first_seq < op.seq &&
         log_.trims().may_be_trimmed(first_seq, op.end, op.seq);
}

// An earlier record with one of the call's IDs, which was there at some time since the call got its date.
std::optional<LinePosition> AppendChecks::repeated_record(const Operation& op, uint64_t first_seq) const {
  if (!op.since || first_seq == 0) return std::nullopt;
  for (const Sighting& record : op.records) {
    const KnownRecord* earlier = log_.find(log_.with_key(record.key).last_upto(first_seq - 1));
    if (earlier != nullptr && (earlier->seq >= *op.since || earlier->kept_at > op.start ||
                               !log_.may_be_gone(*op.tag, earlier->seq, op.start))) {
      return earlier->place;
    }
  }
  return std::nullopt;
}

std::optional<LinePosition> AppendChecks::broken_condition(const Operation& op, uint64_t seq) const {
  if (!op.if_last || seq == 0) return std::nullopt;
  const uint64_t expected = *op.if_last;
  const SeqList tag = log_.with_tag(*op.tag);
  const uint64_t last = tag.last_upto(seq - 1);
  if (expected == last) return std::nullopt;
  if (expected == 0 && log_.trims().may_be_forgotten(last, kNoBound, seq) &&
      log_.may_be_gone(*op.tag, last, op.acknowledged() ? op.end : kNoBound)) {
    return std::nullopt;
  }
  if (expected > last && expected < seq && log_.find(expected) == nullptr) return std::nullopt;
  return log_.place_of(last);
}

void AppendChecks::report(uint64_t seq, const Objection& objection) {
  const std::initializer_list<LinePosition> places{objection.witness, objection.append, log_.place_of(seq)};
  switch (objection.flaw) {
    case Flaw::kNone:
      return;
    case Flaw::kTooLate:
      return findings_.add(Promise::kOneOrder, places, "record ", seq,
                           " appeared at a number that the log had passed before its append began");
    case Flaw::kSecondRecord:
      return findings_.add(Promise::kExactlyOnce, places, "record ", seq,
                           " can only have come from a call that was acknowledged with another record");
    case Flaw::kRepeat:
      return findings_.add(Promise::kExactlyOnce, places, "record ", seq,
                           " repeats one that was still there when its call had got its date");
    case Flaw::kRefused:
      return findings_.add(Promise::kOutcomes, places, "record ", seq,
                           " is in the log, but its append was refused");
    case Flaw::kCondition:
      return findings_.add(Promise::kConditions, places, "record ", seq,
                           " was appended although its if_last was not the tag's last record");
    case Flaw::kTornBatch:
      return findings_.add(Promise::kBatches, places, "record ", seq,
                           " is not in a row with the rest of its batch");
  }
}

void AppendChecks::check_origins() {
  for (size_t index = 0; index < explained_.size(); ++index) {
    const KnownRecord& record = log_.records()[index];
    if (record.made || record.only_tombstone) continue;
    if (explained_[index]) {
      take_maker(record);
      continue;
    }
    if (record.by_dispatcher) continue;
    if (const auto found = objections_.find(record.seq); found != objections_.end()) {
      report(record.seq, found->second);
    } else {
      findings_.add(Promise::kExactReads, {record.place}, "no one appended record ", record.seq,
                    " as it was read");
    }
  }
}

// Whatever its outcome, a call makes one record at most.
void AppendChecks::take_maker(const KnownRecord& record) {
  const auto makers = possible_makers_.find(record.key);
  if (makers == possible_makers_.end() || makers->second-- != 0) return;
  const uint64_t earlier = log_.with_key(record.key).last_upto(record.seq - 1);
  findings_.add(
      Promise::kExactlyOnce, {log_.place_of(earlier), record.place}, "record ", record.seq,
      " has the home tag and request ID of an earlier one, and there is no further call that made it");
}

void AppendChecks::check_was_kept(const Operation& op) {
  if (const auto trim = log_.trims().surely_trimmed(op.start);
      op.seq < trim.value && !log_.holds().may_keep(op.seq, op)) {
    findings_.add(Promise::kTrim, {trim.place, op.place}, "an answer names record ", op.seq,
                  ", which was trimmed before the call began");
  }
}

void AppendChecks::check_trimmed(const Operation& op) {
  const TrimHistory& trims = log_.trims();
  if (op.seq < 2 || !trims.may_be_trimmed(op.seq - 1, op.end)) {
    return findings_.add(Promise::kTrim, {op.place}, "an append met a trim before ", op.seq,
                         ", which no one had asked for");
  }
  const uint64_t same_id = log_.with_key(op.records.front().key).last_upto(log_.tail_before(op.start).value);
  if (same_id != 0 && !log_.may_be_gone(*op.tag, same_id, op.end)) {
    return findings_.add(Promise::kExactlyOnce, {log_.place_of(same_id), op.place},
                         "trimmed, though the request ID belongs to record ", same_id, ", which is kept");
  }
  // After a forgetting, the log can't tell whether the tag had records.
  if (log_.with_tag(*op.tag).last_upto(op.seq - 1) == 0 && log_.holes(0, op.seq - 1) == 0 &&
      !trims.may_be_forgotten(0, op.end, kNoBound)) {
    findings_.add(Promise::kTrim, {op.place}, "an append is told trimmed, though its tag has lost nothing");
  }
}

void AppendChecks::check_conflict(const Operation& op) {
  if (op.upto && !op.if_last) return;  // A hold has overtaken its release.
  if (op.if_last.value_or(op.seq) == op.seq) {
    return findings_.add(Promise::kConditions, {op.place}, "a conflict, though the condition holds");
  }
  check_conflict_last(op);
  const uint64_t snapshot = std::max(op.seq, log_.tail_before(op.start).value);
  const uint64_t same_id = log_.with_key(op.records.front().key).last_upto(snapshot);
  if (same_id != 0 && !log_.may_be_gone(*op.tag, same_id, op.end)) {
    findings_.add(Promise::kExactlyOnce, {log_.place_of(same_id), op.place},
                  "a conflict, though the request ID belongs to record ", same_id);
  }
}

void AppendChecks::check_conflict_last(const Operation& op) {
  const SeqList tag = log_.with_tag(*op.tag);
  const auto tail = log_.tail_before(op.start);
  const uint64_t last = tag.last_upto(tail.value);
  if (op.seq < last && (op.seq != 0 || !log_.may_be_new(*op.tag, last, kNoBound, op.end))) {
    findings_.add(Promise::kConditions, {log_.place_of(last), tail.place, op.place}, "a conflict gives ",
                  op.seq, " as the last record, but the tag had reached ", last);
  } else if (log_.find(op.seq) != nullptr && !tag.contains(op.seq)) {
    findings_.add(Promise::kConditions, {log_.place_of(op.seq), op.place}, "a conflict gives ", op.seq,
                  " as the last record, which doesn't carry the tag");
  } else if (const auto trim = op.seq == 0 ? std::nullopt : log_.surely_new(*op.tag, op.seq, op.start)) {
    findings_.add(Promise::kTrim, {*trim, op.place}, "a conflict with record ", op.seq,
                  " of a forgotten tag");
  }
}

void AppendChecks::check_id_reused(const Operation& op) {
  const KnownRecord* record = log_.find(op.seq);
  if (record == nullptr || record->only_tombstone) return;
  const auto same_id = std::ranges::find(op.records, record->key, &Sighting::key);
  if (same_id == op.records.end()) {
    findings_.add(Promise::kExactlyOnce, {record->place, op.place}, "id_reused names record ", op.seq,
                  ", which has another ID");
  } else if (op.records.size() == 1 && same_id->content == record->content) {
    findings_.add(Promise::kExactlyOnce, {record->place, op.place}, "id_reused, though record ", op.seq,
                  " has the same content");
  } else if (const auto place = static_cast<uint64_t>(same_id - op.records.begin());
             repeats(op, op.seq - place)) {
    findings_.add(Promise::kExactlyOnce, {record->place, op.place}, "id_reused, though record ", op.seq,
                  " is of a batch with the same content");
  }
}

// Whether the log has exactly the call's records from this number on, as one acknowledged batch.
bool AppendChecks::repeats(const Operation& op, uint64_t first_seq) const {
  for (size_t i = 0; i < op.records.size(); ++i) {
    const KnownRecord* record = log_.find(first_seq + i);
    if (record == nullptr || record->key != op.records[i].key || record->content != op.records[i].content ||
        (i + 1 < op.records.size() && !record->batch_goes_on)) {
      return false;
    }
  }
  return true;
}

}  // namespace metalog::history
