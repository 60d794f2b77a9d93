#include "server/workflows/orphan_search.h"

#include "server/workflows/revocation.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 50ms;
// Signals could keep overtaking a revocation.
constexpr size_t kTries = 4;
// Most waiters take an append, and their gates are shut meanwhile.
constexpr size_t kHistoriesAtOnce = 256;

}  // namespace

void OrphanSearch::begin(const std::optional<Bids>& lost) {
  bool has_gates = !lost;
  if (!lost) limits_.shut_all();
  for (const auto& [pool, bid] : lost.value_or(Bids())) has_gates |= bid.asks > 0 && limits_.shut(pool);
  // The workflows that were being searched may have moved again.
  if (!has_gates && !search_) return;
  const Time now = context_.now();
  // One that was never heard may have had any partition. Calls stay open when their partition moves.
  const Time since = !lost ? Time() : search_ ? search_->since : now - hooks_.timeout_of({});
  search_ = Search{since, has_gates ? now + hooks_.timeout_of({}) : search_->until};
  context_.after(kPeriod, search_->lifetime.guard([this] { go_on(); }));
}

void OrphanSearch::go_on() {
  if (context_.now() >= search_->until || (search_->stage == Stage::kDone && hooks_.have_all_searched())) {
    search_.reset();
    limits_.orphans().read();
    return limits_.open_all();
  }
  const auto is_loading = [](const auto& it) { return it && it->is_owned() && !it->is_ready(); };
  if (search_->stage == Stage::kAwaitingTables && hooks_.knows_members() &&
      std::ranges::none_of(partitions_, is_loading))
    read_histories();
  context_.after(kPeriod, search_->lifetime.guard([this] { go_on(); }));
}

void OrphanSearch::read_histories() {
  search_->stage = Stage::kReading;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready() || partition->ready_since() < search_->since) continue;
    const Table& table = partition->table();
    search_->hasher = table.hasher();
    table.for_each([&](Table::Handle handle) {
      const Workflow& workflow = table.at(handle);
      // This dispatcher counts its own calls itself.
      if (workflow.activity == Activity::kCalled || !limits_.may_be_shut_for(workflow.id())) return;
      const LimitWait* wait = table.limit_wait(handle);
      // It may have dropped a step that is still running, and have gone on to another wait.
      const bool is_recent =
          (workflow.active_s + uint64_t{1}) * 1000 + hooks_.timeout_of(workflow.id()) / 1ms >
          context_.log_time_ms();
      const bool is_at_gate = wait != nullptr && limits_.shut_gate(workflow.id(), wait->name, table.hasher());
      if (is_at_gate || (is_recent && workflow.phase < Phase::kLost))
        search_->candidates.push_back({std::string(workflow.id()), is_at_gate});
    });
  }
  const auto read = [this](size_t index, const FanOut::Finish& finish) {
    read_history(search_->candidates[index], kTries, finish);
  };
  const auto tell = [this](const auto& /*none*/) {
    limits_.orphans().bequeath(take_found(),
                               search_->lifetime.guard([this] { search_->stage = Stage::kDone; }));
  };
  FanOut::run(search_->candidates.size(), read, tell, kHistoriesAtOnce);
}

void OrphanSearch::read_history(const Candidate& candidate, size_t tries, const FanOut::Finish& finish) {
  const auto on_read = [=, this](const LimitedCalls& calls) {
    const auto on_revoked = [=, this](bool was_overtaken) {
      if (was_overtaken && tries > 1) return read_history(candidate, tries - 1, finish);
      list(candidate.id, calls);
      finish({});
    };
    if (!candidate.is_at_gate || !calls.awaits_place) return on_revoked(false);
    revoke_places(context_, candidate.id, calls.last, search_->lifetime.guard(on_revoked));
  };
  read_limited_calls(context_, candidate.id, hooks_.timeout_of(candidate.id),
                     search_->lifetime.guard(on_read));
}

void OrphanSearch::list(const std::string& id, const LimitedCalls& calls) {
  for (const auto& [limit, under] : calls.by_limit) {
    const auto gate = limits_.shut_gate(id, LimitName::of(limit, search_->hasher), search_->hasher);
    if (!gate) continue;
    search_->places[gate->key] = gate->concurrency;
    search_->found.push_back({id, under.after, gate->key, under.places, under.until_ms});
  }
}

// Some of these calls may be over. A gate has no more than its places to lose, and the list must fit a
// record. So it keeps the calls that may last longest, which outlast any that it leaves out.
std::vector<Orphan> OrphanSearch::take_found() {
  std::ranges::stable_sort(search_->found, std::greater(), &Orphan::until_ms);
  std::vector<Orphan> kept;
  for (Orphan& orphan : std::exchange(search_->found, {})) {
    uint32_t& left = search_->places.at(orphan.gate);
    if (left == 0) continue;
    left -= std::min(left, orphan.places);
    kept.push_back(std::move(orphan));
  }
  return kept;
}

}  // namespace metalog::dispatcher
