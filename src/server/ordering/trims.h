// What has been trimmed and forgotten. A trimmed tag keeps a marker: its newest trimmed sequence number.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/types.h"

namespace metalog {

// When the tail was `at`, the tags whose records were all below `before` became new again.
struct Forgetting {
  bool operator==(const Forgetting&) const = default;

  SeqNum at;
  SeqNum before;
};

struct Trims {
  bool operator==(const Trims&) const = default;

  // Whether a tag's marker is void. `next` is the tag's first kept record, or SeqNum::max() if it has none.
  bool forgotten(SeqNum marker, SeqNum next) const {
    const auto later = std::partition_point(forgettings.begin(), forgettings.end(),
                                            [&](const Forgetting& event) { return event.at < next; });
    return later != forgettings.begin() && marker < std::prev(later)->before;
  }

  // How far the newest forgetting reached. Zero if there has been none.
  SeqNum forgotten_before() const { return forgettings.empty() ? SeqNum() : forgettings.back().before; }

  SeqNum before{1};  // Records below this are trimmed.
  MetaIndex index;   // The newest trim's entry,
  SeqNum at;         // and the tail at that entry.
  // Rising in both fields. Of those whose `at` is below `before` and every shard's TrimPoints, only the
  // newest is kept.
  std::vector<Forgetting> forgettings;
};

}  // namespace metalog
