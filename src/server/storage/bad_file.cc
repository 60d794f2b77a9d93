#include "server/storage/bad_file.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/anchor.h"
#include "server/storage/index/job.h"

namespace metalog::storage {
namespace {

constexpr Duration kReadInterval = 250ms;
constexpr int kReadsOfALastingFault = 40;
constexpr uint64_t kStepBytes = kMiB;

Status read_through(Disk& disk, const std::string& name) {
  const auto file = disk.open(name, {});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  std::string step;
  for (uint64_t offset = 0; offset < *size; offset += step.size()) {
    step.resize(std::min(kStepBytes, *size - offset));
    if (Status status = (*file)->read(offset, step); !status) return status;
  }
  return {};
}

// The anchor goes last, so a crash leaves no data without it.
Status remove_all_but_anchor(Disk& disk) {
  const auto names = disk.list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if (name == Anchor::kFile) continue;
    if (Status status = disk.remove(name); !status) return status;
  }
  return disk.sync_folder();
}

}  // namespace

BadFile::BadFile(Env& env, const Feed& feed, Failure failure, bool recomputable)
    : env_(env),
      feed_(feed),
      failure_(std::move(failure)),
      recomputable_(recomputable),
      reads_left_(failure_.error_number == EBADMSG ? 0 : kReadsOfALastingFault),
      read_at_(reads_left_ == 0 ? kNever : env.now) {
  CHECK(!failure_.file.empty());
  env_.note_damage();
  env_.log(Severity::kWarning, problem());
}

Time BadFile::poll() {
  if (reads_left_ == 0 && recomputable_) remove();
  if (removing_) return kNever;
  if (env_.now >= read_at_) read_again();
  return reads_left_ == 0 ? std::min(read_at_, asker_.poll()) : read_at_;
}

void BadFile::on_reply(const wire::AdminReply& reply) {
  const auto status = asker_.status_in(reply);
  if (reads_left_ == 0 && status && is_spare(*status)) remove();
}

// The folder may have shards that aren't placed here, so all count. While the leader takes this loop for
// healthy, it may be telling another one so.
bool BadFile::is_spare(const wire::ClusterStatus& status) const {
  const Member* member = feed_.state().member_at(env_.self);
  const auto counts_on_this_loop = [&](const wire::ReplicaStatus& replica) {
    return replica.healthy && replica.node == member->name && replica.loop == loop_of(env_.self);
  };
  // A damaged copy is one of the f that may fail. One that can't be read may be sound, and needed after f
  // others.
  const size_t tolerated = failure_.error_number == EBADMSG ? 0 : status.f;
  return member != nullptr && !status.shards.empty() &&
         std::ranges::all_of(status.shards, [&](const wire::ShardStatus& shard) {
           return full_copies(shard) > tolerated && std::ranges::none_of(shard.replicas, counts_on_this_loop);
         });
}

void BadFile::read_again() {
  read_at_ = kNever;
  tag_index::start_job(
      env_.disk(), [&disk = env_.disk(), name = failure_.file] { return read_through(disk, name); },
      [this](const Status& status) {
        if (status) return env_.reboot(text(failure_.file, " can be read again"));
        if (status.failure().file.empty()) return env_.reboot(status.failure().message);
        reads_left_ = std::max(reads_left_ - 1, 0);
        read_at_ = env_.now + kReadInterval;
      });
}

void BadFile::remove() {
  if (std::exchange(removing_, true)) return;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk(), name = failure_.file] {
        Status removed = name == Anchor::kFile ? remove_all_but_anchor(disk) : Status();
        if (removed) removed = disk.remove(name);
        return removed ? disk.sync_folder() : removed;
      },
      [this](const Status& status) {
        env_.reboot(
            text(failure_.message, "; ", status ? "it goes on without that file" : status.failure().message));
      });
}

std::string BadFile::problem() const {
  const std::string start =
      text(failure_.message, failure_.error_number == EBADMSG ? ": it" : ": it keeps trying, and");
  if (recomputable_) return start + " makes the file anew if this lasts";
  return text(start, failure_.file == Anchor::kFile ? " refills the loop's folder" : " gives the file up",
              " only once every shard has enough healthy replicas elsewhere");
}

}  // namespace metalog::storage
