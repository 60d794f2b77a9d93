// Guesses which tags usually gain a record while they are being read. For those, a fetch that leaves beside
// the barrier comes back too old. A wrong guess costs time and nothing else.
#pragma once

#include <algorithm>
#include <array>

#include "common/wire/tag.h"

namespace metalog::engine {

// A tag is busy after two such reads, and for as long as a third of its reads are. An answer for a tag with
// an open link is nearly always too old, so one of those is enough.
class BusyTags {
 public:
  bool has(const TagKey& tag) const {
    const Entry& entry = entries_[tag.high % kEntries];
    return entry.mark == mark_of(tag) && entry.heat >= kBusy;
  }

  void note_read(const TagKey& tag, bool gained, bool open_links) {
    Entry& entry = entries_[tag.high % kEntries];
    gained |= open_links;
    if (gained && entry.heat == 0) entry.mark = mark_of(tag);
    const bool own = entry.mark == mark_of(tag);
    if (own && gained) {
      entry.heat = std::min<uint16_t>(entry.heat + (open_links ? kBusy : 2), kHottest);
    } else if ((own || gained) && entry.heat > 0) {
      --entry.heat;
    }
  }

 private:
  // Of two busy tags that share an entry, only one is known, so there is room for a few times a thousand.
  static constexpr size_t kEntries = 4096;
  static constexpr uint16_t kBusy = 3;
  static constexpr uint16_t kHottest = 8;

  struct Entry {
    uint16_t mark : 12 = 0;
    uint16_t heat : 4 = 0;
  };

  static uint16_t mark_of(const TagKey& tag) { return tag.fingerprint() >> 4; }

  std::array<Entry, kEntries> entries_{};
};

}  // namespace metalog::engine
