#include "server/storage/custody/permit.h"

#include <algorithm>
#include <cerrno>

#include "common/actor/folder_owner.h"
#include "server/storage/custody/anchor.h"
#include "server/storage/keeper.h"
#include "server/storage/trim/ballast.h"

namespace metalog::storage {
namespace {

constexpr const char* kOpenLogFile = "may-open-log";
constexpr const char* kCutLogFile = "may-cut-log";
constexpr const char* kEmptyFolderFile = "may-empty-folder";

}  // namespace

Status remove_file(Disk& disk, const std::string& name) {
  const Status status = disk.remove(name);
  return status || status.failure().error_number == ENOENT ? disk.sync_folder() : status;
}

Status write_permit(Disk& disk, Permit permit) {
  // Even an empty file may need room, which the ballast keeps.
  if (Status status = remove_file(disk, Ballast::kFile); !status) return status;
  const auto file = disk.open(permit == Permit::kOpenLog  ? kOpenLogFile
                              : permit == Permit::kCutLog ? kCutLogFile
                                                          : kEmptyFolderFile,
                              {.create = true});
  return file ? disk.sync_folder() : file.failure();
}

Result<Permit> apply_permit(Disk& disk) {
  const auto names = disk.list();
  if (!names) return names.failure();
  if (std::ranges::count(*names, kEmptyFolderFile) == 0) {
    if (std::ranges::count(*names, kCutLogFile) > 0) return Permit::kCutLog;
    return std::ranges::count(*names, kOpenLogFile) > 0 ? Permit::kOpenLog : Permit::kNone;
  }
  // The last boot may have died before the permit was durable.
  if (Status status = disk.sync_folder(); !status) return status.failure();
  for (const std::string& name : *names) {
    if (name == kEmptyFolderFile || name == Anchor::kFile || name == FolderOwner::kFile) continue;
    if (std::ranges::count(Keeper::kFiles, name) > 0) continue;  // They name their own history.
    if (Status status = disk.remove(name); !status) return status.failure();
  }
  if (Status status = disk.sync_folder(); !status) return status.failure();
  return Permit::kEmptyFolder;
}

Status remove_permit(Disk& disk) {
  for (const char* name : {kOpenLogFile, kCutLogFile, kEmptyFolderFile}) {
    if (Status status = remove_file(disk, name); !status) return status;
  }
  return {};
}

}  // namespace metalog::storage
