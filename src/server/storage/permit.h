// An empty file which says that the loop has passed the SpareCheck, and what its next boot may therefore
// destroy. At a boot no write is in flight, and a crash in the middle leaves the permit for the one after.
// These calls block.
#pragma once

#include "common/actor/disk.h"

namespace metalog::storage {

enum class Permit : uint8_t {
  kCutLog,       // Each shard's log ends before the first part that is lost.
  kEmptyFolder,  // All files go, but for the owner and the anchor.
};

Status write_permit(Disk& disk, Permit permit);
// Empties the folder if that is permitted. Returns whether there is any permit, so that the log may be cut.
Result<bool> apply_permit(Disk& disk);
Status remove_permit(Disk& disk);

// Durably. The file need not exist.
Status remove_file(Disk& disk, const std::string& name);

}  // namespace metalog::storage
