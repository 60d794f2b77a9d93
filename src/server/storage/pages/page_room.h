// How much room a loop's pages may take. They shrink as the disk fills, and are gone before the log is full.
#pragma once

#include "server/storage/holds/held_disk.h"
#include "server/storage/log/log.h"
#include "server/storage/pages/page_types.h"

namespace metalog::storage {

class PageRoom {
 public:
  PageRoom(const PageOptions& options, uint64_t capacity_bytes, Log& log, HeldDisk& held_disk)
      : options_(options), capacity_bytes_(capacity_bytes), log_(log), held_disk_(held_disk) {}
  PageRoom(const PageRoom&) = delete;
  ~PageRoom();

  // What would be free without this loop's pages. Until the first call they may take nothing more.
  void on_measured(uint64_t free_bytes);
  bool is_measured() const { return with_log_bytes_.has_value(); }
  uint64_t limit_bytes() const;
  // Has the log and the held files count the pages' room as theirs.
  void note_size(uint64_t size_bytes);

 private:
  const PageOptions& options_;
  const uint64_t capacity_bytes_;
  Log& log_;
  HeldDisk& held_disk_;
  std::optional<uint64_t> with_log_bytes_;  // So the log's growth counts at once.
  uint64_t held_bytes_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace metalog::storage
