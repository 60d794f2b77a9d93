// Turns hints into prefetches. A lookup in a table is a chain of cache misses: slot, entry, posting. So the
// hints are saved up, and then each link of the chain is fetched for all of them at once.
#pragma once

#include "storage/index/recent.h"

namespace metalog::tag_index {

class Prefetcher {
 public:
  explicit Prefetcher(const Recent& recent) : recent_(recent) {}

  void hint(Space space, const TagKey& tag);
  // What comes next decides how deep to go. These use the hints up.
  void before_add() {
    if (!hints_.empty()) fetch_for_adds();
  }
  void before_lookup(bool with_postings) {
    if (!hints_.empty()) fetch_for_lookups(with_postings);
  }

 private:
  struct Hint {
    Space space;
    TagKey tag;
  };

  void fetch_for_adds();
  void fetch_for_lookups(bool with_postings);

  const Recent& recent_;
  std::vector<Hint> hints_;
};

}  // namespace metalog::tag_index
