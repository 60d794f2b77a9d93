#include "server/workflows/calls/dispatcher.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kErasuresPeriod = 500ms;
// A node that stops waits only a second for its dispatcher.
constexpr Duration kLongestBequeathing = 500ms;

}  // namespace

Dispatcher::Dispatcher(World world, Options options) : context_(std::move(world), std::move(options)) {}

void Dispatcher::set_functions(const std::vector<Function>& functions, uint64_t as_of) {
  functions_as_of_ = as_of;
  if (functions == functions_) return;
  if (!std::exchange(functions_, functions)) ask_for_partitions();
  calls_.set_functions(functions);
  function_reach_.set_functions(functions);
  if (roster_) roster_->note_new_pools();
}

void Dispatcher::set_limits(const std::vector<Limit>& limits) {
  if (std::exchange(limits_, limits) == limits) return;
  calls_.set_limits(limits);
  pace_sweep_.set_limits(limits);
}

void Dispatcher::ask_for_partitions() {
  context_.log.partitions([this](const Reply<std::string>& reply) {
    auto layout = reply ? decode<wire::Partitions>(*reply) : std::nullopt;
    if (!layout) return context_.after(Context::kPause / 4, [this] { ask_for_partitions(); });
    if (leaving_ != Leaving::kNo) return;
    layout_ = std::move(*layout);
    partitions_.resize(layout_.note_tags.size());
    const size_t seats = std::min(context_.options.most_seats, partitions_.size());
    roster_.emplace(context_, pools_, seats, layout_.note_tags,
                    Roster::Hooks{.describe = [this](Beat& beat) { describe(beat); },
                                  .on_change = [this] { take_seat(); },
                                  .on_others_beat = std::bind_front(&Dispatcher::on_others_beat, this),
                                  .on_loss = std::bind_front(&Dispatcher::on_loss, this)});
    ask_for_erasures();
  });
}

// An erasure is an entry of the metalog, and makes no note.
void Dispatcher::ask_for_erasures() {
  uint64_t after = UINT64_MAX;
  for (const auto& partition : partitions_) {
    if (partition && partition->is_ready()) after = std::min(after, partition->erasures());
  }
  context_.log.erasures(after, [this, after](const Reply<std::string>& reply) {
    context_.after(kErasuresPeriod, [this] { ask_for_erasures(); });
    const auto erased = reply ? decode<wire::ErasedTags>(*reply) : std::nullopt;
    if (!erased) return;
    roster_->note_erasures(erased->last());
    if (erased->trimmed_before.value <= 1) roster_->note_that_nothing_is_trimmed();
    sweep_.note_trim(erased->trimmed_before.value);
    for (const auto& partition : partitions_) {
      if (partition && partition->is_ready() && partition->erasures() >= after)
        partition->take_erasures(*erased);
    }
  });
}

std::vector<bool> Dispatcher::share_among(const std::vector<std::string>& members) const {
  std::vector<bool> share(partitions_.size());
  if (std::ranges::count(members, context_.options.name) == 0 || leaving_ != Leaving::kNo) return share;
  const std::vector<size_t> owners = assign_partitions(share.size(), members);
  for (size_t shard = 0; shard < share.size(); ++shard)
    share[shard] = members[owners[shard]] == context_.options.name && !layout_.note_tags[shard].empty();
  return share;
}

// A large table takes a second to load, so that begins before its dispatcher is dropped.
void Dispatcher::take_seat() {
  const std::vector<bool> owned = share_among(roster_->active());
  const std::vector<bool> expected = share_among(roster_->expected());
  bool has_changed = false;
  for (size_t shard = 0; shard < partitions_.size(); ++shard) {
    std::unique_ptr<Partition>& partition = partitions_[shard];
    const bool was_owned = partition && partition->is_owned();
    has_changed |= owned[shard] != was_owned;
    if (partition && !owned[shard] && (was_owned || !expected[shard])) {
      if (was_owned) calls_.forget(shard);
      partition.reset();
    }
    if (!partition && (owned[shard] || expected[shard])) load(shard);
    if (owned[shard]) partition->own();
  }
  if (!roster_->seat()) return;
  calls_.look_for_orphans();
  calls_.set_seats(roster_->active().size());
  if (!has_changed) return;
  orphan_search_.note_new_partitions();
  context_.report(Severity::kInfo,
                  text("dispatching workflows, with ", std::count(owned.begin(), owned.end(), true),
                       " of the ", owned.size(), " partitions"));
}

void Dispatcher::on_loss(const std::optional<Bids>& bids) {
  // The others read it when they get a seat. Else each engine would read it for each that falls silent.
  if (roster_->seat()) calls_.limits().loan_book().read();
  orphan_search_.begin(bids);
}

void Dispatcher::on_others_beat(const Beat& beat) {
  function_reach_.on_beat(beat);
  if (!beat.unreached.empty() || errand_runner_.is_busy()) post_.listen(roster_->position());
}

