#include "server/storage/custody/standstill.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/custody/anchor.h"
#include "server/storage/custody/given_up.h"
#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

constexpr Duration kReadInterval = 250ms;
// That is also longer than a running peer takes to notice that it misses a file too.
constexpr int kReadsOfALastingFault = 40;
constexpr Duration kLongestWaitOfAFullLoop = 10s;
constexpr uint64_t kStepBytes = kMiB;

// Returns the file's size.
Result<uint64_t> read_through(Disk& disk, const std::string& name) {
  const auto file = disk.open(name, {});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  std::string step;
  for (uint64_t offset = 0; offset < *size; offset += step.size()) {
    step.resize(std::min(kStepBytes, *size - offset));
    if (Status status = (*file)->read(offset, step); !status) return status.failure();
  }
  return *size;
}

}  // namespace

bool Standstill::is_cause(const Failure& failure) {
  return !failure.file.empty() || failure.error_number == EBADMSG;
}

Standstill::Cause Standstill::cause_of(const Failure& failure) {
  if (failure.error_number == ENOSPC) return Cause::kFull;
  CHECK(is_cause(failure));
  if (failure.error_number == EBADMSG) return Cause::kDamaged;
  return failure.error_number == ENOENT ? Cause::kMissing : Cause::kUnreadable;
}

Standstill::Standstill(Env& env, const Feed& feed, Failure failure, AtStake at_stake,
                       std::vector<ShardId> found)
    : env_(env),
      feed_(feed),
      failure_(std::move(failure)),
      cause_(cause_of(failure_)),
      at_stake_(at_stake),
      found_(std::move(found)),
      check_(env, feed, retired(env.boot)),
      read_back_(env, feed),
      reads_left_(cause_ == Cause::kDamaged || cause_ == Cause::kFull ? 0 : kReadsOfALastingFault),
      read_at_(reads_left_ == 0 ? kNever : env.now),
      resume_at_(cause_ == Cause::kFull ? env.now + kLongestWaitOfAFullLoop : kNever) {
  if (cause_ != Cause::kFull) env_.note_damage();
  env_.log(Severity::kWarning, problem());
}

Time Standstill::poll() {
  if (reads_left_ == 0 && at_stake_ == AtStake::kNone) give_up();
  if (giving_up_) return kNever;
  if (env_.now >= resume_at_) {
    env_.reboot("its shards have too few copies elsewhere, so it keeps its own");
    return kNever;
  }
  if (env_.now >= read_at_) read_again();
  return reads_left_ == 0 ? std::min({read_at_, resume_at_, check_.poll(), read_back_.poll()}) : read_at_;
}

void Standstill::receive(Address from, const Message& message) {
  read_back_.receive(from, message);
  const std::optional<SpareCheck::Answer> answer = check_.answer_in(message);
  if (reads_left_ > 0 || !answer) return;
  const CopyState copy =
      cause_ == Cause::kUnreadable || cause_ == Cause::kFull ? CopyState::kSound : CopyState::kFailed;
  const auto owes = [&](ShardId shard) {
    const State& state = feed_.state();
    return answer->places_here(shard) &&
           !(shard < state.shard_count() && state.shard(shard).is_newcomer(env_.self));
  };
  for (ShardId shard = 0; shard < answer->shard_count(); ++shard) {
    if ((at_stake_ == AtStake::kAll || owes(shard)) && !answer->is_spare(shard, copy)) return;
  }
  for (ShardId shard = 0; failure_.file == Anchor::kFile && shard < answer->shard_count(); ++shard) {
    if (owes(shard) || std::ranges::count(found_, shard) > 0) read_back_.require(shard, kWholeLog);
  }
  if (read_back_.has_passed()) give_up();
}

void Standstill::read_again() {
  read_at_ = kNever;
  tag_index::start_job(
      env_.disk(), [&disk = env_.disk(), name = failure_.file] { return read_through(disk, name); },
      std::bind_front(&Standstill::on_read, this));
}

void Standstill::on_read(const Result<uint64_t>& size_bytes) {
  read_at_ = env_.now + kReadInterval;
  if (size_bytes) {
    if (cause_ == Cause::kUnreadable) return env_.reboot(text(failure_.file, " can be read again"));
    // One that is still being copied back would pass for damaged.
    if (std::exchange(size_bytes_, *size_bytes) == *size_bytes) env_.reboot(text(failure_.file, " is back"));
    return;
  }
  const Failure& failure = size_bytes.failure();
  const bool is_same = cause_ == Cause::kMissing ? failure.error_number == ENOENT : !failure.file.empty();
  if (!is_same) return env_.reboot(failure.message);
  reads_left_ = std::max(reads_left_ - 1, 0);
}

// Without the anchor, nothing says which history the other files are of, so they go with it.
Permit Standstill::permit() const {
  return cause_ == Cause::kFull || failure_.file == Anchor::kFile ? Permit::kEmptyFolder : Permit::kOpenLog;
}

void Standstill::give_up() {
  if (std::exchange(giving_up_, true)) return;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk(), name = failure_.file, has_asked = at_stake_ != AtStake::kNone,
       permit = permit()] {
        const Status status = has_asked ? write_permit(disk, permit) : Status();
        return status && !name.empty() ? give_up_file(disk, name) : status;
      },
      [this](const Status& status) {
        const char* next =
            failure_.file.empty() ? "it refills from its peers" : "it goes on without that file";
        env_.reboot(text(failure_.message, "; ", status ? next : status.failure().message));
      });
}

std::string Standstill::problem() const {
  const char* meanwhile = cause_ == Cause::kUnreadable ? " keeps trying, and"
                          : cause_ == Cause::kMissing  ? " waits for the file to be put back, and"
                                                       : "";
  const char* then =
      at_stake_ == AtStake::kNone
          ? " makes the file anew if this lasts"
          : " deletes nothing before its shards have enough healthy replicas elsewhere to refill from";
  return text(failure_.message, ": it", meanwhile, then, read_back_.problem());
}

}  // namespace metalog::storage
