#include "server/storage/checkpointer.h"

#include "server/storage/pages/page_store.h"
#include "server/storage/trim/spare_room.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kBusyBytesPerSecond = 16 * kMiB;
constexpr Duration kLongestDelay = 1s;
// The ballast also covers what the log had yet to write when the disk filled, and copies of held records.
constexpr uint64_t kMostUnwrittenLogBytes = 32 * kMiB;

}  // namespace

std::vector<SavedReplica> Checkpointer::saved() const {
  return decode_replicas(context_.index.checkpoint_state());
}

void Checkpointer::note_progress() {
  if (context_.checkpoints_done == context_.checkpoints_begun || awaits_disk_ ||
      context_.index.checkpoint_running())
    return;
  context_.checkpoints_done = context_.checkpoints_begun;
  if (!context_.held_disk.has_unused()) return;
  std::vector<uint64_t> files;
  for (const SavedReplica& replica : saved()) files.push_back(replica.holds.file.number);
  context_.held_disk.remove_unused(files);
}

// A trim makes every loop ask at once, and their index files together would hold up the logs' syncs. So a
// busy loop waits for a while of its own choosing, and one checkpoint serves all the trims of that while.
bool Checkpointer::is_due() {
  const uint64_t logged_bytes = context_.counters.logged_bytes - frozen_bytes_;
  if (context_.index.wants_checkpoint() || logged_bytes >= interval_bytes_) return true;
  // A checkpoint must fit in what a full disk has left.
  if (context_.index.unwritten_bytes() > context_.log.reserve_bytes() / 2) return true;
  if (context_.checkpoints_wanted <= context_.checkpoints_begun) return false;
  if (context_.log.full()) return true;
  if (context_.index.waits_for_merges()) return false;
  if (begin_at_ == kNever) {
    const Duration span = std::clamp<Duration>(context_.env.now - frozen_time_, 1ms, 1s);
    if (logged_bytes < kBusyBytesPerSecond * (span / 1ms) / 1000) return true;
    begin_at_ = context_.env.now + context_.env.random.between(kLongestDelay / 2, kLongestDelay);
  }
  return context_.due(begin_at_);
}

void Checkpointer::poll() {
  if (context_.checkpoints_done == context_.checkpoints_begun && is_due()) {
    ++context_.checkpoints_begun;
    begin_at_ = kNever;
    std::vector<SavedReplica> replicas = save_();
    for (SavedReplica& replica : replicas) replica.purge_mark = context_.log.purge_mark();
    context_.index.freeze(encode_replicas(replicas));
    frozen_at_ = context_.log.end_position();
    frozen_bytes_ = context_.counters.logged_bytes;
    frozen_time_ = context_.env.now;
    frozen_index_ = context_.state().index();
    anchor_.hurry();
    context_.page_store.note_checkpoint();
    awaits_disk_ = true;
  }
  // Other replicas may have made a record durable, and so ordered, before this one did. And a boot believes
  // the checkpoint, so the anchor must first keep it from following a metalog that was restored to an earlier
  // point.
  if (awaits_disk_ && context_.log.durable_position() >= frozen_at_ && anchor_.covers(frozen_index_) &&
      !context_.page_store.delays_checkpoint()) {
    awaits_disk_ = false;
    context_.index.persist();
  }
  keep_room();
}

// A program that is still writing would take the ballast's room too, so it is given up only for a trim,
// or for a rewrite that needs no more.
void Checkpointer::keep_room() {
  context_.log.keep_free(context_.held_disk.all_owed_bytes());
  const bool trim_waits =
      !context_.trims_awaiting_writes.empty() || context_.checkpoints_done < context_.checkpoints_wanted;
  ballast_released_ = trim_waits && (ballast_released_ || context_.log.full());
  const uint64_t lacked_bytes = context_.log.bytes_lacked_by_rewrite();
  ballast_lent_ = lacked_bytes > 0 && (ballast_lent_ || lacked_bytes <= ballast_.size_bytes());
  if (ballast_released_ || ballast_lent_) return context_.wake_at(ballast_.release());
  const uint64_t log_bytes = std::min(context_.log.stored_bytes() / 16, kMostUnwrittenLogBytes);
  // It stands in for the reserve. Any more, as for a backlog of postings, would be room that they need.
  context_.wake_at(
      ballast_.grow_to(checkpoint_bytes(context_.index) + log_bytes, context_.log.reserve_bytes()));
}

}  // namespace metalog::storage
