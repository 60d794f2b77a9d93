// Holds answers against the history's erasures. Learn everything first.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/known_log.h"

namespace metalog::history {

class EraseChecks {
 public:
  EraseChecks(const KnownLog& log, Findings& findings) : log_(log), findings_(findings) {}

  // These take any operation.
  void learn(const Operation& op);
  void check(const Operation& op);
  // Whether an erasure, and so no trim, may be why the call was told `trimmed`.
  bool explains_trimmed(const Operation& op) const;

 private:
  struct Erasure {
    uint64_t start = 0;
    uint64_t end = kNoBound;  // It had taken effect by then.
    uint64_t upto = 0;        // It covers at least the records up to here.
    LinePosition place;
  };

  std::span<const Erasure> of(uint64_t tag) const;
  // Whether the record may have this home tag, and have been erased by `time`.
  bool may_be_erased(uint64_t tag, uint64_t seq, uint64_t time) const;
  void check_not_erased(const Operation& op, uint64_t tag, uint64_t seq);

  const KnownLog& log_;
  Findings& findings_;
  boost::unordered_flat_map<uint64_t, std::vector<Erasure>> by_tag_;
};

}  // namespace metalog::history
