// An empty file which says that the loop has passed the SpareCheck, and what its next boot may therefore
// destroy. At a boot no write is in flight, and a crash in the middle leaves the permit for the one after.
// These calls block.
#pragma once

#include "common/actor/env.h"

namespace metalog::storage {

enum class Permit : uint8_t {
  kNone,
  kOpenLog,  // Whatever is left of it. It stays read-only until peers have read what it lacks.
  kCutLog,   // The same without that wait. Only an operator gives it.
  kEmptyFolder,
};

Status write_permit(Disk& disk, Permit permit);
// Empties the folder, if that is the permit.
Result<Permit> apply_permit(Disk& disk);
Status remove_permit(Disk& disk);

// Durably. The file need not exist.
Status remove_file(Disk& disk, const std::string& name);

}  // namespace metalog::storage
