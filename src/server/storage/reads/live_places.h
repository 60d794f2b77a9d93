// The file `live-places` says where the log has the records that were last copied for live tags, so that a
// boot can load them again. It has no record's data, so purges needn't reach it. It is only a hint: it is
// never synced, and a page that is torn, foreign or of another format is passed over.
//
// It is a circle of 4 KiB pages. Each has a u64 checksum of the rest, its u64 number, a u64 count, and
// places.
#pragma once

#include <optional>
#include <vector>

#include "common/actor/env.h"

namespace metalog::storage {

struct LivePlace {
  uint64_t position = 0;
  uint32_t size_bytes = 0;
  uint32_t owner = 0;
};

class LivePlaces {
 public:
  // It remembers about as many records as fit in `memory_bytes`.
  LivePlaces(Env& env, size_t memory_bytes);

  void add(const LivePlace& place);
  // Returns what earlier boots have added, once, by rising position.
  std::vector<LivePlace> poll();

 private:
  enum class Stage : uint8_t { kUnread, kBusy, kIdle };

  void start_reading();
  void start_writing();

  Env& env_;
  const size_t memory_bytes_;
  const size_t pages_;
  Stage stage_ = Stage::kUnread;
  std::vector<LivePlace> found_;
  uint64_t next_page_ = 0;
  std::vector<LivePlace> unwritten_;  // From the start of that page.
  bool has_news_ = false;
  Time write_at_{};
};

}  // namespace metalog::storage
