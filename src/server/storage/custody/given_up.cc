#include "server/storage/custody/given_up.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/custody/permit.h"
#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

constexpr Bytes kPrefix = "given-up-";

bool is_given_up(Bytes name) { return name.starts_with(kPrefix); }

Status remove_all(Disk& disk) {
  const auto names = disk.list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if (Status status = is_given_up(name) ? remove_file(disk, name) : Status(); !status) return status;
  }
  return {};
}

}  // namespace

Status give_up_file(Disk& disk, const std::string& name) {
  const Status status = disk.rename(name, text(kPrefix, name));
  return status || status.failure().error_number == ENOENT ? disk.sync_folder() : status;
}

GivenUpFiles::GivenUpFiles(Env& env) : env_(env) {
  if (const auto names = env.disk().list(); names && std::ranges::none_of(*names, is_given_up))
    stage_ = Stage::kNone;
}

void GivenUpFiles::remove() {
  if (stage_ != Stage::kKept) return;
  stage_ = Stage::kRemoving;
  tag_index::start_job(
      env_.disk(), [&disk = env_.disk()] { return remove_all(disk); },
      [this](const Status& status) {
        if (!status) return env_.reboot(status.failure().message);
        stage_ = Stage::kNone;
      });
}

}  // namespace metalog::storage
