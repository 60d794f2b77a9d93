#include "server/workflows/calls/trim_sweep.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPauseBetweenChecks = 2ms;
constexpr int kRestForEachMomentOfWork = 4;

}  // namespace

void TrimSweep::note_trim(uint64_t before) {
  trimmed_before_ = std::max(trimmed_before_, before);
  // A partition that has nothing to check takes no time.
  for (size_t left = partitions_.size(); left > 0 && !under_way_ && context_.now() >= rest_until_; --left) {
    shard_ = (shard_ + 1) % partitions_.size();
    const Partition* partition = partitions_[shard_].get();
    if (partition == nullptr || !partition->is_whole() || partition->swept_before >= trimmed_before_)
      continue;
    under_way_ = true;
    began_ = context_.now();
    point_ = trimmed_before_;
    cursor_ = 0;
    go_on();
  }
}

Partition* TrimSweep::swept() const {
  Partition* partition = partitions_[shard_].get();
  return partition != nullptr && partition->ready_since() <= began_ ? partition : nullptr;
}

void TrimSweep::go_on() {
  if (Partition* partition = swept()) {
    while (const auto handle = partition->table().first_from(cursor_)) {
      cursor_ = *handle + 1;
      // Its input lies just before its start.
      const Workflow& workflow = partition->table().at(*handle);
      if (workflow.phase != Phase::kLost && workflow.started <= point_ && !is_schedule(workflow.id()))
        return check({std::string(workflow.id()), workflow.started});
    }
    partition->swept_before = point_;
  }
  under_way_ = false;
  const Duration rest = kRestForEachMomentOfWork * (context_.now() - began_);
  if (rest < kPauseBetweenChecks) return;
  rest_until_ = context_.now() + rest;
  context_.after(rest, [this] { note_trim(0); });
}

// Most still have their start, which is small. The others may have a checkpoint.
void TrimSweep::check(const Suspect& suspect) {
  if (suspect.started == 0 || suspect.started == point_) return check_history(suspect);
  context_.log.read({.tag = suspect.id, .after = suspect.started - 1, .upto = suspect.started, .limit = 1},
                    [this, suspect](const Reply<client::Page>& start) {
                      if (!start || start->empty()) return check_history(suspect);
                      context_.after(kPauseBetweenChecks, [this] { go_on(); });
                    });
}

void TrimSweep::check_history(const Suspect& suspect) {
  read_standing(context_.log, suspect.id, [this, suspect](const Reply<Standing>& standing) {
    Partition* partition = swept();
    if (partition != nullptr && !standing) return try_again(suspect, standing.error());
    context_.after(kPauseBetweenChecks, [this] { go_on(); });
    if (partition == nullptr || standing->state == Standing::State::kLive) return;
    // It may just have ended, or begun again.
    partition->after_notes([partition, suspect] {
      const auto handle = partition->table().find(suspect.id);
      if (handle && partition->table().at(*handle).started == suspect.started) partition->lose(*handle);
    });
  });
}

void TrimSweep::try_again(const Suspect& suspect, const client::Error& error) {
  context_.note_error(error);
  context_.after(Context::kPause, [this, suspect] { check_history(suspect); });
}

}  // namespace metalog::dispatcher
