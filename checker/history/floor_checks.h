// Finds records that come back. Once a strong read has shown that a tag, or the whole log, has lost a record,
// no later call may find it there. Give it every operation, and then `finish`.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/known_log.h"

namespace metalog::history {

class FloorChecks {
 public:
  FloorChecks(const KnownLog& log, Findings& findings) : log_(log), findings_(findings) {}

  // Leave out a `trimmed` that an erasure may explain.
  void learn(const Operation& op);
  void finish();

 private:
  struct Found {
    std::optional<uint64_t> tag;
    uint64_t seq = 0;
    uint64_t start = 0;
    LinePosition place;
  };

  void learn_trimmed(const Operation& op);
  void learn_page(const Operation& op);
  void note_lost(const Operation& op, uint64_t before);
  void note_found(const Operation& op, uint64_t seq);

  const KnownLog& log_;
  Findings& findings_;
  Watermark trimmed_;
  boost::unordered_flat_map<uint64_t, Watermark> floors_;  // By tag.
  std::vector<Found> found_;                               // Only where a trim may have passed.
};

}  // namespace metalog::history
