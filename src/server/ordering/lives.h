// The lives of the log. One begins whenever all the sequencers have started again, since their disks may then
// be copies from a backup. Nobody can tell that from inside. But whoever has seen a later part of the log
// can: it names a life, and how far it has seen that life go, and a restored metalog lacks the life or ended
// it sooner.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/types.h"

namespace metalog {

struct Lives {
  struct Life {
    LifeId id{};
    MetaIndex first;     // The entry that began it.
    SeqNum tail_before;  // Where the life before it ended.
  };

  // One who has seen only older lives is treated as if the log had been restored.
  static constexpr size_t kMaxKept = 1024;

  void begin(const Life& life) {
    if (kept.size() >= kMaxKept) kept.erase(kept.begin());
    kept.push_back(life);
  }

  // Zero before the founding.
  LifeId current() const { return kept.empty() ? LifeId{} : kept.back().id; }
  // Enough of it to tell two lives apart, for messages that are sent by the million.
  uint32_t current_in_short() const { return static_cast<uint32_t>(current()); }
  bool knows(LifeId id) const { return find(id) != kept.end(); }

  // Whether that life is known, and didn't end before this entry or record.
  bool reaches(LifeId id, MetaIndex index) const {
    return knows(id) && (id == current() || index < std::next(find(id))->first);
  }
  bool reaches(LifeId id, SeqNum seq) const {
    return knows(id) && (id == current() || seq <= std::next(find(id))->tail_before);
  }

  // The life of an entry that has been applied. Empty if it is forgotten.
  std::optional<LifeId> at(MetaIndex index) const {
    if (!kept.empty() && index >= kept.back().first) return current();
    const auto next = std::ranges::upper_bound(kept, index, {}, &Life::first);
    return next == kept.begin() ? std::nullopt : std::optional(std::prev(next)->id);
  }

  std::vector<Life>::const_iterator find(LifeId id) const { return std::ranges::find(kept, id, &Life::id); }

  std::vector<Life> kept;  // Oldest first.
};

}  // namespace metalog
