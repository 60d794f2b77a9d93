#include "checker/history/scan_checks.h"

#include "common/base/text.h"

namespace metalog::history {

void ScanChecks::learn_scan(const Operation& op) {
  if (op.answer != Answer::kPage) return;
  if (!op.prefix.empty()) with_prefix_[op.prefix];
  if (op.shares == 1) return;
  for (const Sighting& record : op.records) {
    Sightings& sightings = sightings_[{op.shares, record.tag}];
    if (!sightings.owner) sightings = {op.share, op.place};
    if (sightings.owner != op.share) {
      return findings_.add(Promise::kExactReads, {sightings.place, op.place},
                           "two shares have the tag of record ", record.seq);
    }
  }
}

void ScanChecks::learn_tags(const Operation& op) {
  if (op.answer != Answer::kPage && !op.acknowledged()) return;
  for (size_t i = 0; i < op.records.size(); ++i) {
    const Sighting& record = op.records[i];
    const std::string tags = text(",", record.tag_name, ",", record.also);
    for (auto& [prefix, seqs] : with_prefix_) {
      if (tags.find(text(",", prefix)) != std::string::npos)
        seqs.insert(op.acknowledged() ? op.seq + i : record.seq);
    }
  }
}

bool ScanChecks::has_prefix(const Operation& op, uint64_t seq) const {
  return op.prefix.empty() || with_prefix_.at(op.prefix).contains(seq);
}

void ScanChecks::check(const Operation& op) {
  if (op.answer != Answer::kPage || op.limit == 0) return;
  for (const Sighting& record : op.records) check_batch(op, record);
  if (!op.filtered()) return;
  std::set<uint64_t> given;
  for (const Sighting& record : op.records) {
    given.insert(record.seq);
    if (!has_prefix(op, record.seq)) {
      return findings_.add(Promise::kExactReads, {op.place}, "record ", record.seq,
                           " has no tag with the prefix");
    }
  }
  const auto [after, upto] = op.covered();
  if (const auto trim = log_.trims().surely_trimmed(op.start);
      op.strong() && after < upto && after + 1 < trim.value) {
    findings_.add(Promise::kTrim, {trim.place, op.place},
                  "a scan passed over trimmed records, with no error");
  }
  const std::span<const KnownRecord> known = log_.records();
  for (auto record = std::ranges::upper_bound(known, after, {}, &KnownRecord::seq);
       record != known.end() && record->seq <= upto; ++record) {
    if (!given.contains(record->seq) && has_prefix(op, record->seq)) check_left_out(op, *record);
  }
}

void ScanChecks::check_left_out(const Operation& op, const KnownRecord& record) {
  Sightings& sightings = sightings_[{op.shares, record.tag}];
  sightings.left_out_by.insert(op.share);
  if (sightings.owner == op.share || sightings.left_out_by.size() == op.shares) {
    findings_.add(Promise::kExactReads, {record.place, op.place}, "a scan left out record ", record.seq,
                  ", which no other share has");
  }
}

// Only the append that made a record knows its batch.
void ScanChecks::check_batch(const Operation& op, const Sighting& sighting) {
  if (!op.batches && !sighting.batch_continues) return;
  const KnownRecord* record = log_.find(sighting.seq);
  if (op.batches && (record == nullptr || !record->made)) return;
  bool continues = false;
  for (uint64_t at = sighting.seq; op.batches && !continues;) {
    const uint64_t next = op.backward ? at - 1 : at + 1;
    const KnownRecord* lower = log_.find(std::min(at, next));
    if (lower == nullptr || !lower->batch_goes_on) break;
    continues = has_prefix(op, at = next);
  }
  if (continues != sighting.batch_continues) {
    findings_.add(Promise::kBatches, {log_.place_of(sighting.seq), op.place},
                  "a scan is wrong about whether a batch ends at record ", sighting.seq);
  }
}

}  // namespace metalog::history
