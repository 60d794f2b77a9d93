#include "storage/checkpointer.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kBusyBytes = 16 * kMiB;
constexpr Duration kLongestDelay = 1s;

}  // namespace

std::vector<SavedReplica> Checkpointer::saved() const {
  return decode<std::vector<SavedReplica>>(context_.index.checkpoint_state())
      .value_or(std::vector<SavedReplica>());
}

void Checkpointer::note_progress() {
  if (!awaits_log_ && !context_.index.checkpoint_running())
    context_.checkpoints_done = context_.checkpoints_begun;
}

// A trim makes every loop ask at once, and their index files together would hold up the logs' syncs. So a
// busy loop waits for a while of its own choosing.
bool Checkpointer::is_due() {
  const uint64_t logged_bytes = context_.counters.logged_bytes - frozen_bytes_;
  if (context_.index.wants_checkpoint() || logged_bytes >= interval_bytes_) return true;
  if (context_.checkpoints_wanted <= context_.checkpoints_begun) return false;
  if (logged_bytes < kBusyBytes || context_.log.full()) return true;
  if (begin_at_ == kNever) begin_at_ = context_.env.now + context_.env.random.between(0s, kLongestDelay);
  return context_.due(begin_at_);
}

void Checkpointer::poll() {
  if (context_.checkpoints_done == context_.checkpoints_begun && is_due()) {
    ++context_.checkpoints_begun;
    begin_at_ = kNever;
    context_.index.freeze(encoded(save_()));
    frozen_at_ = context_.log.end_position();
    frozen_bytes_ = context_.counters.logged_bytes;
    awaits_log_ = true;
  }
  // Other replicas may have made a record durable, and so ordered, before this one did.
  if (awaits_log_ && context_.log.durable_position() >= frozen_at_) {
    awaits_log_ = false;
    context_.index.persist();
  }
}

}  // namespace metalog::storage
