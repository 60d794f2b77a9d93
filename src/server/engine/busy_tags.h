// Guesses which tags usually gain a record while they are being read. For those, a fetch that leaves beside
// the fence comes back too old. A wrong guess costs time and nothing else.
#pragma once

#include <algorithm>
#include <array>

#include "common/wire/tag.h"

namespace metalog::engine {

// A tag is busy after two such reads, and for as long as a third of its reads are.
class BusyTags {
 public:
  bool has(const TagKey& tag) const {
    const Entry& entry = entries_[tag.high % kEntries];
    return entry.fingerprint == tag.fingerprint() && entry.heat >= kBusy;
  }

  void note_read(const TagKey& tag, bool gained) {
    Entry& entry = entries_[tag.high % kEntries];
    if (gained && entry.heat == 0) entry.fingerprint = tag.fingerprint();
    const bool own = entry.fingerprint == tag.fingerprint();
    if (own && gained) {
      entry.heat = std::min<uint16_t>(entry.heat + 2, kHottest);
    } else if ((own || gained) && entry.heat > 0) {
      --entry.heat;
    }
  }

 private:
  static constexpr size_t kEntries = 1024;
  static constexpr uint16_t kBusy = 3;
  static constexpr uint16_t kHottest = 8;

  struct Entry {
    Fingerprint fingerprint = 0;
    uint16_t heat = 0;
  };

  std::array<Entry, kEntries> entries_{};
};

}  // namespace metalog::engine
