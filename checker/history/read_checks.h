// Holds the answers to reads and trims against the known log.
#pragma once

#include "checker/history/known_log.h"

namespace metalog::history {

class ReadChecks {
 public:
  ReadChecks(const KnownLog& log, Findings& findings) : log_(log), findings_(findings) {}

  void check(const Operation& op);

 private:
  // The records that a read by tag or by ID asks for.
  SeqList wanted(const Operation& op) const;
  void check_fresh(const Operation& op);
  void check_snapshot(const Operation& op);
  void check_records(const Operation& op, uint64_t after, uint64_t upto);
  void check_nothing_left_out(const Operation& op, uint64_t after, uint64_t upto);
  void report_left_out(const Operation& op, uint64_t seq);
  void check_cursor(const Operation& op);
  void check_peek(const Operation& op);
  bool may_be_floor(const Operation& op, uint64_t trimmed_before) const;
  void check_trim_point(const Operation& op);
  bool may_be_behind_forgetting(const Operation& op, uint64_t marker) const;
  void check_something_trimmed(const Operation& op);
  void check_beyond_tail(const Operation& op);

  const KnownLog& log_;
  Findings& findings_;
};

}  // namespace metalog::history
