// The blocking work on a loop's files of pages. It is done in errands, one at a time.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/storage/pages/page_types.h"
#include "server/storage/pages/stripe.h"

namespace metalog::storage {

struct PageFileName {
  std::string text() const;

  ShardId shard = 0;
  PageFile file;        // Its size isn't in the name.
  uint64_t purged = 0;  // It has no data of so many erasures. So an old copy that is put back shows its age.
};

struct OpenPageFile {
  PageFileName name;
  std::shared_ptr<File> handle;
};

// Those that can be used. `has_any` is also set by others, and if the folder can't be listed.
std::vector<OpenPageFile> open_page_files(Disk& disk, bool& has_any);

struct PageErrand {
  struct Sweep {
    OpenPageFile file;  // It has the new name once `offset` has reached `end`.
    uint64_t offset = 0;
    uint64_t end = 0;
    bool has_failed = false;
  };

  void run(Disk& disk);

  StripeFormat format;
  std::vector<std::shared_ptr<File>> to_close;   // The last close of a removed file is slow.
  std::optional<std::set<std::string>> to_keep;  // All other files of pages are removed.
  Status removal;
  std::vector<OpenPageFile> to_create;  // One that fails has no handle.
  std::vector<Sweep> sweeps;            // It makes some progress with the first ones.
  std::shared_ptr<const std::vector<uint64_t>> erased_keys;
  uint64_t purged = 0;
  uint64_t free_bytes = 0;  // Afterwards.
};

}  // namespace metalog::storage
