#include "checker/history/read_checks.h"

namespace metalog::history {
namespace {

// A page's records, lowest first.
uint64_t nth_lowest(const Operation& page, size_t n) {
  return page.records[page.backward ? page.records.size() - 1 - n : n].seq;
}

bool must_hear_of_forgetting(const Operation& read) { return read.after > 0; }

}  // namespace

void ReadChecks::check(const Operation& op) {
  if (op.answer == Answer::kPage) {
    check_snapshot(op);
    const auto [after, upto] = op.covered();
    check_records(op, after, upto);
    if (op.limit > 0) check_cursor(op);
    if (op.limit == 0 && op.tag && !op.key) check_peek(op);
  } else if (op.answer == Answer::kTrimmed) {
    check_trim_point(op);
    check_something_trimmed(op);
  } else if (op.answer == Answer::kBeyondTail) {
    check_beyond_tail(op);
  }
}

SeqList ReadChecks::wanted(const Operation& op) const {
  return op.key ? log_.with_key(*op.key) : log_.with_tag(*op.tag);
}

void ReadChecks::check_fresh(const Operation& op) {
  if (const auto tail = log_.tail_before(op.start); op.seq < tail.value) {
    findings_.add(Promise::kFreshReads, {tail.place, op.place}, "an answer is as of ", op.seq,
                  ", but the log had reached ", tail.value, " before the call began");
  }
}

void ReadChecks::check_snapshot(const Operation& op) {
  if (!op.strong()) {
    if (op.seq != *op.upto)
      findings_.add(Promise::kExactReads, {op.place}, "the snapshot is not the one asked for");
    return;
  }
  check_fresh(op);
  if (op.after > op.seq)
    findings_.add(Promise::kExactReads, {op.place}, "`after` is beyond the tail, with no error");
  if (const KnownRecord* last = log_.find(op.seq); last != nullptr && last->batch_goes_on) {
    findings_.add(Promise::kBatches, {last->place, op.place}, "the snapshot ", op.seq,
                  " holds part of a batch");
  }
}

void ReadChecks::check_records(const Operation& op, uint64_t after, uint64_t upto) {
  if (op.records.size() > op.limit) {
    return findings_.add(Promise::kExactReads, {op.place}, "a page has more records than its limit");
  }
  uint64_t previous = after;
  for (size_t n = 0; n < op.records.size(); ++n) {
    const uint64_t seq = nth_lowest(op, n);
    if (seq <= previous || seq > upto) {
      return findings_.add(Promise::kExactReads, {op.place}, "record ", seq,
                           " is repeated, out of order, or outside the page's range");
    }
    previous = seq;
  }
  if (op.limit > 0 && !op.filtered()) check_nothing_left_out(op, after, upto);
  if (op.records.empty() || !op.strong()) return;
  if (const auto trim = log_.trims().surely_trimmed(op.start);
      nth_lowest(op, 0) < trim.value && !log_.holds().may_keep(nth_lowest(op, 0), op)) {
    findings_.add(Promise::kTrim, {trim.place, op.place}, "record ", nth_lowest(op, 0),
                  " was read after its trim");
  }
}

void ReadChecks::check_nothing_left_out(const Operation& op, uint64_t after, uint64_t upto) {
  size_t unmatched = op.records.size();
  if (!op.tag) {
    uint64_t seq = upto;
    for (; unmatched > 0 && nth_lowest(op, unmatched - 1) == seq; --unmatched) --seq;
    if (seq > after) report_left_out(op, seq);
    return;
  }
  const SeqList expected = wanted(op).between(after, upto);
  auto end = expected.end();
  for (; unmatched > 0 && end != expected.begin() && nth_lowest(op, unmatched - 1) == end[-1]; --unmatched)
    --end;
  const uint64_t left_out = end == expected.begin() ? 0 : end[-1];
  if (unmatched > 0 && nth_lowest(op, unmatched - 1) > left_out) {
    return findings_.add(Promise::kExactReads, {op.place}, "record ", nth_lowest(op, unmatched - 1),
                         " is not one that the read asked for");
  }
  if (left_out == 0) return;
  // An ID that was used again after a trim names its new record.
  if (op.key && wanted(op).first_after(left_out) <= op.seq && log_.may_be_gone(*op.tag, left_out, op.end))
    return;
  const uint64_t first_given = op.records.empty() ? kNoBound : nth_lowest(op, 0);
  if (must_hear_of_forgetting(op) || !log_.may_be_new(*op.tag, left_out, first_given, op.end))
    report_left_out(op, left_out);
}

void ReadChecks::report_left_out(const Operation& op, uint64_t seq) {
  const KnownRecord* record = log_.find(seq);
  const std::initializer_list<LinePosition> places{log_.place_of(seq), op.place};
  if (log_.trims().may_be_trimmed(seq, op.end)) {
    findings_.add(Promise::kTrim, places, "a read left out the trimmed record ", seq, ", with no error");
  } else if (record == nullptr) {
    findings_.add(Promise::kDense, places, "a read of the whole log has no record ", seq);
  } else {
    const Promise promise = !record->acknowledged ? Promise::kOneOrder
                            : op.tag              ? Promise::kFreshReads
                                                  : Promise::kDurable;
    findings_.add(promise, places, "a read as of ", op.seq, " left out record ", seq);
  }
}

void ReadChecks::check_cursor(const Operation& op) {
  if (op.after >= op.seq && !op.more) return;
  const bool advances = op.backward ? op.next < op.seq : op.next > op.after && op.next <= op.seq;
  // Going backward, a cursor is of no use at the end. Going forward, a follower goes on from it.
  const bool passes_records = op.backward || op.records.empty() || op.next >= op.records.back().seq;
  if ((op.more || !op.backward) && !(advances && passes_records)) {
    return findings_.add(Promise::kExactReads, {op.place}, "`next` doesn't lead on from this page");
  }
  if (!op.more || op.backward) return;
  const bool has_more = op.tag ? wanted(op).first_after(op.next) <= op.seq || log_.holes(op.next, op.seq) > 0
                               : op.next < op.seq;
  if (!has_more) findings_.add(Promise::kExactReads, {op.place}, "`more`, though the snapshot has no more");
}

// A page with no room says only whether the tag has a record in the range.
void ReadChecks::check_peek(const Operation& op) {
  const uint64_t last = wanted(op).last_upto(op.seq);
  if (op.more && last <= op.after && log_.holes(op.after, op.seq) == 0)
    findings_.add(Promise::kExactReads, {op.place}, "`more`, though the snapshot has no more");
  if (!op.more && last > op.after &&
      (must_hear_of_forgetting(op) || !log_.may_be_new(*op.tag, last, kNoBound, op.end)))
    report_left_out(op, last);
}

// A floor may lie anywhere between two of the tag's records, so only the next one can show that it is stale.
bool ReadChecks::may_be_floor(const Operation& op, uint64_t trimmed_before) const {
  if (!op.tag || !log_.holds().may_ever_keep(*op.tag, op.seq)) return false;
  const uint64_t next = log_.with_tag(*op.tag).first_after(op.seq - 1);
  return next >= trimmed_before || log_.holds().may_keep(next, op);
}

void ReadChecks::check_trim_point(const Operation& op) {
  if (op.seq <= 1 || !log_.trims().may_be_trimmed(op.seq - 1, op.end)) {
    findings_.add(Promise::kDurable, {op.place}, "records below ", op.seq,
                  " are gone, and no one trimmed them");
  } else if (const auto trim = log_.trims().surely_trimmed(op.start);
             op.strong() && op.seq < trim.value && !may_be_floor(op, trim.value)) {
    findings_.add(Promise::kTrim, {trim.place, op.place}, "trimmed_before is stale");
  } else if (op.tag && op.seq > log_.holds().surely_kept_from(*op.tag, op.end)) {
    findings_.add(Promise::kTrim, {op.place}, "trimmed_before lies past the tag's floor");
  }
}

// Without a marker, the cluster can't tell a forgotten tag from an unused one.
bool ReadChecks::may_be_behind_forgetting(const Operation& op, uint64_t marker) const {
  const uint64_t position = op.backward && op.after == 0 ? op.upto.value_or(0) : op.after;
  return op.tag && position > 0 && position + 1 < op.seq &&
         log_.trims().may_be_forgotten(position + 1, op.end, kNoBound) &&
         (marker == 0 || log_.may_be_new(*op.tag, marker, kNoBound, op.end));
}

// A tag's marker is only its newest trimmed number, so any read that reaches down past that may fail.
void ReadChecks::check_something_trimmed(const Operation& op) {
  if (op.seq == 0) return;
  const uint64_t held_from = op.tag ? log_.holds().surely_kept_from(*op.tag, op.end) : kNoBound;
  const uint64_t last_trimmed = std::min(op.seq, held_from) - 1;
  const uint64_t upto = op.upto.value_or(log_.tail_before(op.start).value);
  const uint64_t kept = op.tag ? wanted(op).between(std::max(op.after, last_trimmed), upto).size()
                               : upto - std::min(upto, last_trimmed);
  if ((op.limit == 0 && !op.tag) ||
      (op.backward && !op.filtered() && kept >= std::max<uint64_t>(op.limit, 1)) || (op.key && kept > 0)) {
    return findings_.add(Promise::kTrim, {op.place}, "`trimmed`, though kept records answer the read");
  }
  const uint64_t marker = op.tag ? log_.with_tag(*op.tag).last_upto(last_trimmed) : last_trimmed;
  if (log_.holes(std::max(marker, op.after), last_trimmed) > 0 || may_be_behind_forgetting(op, marker))
    return;
  if (marker <= op.after) {
    return findings_.add(Promise::kTrim, {op.place}, "`trimmed`, though the read's range lost nothing");
  }
  if (!op.tag || !op.strong()) return;
  if (const auto trim = log_.surely_new(*op.tag, marker, op.start)) {
    findings_.add(Promise::kTrim, {log_.place_of(marker), *trim, op.place}, "`trimmed` for a forgotten tag");
  }
}

void ReadChecks::check_beyond_tail(const Operation& op) {
  check_fresh(op);
  if (std::max(op.after, op.upto.value_or(0)) <= op.seq && op.before <= op.seq + 1) {
    findings_.add(Promise::kExactReads, {op.place}, "`beyond_tail` for a position within the log");
  }
}

}  // namespace metalog::history
