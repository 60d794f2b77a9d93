// Holds the pages of scans with a prefix, a share or marked batches against the known log. Which share has
// a tag is learned from the pages, so the checks don't depend on the server's hash.
#pragma once

#include <map>
#include <set>

#include "checker/history/known_log.h"

namespace metalog::history {

class ScanChecks {
 public:
  ScanChecks(const KnownLog& log, Findings& findings) : log_(log), findings_(findings) {}

  // Each of the three sees every operation, in a pass of its own. The second isn't needed without prefixes.
  void learn_scan(const Operation& op);
  bool has_prefixes() const { return !with_prefix_.empty(); }
  void learn_tags(const Operation& op);
  void check(const Operation& op);

 private:
  // What the shares of one count have shown of one home tag.
  struct Sightings {
    std::optional<uint64_t> owner;
    LinePosition place;
    std::set<uint64_t> left_out_by;
  };

  bool has_prefix(const Operation& op, uint64_t seq) const;
  void check_left_out(const Operation& op, const KnownRecord& record);
  void check_batch(const Operation& op, const Sighting& sighting);

  const KnownLog& log_;
  Findings& findings_;
  std::map<std::string_view, std::set<uint64_t>> with_prefix_;
  std::map<std::pair<uint64_t, uint64_t>, Sightings> sightings_;  // By the count and the tag.
};

}  // namespace metalog::history
