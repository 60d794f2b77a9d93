// What a log had on its disk at some moment. It is kept in another file, so that a boot notices what is lost.
#pragma once

#include <cstdint>
#include <optional>

namespace metalog {

struct SyncedLog {
  bool operator==(const SyncedLog&) const = default;

  uint64_t position = 0;
  bool has_drafts = false;  // A full disk may have had no room for that file.
};

// In place of a SyncedLog, for a log whose shards are known to be safe elsewhere.
inline constexpr std::optional<SyncedLog> kWhateverIsLeft;

}  // namespace metalog
