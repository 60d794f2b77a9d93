#include "server/storage/erase/purger.h"

#include <array>

#include "common/actor/small_file.h"
#include "common/base/hash.h"
#include "server/storage/erase/erased_tags.h"
#include "server/storage/index/upkeep/job.h"
#include "server/storage/pages/page_store.h"
#include "server/storage/replica/saved_replica.h"
#include "server/storage/trouble.h"

namespace metalog::storage {
namespace {

// A loop that has lost the count may have to discard its replicas, so there are two copies.
constexpr std::array kNames = {"purged-a", "purged-b"};
constexpr Duration kRetryDelay = 200ms;

FileFormat format_of(ClusterId cluster) {
  return {.magic = 0x4752504d /* "MPRG" */, .version = 1, .cluster = cluster};
}

}  // namespace

Status save_purged(Disk& disk, ClusterId cluster, uint64_t erasures) {
  for (const char* name : kNames) {
    if (Status status = replace_small_file(disk, name, format_of(cluster), encoded(erasures)); !status)
      return status;
  }
  return {};
}

Result<uint64_t> load_purged(Env& env) {
  std::optional<uint64_t> purged;
  Result<uint64_t> none(0);
  for (const char* name : kNames) {
    const auto content = read_small_file(env.disk(), name, format_of(env.cluster));
    if (!content && !is_missing_or_damaged(env, content.failure())) none = content.failure();
    if (content) purged = std::max(purged, decode<uint64_t>(*content));
  }
  return purged ? *purged : none;
}

// Part of the folder may be older than the count.
Purger::Purger(Context& context, Anchor& anchor, uint64_t loaded) : context_(context), anchor_(anchor) {
  context.purged = std::min(loaded, context.log.purge_mark());
  for (const SavedReplica& replica : decode_replicas(context.index.checkpoint_state()))
    context.purged = std::min(context.purged, replica.purge_mark);
  if (context.log.purge_mark() == kNoPurgeMark) context.log.set_purge_mark(context.purged);
}

void Purger::poll(bool has_unswept) {
  // A mark isn't lowered at the boot, since the files with the count may yet be put back.
  if (stage_ == Stage::kIdle) context_.log.set_purge_mark(context_.purged);
  const uint64_t ordered = context_.state().erasures().count();
  // The anchor was lost, and the sequencers were restored to an earlier point. They will give those numbers
  // out again, so the count must be gone from the disk before they do.
  if (stage_ == Stage::kIdle && context_.purged > ordered) {
    context_.purged = goal_ = 0;
    context_.log.set_purge_mark(0);
    context_.page_store.discard_all();
    save();
  }
  if (stage_ == Stage::kIdle && context_.purged < ordered) begin();
  // Neither the zeros nor the count may meet a metalog that was restored to a point before their erasures.
  if (stage_ == Stage::kAnchoring && anchor_.covers(goal_index_)) start_purging();
  if (stage_ == Stage::kPurging && held_files_are_purged() && !context_.log.is_sweeping() &&
      !context_.page_store.is_sweeping() && !has_unswept && context_.checkpoints_done >= checkpoint_) {
    mark();
  }
  if (stage_ == Stage::kMarking && context_.log.is_purge_mark_durable() &&
      context_.checkpoints_done >= checkpoint_ && context_.due(save_at_))
    save();
}

void Purger::mark() {
  context_.log.set_purge_mark(goal_);
  checkpoint_ = context_.request_checkpoint();
  stage_ = Stage::kMarking;
}

// Erasures that come meanwhile wait for the next purge, which serves them all.
void Purger::begin() {
  erasures_ = std::make_shared<const Erasures>(context_.state().erasures());
  CHECK(erasures_->count() > context_.purged && !context_.log.is_sweeping());
  goal_ = erasures_->count();
  // The purge ends with a checkpoint, so the index has them before the metalog can drop them.
  note_erased_tags(context_, context_.purged);
  goal_index_ = context_.state().index();
  anchor_.hurry();
  stage_ = Stage::kAnchoring;
}

// A restored metalog gives erasures' numbers out again, so a target is named by its content.
void Purger::start_purging() {
  std::vector<Log::Target> targets;
  std::optional<std::vector<TagKey>> tags(std::in_place);
  for (uint64_t number = std::max(context_.purged, erasures_->compacted()) + 1; number <= goal_; ++number) {
    const Erasure& erasure = erasures_->at(number);
    tags->push_back(erasure.tag);
    targets.push_back(
        {sweep_key(erasure.tag), hash64(encoded(erasure), targets.empty() ? 0 : targets.back().id)});
  }
  std::vector<uint64_t> keys(targets.size());
  std::ranges::transform(targets, keys.begin(), &Log::Target::key);
  if (context_.purged < erasures_->compacted()) {
    context_.page_store.discard_all();
    tags.reset();
  }
  context_.page_store.start_sweep(std::move(keys), goal_);
  context_.log.start_sweep(
      [erasures = std::move(erasures_), hasher = context_.hasher()](
          const Batch& batch, std::string& redacted) { return Redactor(*erasures, hasher)(batch, redacted); },
      std::move(targets));
  context_.held_disk.mark_all_stale(std::move(tags));
  // A replica that was discarded for missing erasures must not be back after a restart.
  checkpoint_ = context_.checkpoints_wanted;
  stage_ = Stage::kPurging;
}

// The replicas check, rewrite or shift their stale files. An old one is removed after a checkpoint that
// doesn't name it.
bool Purger::held_files_are_purged() {
  if (!context_.held_disk.has_stale()) return true;
  if (context_.held_disk.has_unused() && context_.checkpoints_done >= context_.checkpoints_wanted)
    context_.request_checkpoint();
  return false;
}

// The removals must be durable before the count is.
void Purger::save() {
  CHECK(stage_ != Stage::kSaving && goal_ >= context_.purged);
  CHECK(!context_.held_disk.has_stale() && !context_.log.is_sweeping());
  stage_ = Stage::kSaving;
  Disk& disk = context_.env.disk();
  tag_index::start_job(
      disk,
      [&disk, cluster = context_.env.cluster, goal = goal_] {
        const Status synced = disk.sync_folder();
        return synced ? save_purged(disk, cluster, goal) : synced;
      },
      [this](const Status& status) {
        CHECK(stage_ == Stage::kSaving);
        note_outcome(context_.env, "record a purge", status, problem_);
        stage_ = status ? Stage::kIdle : Stage::kMarking;
        save_at_ = status ? Time() : context_.env.now + kRetryDelay;
        if (!status) return;
        context_.purged = goal_;
      });
}

void Purger::describe(Health& health) const {
  if (!problem_.empty()) health.problem = problem_;
  const uint64_t ordered = context_.state().erasures().count();
  health.gauge("storage_unpurged_erasures", "Erasures whose data may still be on this disk.",
               ordered - std::min(ordered, context_.purged));
}

}  // namespace metalog::storage
