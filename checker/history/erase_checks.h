// Holds answers against the history's erasures. Learn everything, then `finish`, then check.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/known_log.h"

namespace metalog::history {

class EraseChecks {
 public:
  EraseChecks(const KnownLog& log, Findings& findings) : log_(log), findings_(findings) {}

  // These take any operation.
  void learn(const Operation& op);
  // A partial history may lack the append that an erased record came from.
  // Any record up to `past` may have been erased before the history began.
  void finish(bool partial, uint64_t past);
  void check(const Operation& op);
  // Whether an erasure, and so no trim, may be why the call was told `trimmed`.
  bool explains_trimmed(const Operation& op) const;

 private:
  // Up to which number a home tag's records are erased, over time.
  struct Erased {
    Watermark at_most;
    Watermark at_least;
  };

  uint64_t erased_at_most(uint64_t tag, uint64_t time) const;
  // Whether the record may have this home tag, and have been erased by `time`.
  bool may_be_erased(uint64_t tag, uint64_t seq, uint64_t time) const;
  Watermark::Mark erased_at_least(uint64_t tag, uint64_t time) const;
  void check_not_erased(const Operation& op, uint64_t tag, uint64_t seq);
  bool explains_read(const Operation& op) const;
  bool may_repeat_erased(const Operation& op, uint64_t key) const;

  const KnownLog& log_;
  Findings& findings_;
  boost::unordered_flat_map<uint64_t, Erased> by_tag_;
  // By key, the start of the first append of unknown outcome.
  boost::unordered_flat_map<uint64_t, uint64_t> first_unknown_;
  uint64_t past_ = 0;
  bool partial_ = false;
};

}  // namespace metalog::history
