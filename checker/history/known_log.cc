#include "checker/history/known_log.h"

#include <numeric>

namespace metalog::history {
namespace {

// How far an answer shows the log to have got.
uint64_t tail_shown(const Operation& op) {
  if (op.acknowledged()) return op.seq + op.records.size() - 1;
  if (op.answer == Answer::kTrimmed) return std::max<uint64_t>(op.seq, 1) - 1;
  if (op.answer == Answer::kDone) return std::max<uint64_t>(op.before, 1) - 1;
  return op.seq;
}

}  // namespace

void KnownLog::learn(const Operation& op) {
  tail_.add({op.end, tail_shown(op), op.place});
  if (op.acknowledged()) learn_acknowledgement(op);
  if (op.answer == Answer::kPage) learn_page(op);
  if (op.verb == Verb::kTrim && (op.answer == Answer::kDone || op.answer == Answer::kUnknown)) trims_.add(op);
  holds_.add(op);
}

void KnownLog::allow_past(uint64_t tail) {
  trims_.allow_past(tail);
  holds_.allow_past();
}

void KnownLog::learn_acknowledgement(const Operation& op) {
  for (size_t i = 0; i < op.records.size(); ++i) {
    KnownRecord* record = sight(op, op.records[i], op.seq + i);
    if (record == nullptr) continue;
    if (!record->made) record->place = op.place;
    record->acknowledged = true;
    record->kept_at = std::max(record->kept_at, op.start);
    if (op.answer != Answer::kOk) continue;
    if (record->made) {
      findings_.add(Promise::kExactlyOnce, {record->place, op.place},
                    "two appends were told that they made record ", record->seq);
      continue;
    }
    record->made = true;
    record->not_before = op.start;
    record->not_after = op.end;
    record->batch_goes_on = i + 1 < op.records.size();
  }
}

void KnownLog::learn_page(const Operation& op) {
  if (op.strong() && op.seq > last_strong_snapshot_.value) last_strong_snapshot_ = {op.end, op.seq, op.place};
  for (const Sighting& sighting : op.records) {
    KnownRecord* record = sight(op, sighting, sighting.seq);
    if (record == nullptr) continue;
    if (op.strong() && op.tag.value_or(record->tag) == record->tag)
      record->kept_at = std::max(record->kept_at, op.start);
    if (record->read_at == LinePosition{}) {
      record->time_ms = sighting.time_ms;
      record->read_at = op.place;
    } else if (record->time_ms != sighting.time_ms) {
      findings_.add(Promise::kExactReads, {record->read_at, op.place}, "record ", record->seq,
                    " has two times, ", record->time_ms, " and ", sighting.time_ms);
    }
  }
}

KnownRecord* KnownLog::sight(const Operation& op, const Sighting& sighting, uint64_t seq) {
  if (seq == 0) {
    findings_.add(Promise::kDense, {op.place}, "a record has the number 0");
    return nullptr;
  }
  const auto [slot, is_new] = index_of_seq_.try_emplace(seq, records_.size());
  // The content covers the further tags, but a tombstone has none.
  const bool needs_also = is_new || sighting.erased || records_[slot->second].only_tombstone;
  if (needs_also) hash_also(sighting.also, also_);
  const auto also = static_cast<uint32_t>(std::reduce(also_.begin(), also_.end()));
  if (is_new) {
    records_.push_back({.seq = seq,
                        .tag = sighting.tag,
                        .place = op.place,
                        .also = also,
                        .only_tombstone = true,
                        .by_dispatcher = sighting.by_dispatcher});
    by_tag_.add(sighting.tag, seq);
    for (const uint64_t tag : also_) {
      if (tag != sighting.tag) by_tag_.add(tag, seq);
    }
  }
  KnownRecord& record = records_[slot->second];
  const bool same_tags = record.tag == sighting.tag && (!needs_also || record.also == also);
  if (same_tags && sighting.erased) return &record;
  if (same_tags && std::exchange(record.only_tombstone, false)) {
    record.key = sighting.key;
    record.content = sighting.content;
    by_key_.add(sighting.key, seq);
  }
  if (same_tags && record.key == sighting.key && record.content == sighting.content) return &record;
  if (record.key == sighting.key && op.answer == Answer::kDuplicate) {
    findings_.add(Promise::kExactlyOnce, {record.place, op.place},
                  "an append with other content than record ", seq, " was called its duplicate");
  } else {
    findings_.add(record.acknowledged || op.acknowledged() ? Promise::kDurable : Promise::kOneOrder,
                  {record.place, op.place}, "two different records have the number ", seq);
  }
  return nullptr;
}

void KnownLog::finish() {
  index_of_seq_ = decltype(index_of_seq_)();
  std::ranges::sort(records_, {}, &KnownRecord::seq);
  by_tag_.finish();
  by_key_.finish();
  tail_.finish();
  trims_.finish(tail_);
  holds_.finish();
}

size_t KnownLog::rank(uint64_t seq) const {
  if (records_.empty() || seq < records_.front().seq) return 0;
  if (seq >= records_.back().seq) return records_.size();
  // With few holes, the number alone says nearly where its record is.
  const uint64_t most = std::min<uint64_t>(seq - records_.front().seq + 1, records_.size());
  const uint64_t least = records_.size() - std::min<uint64_t>(records_.back().seq - seq, records_.size());
  const auto candidates = records().subspan(least, most - least);
  return least + (std::ranges::upper_bound(candidates, seq, {}, &KnownRecord::seq) - candidates.begin());
}

const KnownRecord* KnownLog::find(uint64_t seq) const {
  const size_t count = rank(seq);
  return count > 0 && records_[count - 1].seq == seq ? &records_[count - 1] : nullptr;
}

LinePosition KnownLog::place_of(uint64_t seq) const {
  const KnownRecord* record = find(seq);
  return record == nullptr ? LinePosition{} : record->place;
}

uint64_t KnownLog::holes(uint64_t after, uint64_t upto) const {
  return upto <= after ? 0 : (upto - after) - (rank(upto) - rank(after));
}

uint64_t KnownLog::last_begun_by(SeqList tag, uint64_t time) const {
  const auto later = std::ranges::find_if(tag, [&](uint64_t seq) { return find(seq)->not_before > time; });
  const uint64_t last = later == tag.begin() ? 0 : *std::prev(later);
  const uint64_t end = later == tag.end() ? tail_before(kNoBound).value : *later;
  return holes(last, end) == 0 ? last : end;
}

bool KnownLog::may_be_new(uint64_t tag, uint64_t from, uint64_t below, uint64_t time) const {
  const SeqList records = with_tag(tag);
  for (uint64_t seq = from; seq < below && may_be_gone(tag, seq, time);) {
    const uint64_t next = records.first_after(seq);
    if (trims_.may_be_forgotten(seq, time, next)) return true;
    seq = next;
  }
  return false;
}

std::optional<LinePosition> KnownLog::surely_new(uint64_t tag, uint64_t seq, uint64_t time) const {
  if (holds_.may_ever_keep(tag, seq)) return std::nullopt;
  const KnownRecord* next = find(with_tag(tag).first_after(seq));
  if (holes(seq, next != nullptr ? next->seq : tail_before(kNoBound).value) > 0) return std::nullopt;
  return trims_.surely_forgotten(seq, next != nullptr ? std::min(time, next->not_before) : time);
}

}  // namespace metalog::history