void Dispatcher::on_letter(const ErrandLetter& letter, uint64_t time_ms) {
  errands_.on_letter(letter);
  errand_runner_.on_letter(letter, time_ms);
}

void Dispatcher::load(ShardId shard) {
  Partition::Listener& listener = *this;
  partitions_[shard] = std::make_unique<Partition>(context_, census_, listener, layout_, shard);
}

void Dispatcher::on_left_behind(Partition& partition) {
  const ShardId shard = partition.shard();
  calls_.forget(shard);
  load(shard);
  partitions_[shard]->own();
}

Time Dispatcher::poll() {
  // A record from before a skip may have set the estimate back.
  if (context_.skip_to) context_.raise_log_time(context_.wall_clock_ms());
  if (roster_) roster_->set_cut_off(reach_.is_cut_off());
  calls_.limits().set_sure_of_places(roster_ ? roster_->sure_until() : Time());
  context_.run_timers();
  // While it is cut off, others take over, and its calls would come on top of theirs.
  const bool may_call = roster_ && roster_->is_in_touch() && !needs_functions() && leaving_ == Leaving::kNo;
  if (may_call && context_.now() < roster_->sure_until()) errand_runner_.start_ordered();
  const Time next = calls_.poll(may_call);
  return std::min({next, roster_ ? roster_->hurry() : kNever, context_.next_timer()});
}

bool Dispatcher::hand_over() {
  if (leaving_ == Leaving::kNo) {
    leaving_ = roster_ ? Leaving::kBequeathing : Leaving::kTold;
    calls_.bequeath([this](bool is_listed) { leave(is_listed); });
    context_.after(kLongestBequeathing, [this] { leave(false); });
  }
  return leaving_ == Leaving::kTold;
}

void Dispatcher::leave(bool has_listed_calls) {
  if (leaving_ != Leaving::kBequeathing) return;
  leaving_ = Leaving::kTelling;
  roster_->leave(has_listed_calls, [this] { leaving_ = Leaving::kTold; });
}

size_t Dispatcher::count(Phase phase) const {
  size_t sum = 0;
  for (const auto& partition : partitions_) sum += partition ? partition->table().count(phase) : 0;
  return sum;
}

void Dispatcher::describe(Beat& beat) {
  beat.counts = {count(Phase::kRunning), count(Phase::kWaiting), count(Phase::kRetrying)};
  for (const Function& function : *functions_) {
    std::vector<std::string>& prefixes = function.is_paused ? beat.paused : beat.functions;
    if (std::ranges::count(prefixes, function.prefix) == 0) prefixes.push_back(function.prefix);
  }
  function_reach_.describe(beat);
  beat.boot = context_.boot;
  beat.runs_errands = errand_runner_.is_busy();
  beat.is_searching = orphan_search_.is_searching();
  if (LateSchedule late = calls_.scheduler().latest(); late.late_ms > LateSchedule::kOverdueMs)
    beat.overdue = std::move(late);
  if (!roster_->seat()) return;
  Progress progress{UINT64_MAX, UINT64_MAX, calls_.is_busy() ? 0 : Workflow::kNoTime};
  for (const auto& partition : partitions_) {
    if (!partition) continue;
    if (!partition->is_whole()) return;
    const Table& table = partition->table();
    const bool is_busy = table.active() > 0 || (!table.wall_timers().empty() && context_.is_log_ahead());
    progress = {std::min(progress.notes, partition->position()),
                std::min(progress.erasures, partition->erasures()),
                std::min(progress.due_ms, is_busy ? 0 : table.first_due_ms())};
  }
  beat.progress = progress;
}

void Dispatcher::describe(Health& health) const {
  size_t owned = 0;
  size_t ready = 0;
  size_t memory_bytes = 0;
  for (const auto& partition : partitions_) {
    if (!partition) continue;
    ++owned;
    ready += partition->is_whole() ? 1 : 0;
    memory_bytes += partition->table().memory_bytes();
  }
  health.gauge("dispatcher_partitions", "Partitions of the workflows that this dispatcher serves.", ready);
  health.gauge("dispatcher_loading_partitions", "Partitions that it is taking over.", owned - ready);
  health.gauge("dispatcher_running_workflows", "Its workflows that are being called, or will be.",
               count(Phase::kRunning));
  health.gauge("dispatcher_waiting_workflows", "Its workflows that wait for a signal or a timer.",
               count(Phase::kWaiting));
  health.gauge("dispatcher_retrying_workflows", "Its workflows whose last call failed.",
               count(Phase::kRetrying));
  health.gauge("dispatcher_schedule_delay_seconds", "How long its most overdue schedule has been due.",
               calls_.scheduler().latest().late_ms / 1000);
  health.gauge("dispatcher_table_bytes", "The memory that those workflows take.", memory_bytes);
  health.counter("dispatcher_log_errors_total", "Its requests to the log that failed.", context_.log_errors);
  calls_.describe(health);
}

}  // namespace metalog::dispatcher
