#include "storage/replica/kept_fates.h"

namespace metalog::storage {
namespace {

// If every replica asked every shard at once, the loops would stall. So each asks the next shard in turn,
// after this time or so many new runs.
constexpr Duration kAskInterval = 100ms;
constexpr size_t kRunsPerQuestion = 32;

SeqNum last_of(const FateRun& run) { return run.fate.seq + (std::max(run.count, 1U) - 1); }

}  // namespace

KeptFates::KeptFates(Context& context, ShardId home, const SavedFates& saved)
    : context_(context), home_(home), dropped_(saved.dropped), asked_at_(context.env.now) {
  const ShardId shards = context.state().shard_count();
  for (const FateRun& run : saved.runs) {
    if (run.shard < shards && run.count > 0) runs_[{run.shard, run.attempt}] = run;
  }
  for (ShardId shard = 0; saved.lacking_through != SeqNum() && shard < shards; ++shard) {
    if (shard == home) continue;
    runs_[first_key(shard)] = {.shard = shard, .fate = {saved.lacking_through}};
    ++lacking_;
  }
}

SavedFates KeptFates::save() const {
  SavedFates saved{dropped_};
  for (const auto& [key, run] : runs_) {
    if (run.count == 0) saved.lacking_through = run.fate.seq;
    if (run.count > 0) saved.runs.push_back(run);
  }
  return saved;
}

// The base has not moved while any fate was lacking, and older versions moved it only past closed links.
SavedFates KeptFates::below(const Landmark& base) const {
  SavedFates saved = save();
  saved.lacking_through = {};
  std::erase_if(saved.runs, [&](const FateRun& run) { return run.fate.seq > base.max_seq; });
  return saved;
}

void KeptFates::add(Ordinal record, const Attempt& attempt, ShardId shard) {
  CHECK(shard != home_ && (unsettled_.empty() || unsettled_.back().record <= record));
  unsettled_.push_back({record, attempt, shard});
}

void KeptFates::truncate(Ordinal end) {
  while (!unsettled_.empty() && unsettled_.back().record >= end) unsettled_.pop_back();
}

// The records of an atomic append have their attempts and their numbers in a row, so they share a run.
void KeptFates::settle(Ordinal end, const Streak& streak) {
  std::optional<Unsettled> first;
  for (Ordinal last; !unsettled_.empty() && unsettled_.front().record < end; unsettled_.pop_front()) {
    const Unsettled& next = unsettled_.front();
    const bool continues = first && next.record <= last + 1 &&
                           next.attempt.counter - first->attempt.counter == next.record - first->record;
    if (!continues) first = next;
    last = next.record;
    const auto [run, is_new] = runs_.insert_or_assign(
        {next.shard, first->attempt},
        FateRun{next.shard, first->attempt, static_cast<uint32_t>(last - first->record + 1),
                Fate{streak.seq_of(first->record), streak.time_ms}});
    added_ += is_new ? 1 : 0;
  }
}

std::optional<Fate> KeptFates::find(ShardId shard, const Attempt& attempt) const {
  const auto later = runs_.upper_bound({shard, attempt});
  if (later == runs_.begin()) return std::nullopt;
  const FateRun& run = std::prev(later)->second;
  const uint64_t place = attempt.counter - run.attempt.counter;
  if (run.shard != shard || run.attempt.epoch != attempt.epoch || place >= run.count) return std::nullopt;
  return Fate{run.fate.seq + place, run.fate.time_ms};
}

void KeptFates::poll() {
  const bool is_time = context_.env.now >= asked_at_ + kAskInterval;
  if (runs_.empty() || (!is_time && added_ < kRunsPerQuestion)) return;
  // Nothing is freed while some fates are lacking, so that is hurried.
  size_t questions = std::max(added_ / kRunsPerQuestion, lacks_some() ? kRunsPerQuestion : 1);
  added_ = 0;
  asked_at_ = context_.env.now;
  for (const ShardId first = next_after(asked_); questions > 0; --questions) {
    asked_ = next_after(asked_);
    const Address primary = context_.state().shard(asked_).primary;
    if (primary != Address{}) context_.send(primary, AskClosed{asked_, home_});
    if (next_after(asked_) == first) return;
  }
}

ShardId KeptFates::next_after(ShardId shard) const {
  const auto next = runs_.lower_bound(first_key(shard + 1));
  return (next != runs_.end() ? next : runs_.begin())->second.shard;
}

void KeptFates::on_closed(const TellClosed& told) {
  auto run = runs_.lower_bound(first_key(told.shard));
  while (run != runs_.end() && run->second.shard == told.shard) {
    const SeqNum last = last_of(run->second);
    if (last > told.through) {
      ++run;
      continue;
    }
    dropped_ = {std::max(dropped_.through, last), std::max(dropped_.closed_by, told.index)};
    lacking_ -= run->second.count == 0 ? 1 : 0;
    run = runs_.erase(run);
  }
}

}  // namespace metalog::storage
