#include "server/storage/links/kept_outcomes.h"

namespace metalog::storage {
namespace {

// If every replica asked every shard at once, the loops would stall. So each asks the next shard in turn,
// after this time or so many new runs.
constexpr Duration kAskInterval = 100ms;
constexpr size_t kRunsPerQuestion = 32;

SeqNum last_of(const OutcomeRun& run) { return run.outcome.seq + (std::max(run.count, 1U) - 1); }

}  // namespace

KeptOutcomes::KeptOutcomes(Context& context, ShardId home, const SavedOutcomes& saved)
    : context_(context), home_(home), dropped_(saved.dropped), asked_at_(context.env.now) {
  const ShardId shards = context.state().shard_count();
  for (ShardId shard = 0; saved.lacking_through != SeqNum() && shard < shards; ++shard) {
    if (shard == home) continue;
    runs_[shard].push_back({.shard = shard, .outcome = {saved.lacking_through}});
    ++lacking_;
  }
  for (const OutcomeRun& run : saved.runs) {
    if (run.shard < shards && run.count > 0) runs_[run.shard].push_back(run);
  }
}

SavedOutcomes KeptOutcomes::save() const {
  SavedOutcomes saved{dropped_};
  for (const auto& [shard, runs] : runs_) {
    const bool lacks = !runs.empty() && runs.front().count == 0;
    if (lacks) saved.lacking_through = runs.front().outcome.seq;
    saved.runs.insert(saved.runs.end(), runs.begin() + (lacks ? 1 : 0), runs.end());
  }
  return saved;
}

// The base has not moved while any outcome was lacking, and older versions moved it only past closed links.
SavedOutcomes KeptOutcomes::below(const TruncationPoint& base) const {
  SavedOutcomes saved = save();
  saved.lacking_through = {};
  std::erase_if(saved.runs, [&](const OutcomeRun& run) { return run.outcome.seq > base.max_seq; });
  return saved;
}

void KeptOutcomes::add(Ordinal record, const Attempt& attempt, ShardId shard) {
  CHECK(shard != home_ && (unsettled_.empty() || unsettled_.back().record <= record));
  unsettled_.push_back({record, attempt, shard});
}

void KeptOutcomes::truncate(Ordinal end) {
  while (!unsettled_.empty() && unsettled_.back().record >= end) unsettled_.pop_back();
}

// The records of an atomic append have their attempts and their numbers in a row, so they share a run.
void KeptOutcomes::settle(Ordinal end, const SeqRange& seq_range) {
  std::optional<Unsettled> first;
  for (Ordinal last; !unsettled_.empty() && unsettled_.front().record < end; unsettled_.pop_front()) {
    const Unsettled& next = unsettled_.front();
    const bool continues = first && next.record <= last + 1 &&
                           next.attempt.counter - first->attempt.counter == next.record - first->record;
    if (!continues) first = next;
    last = next.record;
    const OutcomeRun run{next.shard, first->attempt, static_cast<uint32_t>(last - first->record + 1),
                         Outcome{seq_range.seq_of(first->record), seq_range.time_ms}};
    std::vector<OutcomeRun>& runs = runs_[next.shard];
    // What was copied from a peer may reach past this record.
    if (runs.empty() || runs.back().outcome.seq < run.outcome.seq) {
      runs.push_back(run);
      ++added_;
    } else if (runs.back().attempt == run.attempt) {
      runs.back().count = std::max(runs.back().count, run.count);
    }
  }
}

std::optional<Outcome> KeptOutcomes::find(ShardId shard, const Attempt& attempt) const {
  const auto found = runs_.find(shard);
  if (found == runs_.end()) return std::nullopt;
  for (const OutcomeRun& run : found->second) {
    const uint64_t place = attempt.counter - run.attempt.counter;
    if (place < run.count && run.attempt.epoch == attempt.epoch)
      return Outcome{run.outcome.seq + place, run.outcome.time_ms};
  }
  return std::nullopt;
}

size_t KeptOutcomes::size() const {
  size_t count = 0;
  for (const auto& [shard, runs] : runs_) count += runs.size();
  return count;
}

void KeptOutcomes::poll() {
  const bool is_time = context_.env.now >= asked_at_ + kAskInterval;
  if (runs_.empty() || (!is_time && added_ < kRunsPerQuestion)) return;
  auto all = runs_.extract_sequence();
  for (auto& [shard, runs] : all) drop(runs, context_.closed_links[shard]);
  all.erase(std::remove_if(all.begin(), all.end(), [](const auto& item) { return item.second.empty(); }),
            all.end());
  runs_.adopt_sequence(boost::container::ordered_unique_range, std::move(all));
  // Nothing is freed while some outcomes are lacking, so that is hurried.
  ask(std::max(std::exchange(added_, 0) / kRunsPerQuestion, lacks_some() ? kRunsPerQuestion : 1));
}

void KeptOutcomes::ask(size_t questions) {
  asked_at_ = context_.env.now;
  for (size_t left = std::min(questions, runs_.size()); left > 0; --left) {
    const auto next = runs_.upper_bound(asked_);
    asked_ = (next != runs_.end() ? next : runs_.begin())->first;
    const Address primary = context_.state().shard(asked_).primary;
    const Way way = unanswered_.insert(asked_).second ? Way::kRiding : Way::kDirect;
    if (primary != Address{}) context_.send(primary, asked_, way, AskClosed{asked_, home_, way});
  }
}

void KeptOutcomes::on_closed(const TellClosed& told) {
  unanswered_.erase(told.shard);
  const auto found = runs_.find(told.shard);
  if (found == runs_.end()) return;
  drop(found->second, {told.through, told.index});
  Closed& known = context_.closed_links[told.shard];
  if (told.through_of_all > known.through) known = {told.through_of_all, told.index};
}

void KeptOutcomes::drop(std::vector<OutcomeRun>& runs, const Closed& closed) {
  auto run = runs.begin();
  for (; run != runs.end() && last_of(*run) <= closed.through; ++run) {
    dropped_ = {std::max(dropped_.through, last_of(*run)), std::max(dropped_.closed_by, closed.index)};
    lacking_ -= run->count == 0 ? 1 : 0;
  }
  runs.erase(runs.begin(), run);
}

}  // namespace metalog::storage
