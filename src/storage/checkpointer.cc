#include "storage/checkpointer.h"

namespace metalog::storage {

std::vector<SavedReplica> Checkpointer::saved() const {
  return decode<std::vector<SavedReplica>>(context_.index.checkpoint_state())
      .value_or(std::vector<SavedReplica>());
}

void Checkpointer::note_progress() {
  if (!awaits_log_ && !context_.index.checkpoint_running())
    context_.checkpoints_done = context_.checkpoints_begun;
}

void Checkpointer::poll() {
  const bool wanted = context_.checkpoints_wanted > context_.checkpoints_begun ||
                      context_.index.wants_checkpoint() ||
                      context_.counters.logged_bytes - frozen_bytes_ >= interval_bytes_;
  if (wanted && context_.checkpoints_done == context_.checkpoints_begun) {
    ++context_.checkpoints_begun;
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
