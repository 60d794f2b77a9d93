// Holds appends and their answers against the known log, and finds the append behind each record.
#pragma once

#include "checker/history/known_log.h"

namespace metalog::history {

class AppendChecks {
 public:
  AppendChecks(const KnownLog& log, Findings& findings);

  void check(const Operation& append);
  // Reports the records that no append can have made. Only for a history that has every append.
  void check_origins();

 private:
  // Why an append can't have made a record. Of several appends, the one with the latest flaw here came
  // nearest.
  enum class Flaw : uint8_t { kNone, kTooLate, kSecondRecord, kRepeat, kCondition, kTornBatch, kRefused };
  struct Objection {
    Flaw flaw = Flaw::kNone;
    LinePosition append;
    LinePosition witness;
  };

  void note_origin(const Operation& op);
  Objection objection(const Operation& op, uint64_t first_seq) const;
  bool outlived_by_trim(const Operation& op, uint64_t first_seq) const;
  std::optional<LinePosition> repeated_record(const Operation& op, uint64_t first_seq) const;
  std::optional<LinePosition> broken_condition(const Operation& op, uint64_t seq) const;
  void report(uint64_t seq, const Objection& objection);
  bool repeats(const Operation& op, uint64_t first_seq) const;
  void take_maker(const KnownRecord& record);
  void check_was_kept(const Operation& op);
  void check_trimmed(const Operation& op);
  void check_conflict(const Operation& op);
  void check_conflict_last(const Operation& op);
  void check_id_reused(const Operation& op);

  const KnownLog& log_;
  Findings& findings_;
  std::vector<bool> explained_;                                // Beside the log's records.
  boost::unordered_flat_map<uint64_t, Objection> objections_;  // By sequence number.
  // For each home tag and request ID that has several records: the calls that may have made one unawares.
  boost::unordered_flat_map<uint64_t, uint64_t> possible_makers_;
};

}  // namespace metalog::history
