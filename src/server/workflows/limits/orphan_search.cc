#include "server/workflows/limits/orphan_search.h"

#include "server/workflows/limits/revocation.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 50ms;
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
  const Time since = !lost ? Time() : search_ ? search_->since : now - context_.longest_timeout;
  search_ = Search{since, has_gates ? now + context_.longest_timeout : search_->until};
  context_.after(kPeriod, search_->lifetime.guard([this] { go_on(); }));
}

// Each dispatcher that starts searches, and an erasure must not make every restart stop the limits.
bool OrphanSearch::is_searching() const {
  return search_ && (search_->stage != Stage::kDone ||
                     (context_.log_time_ms() < search_->blind_until_ms && hooks_.may_have_lost_calls()));
}

void OrphanSearch::go_on() {
  if (context_.now() >= search_->until || (!is_searching() && hooks_.have_all_searched())) {
    search_.reset();
    limits_.read_lost_places();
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
    if (partition && partition->is_ready() && partition->ready_since() >= search_->since)
      add_candidates(*partition);
  }
  const auto read = [this](size_t index, const FanOut::Finish& finish) {
    read_history(search_->candidates[index], finish);
  };
  FanOut::run(
      search_->candidates.size(), read, [this](const auto& /*none*/) { tell(take_found()); },
      kHistoriesAtOnce);
}

// A workflow that this dispatcher has called is one too, since the lost one's run may go on beside that.
void OrphanSearch::add_candidates(const Partition& partition) {
  const Table& table = partition.table();
  search_->hasher = table.hasher();
  const auto is_recent = [&](Bytes id, uint64_t time_ms) {
    return time_ms + hooks_.timeout_of(id) / 1ms > context_.log_time_ms();
  };
  std::map<Bytes, uint64_t> departed;
  for (const auto& [id, time_ms] : partition.departures().entries()) {
    if (limits_.may_be_shut_for(id) && is_recent(id, time_ms)) departed.emplace(id, time_ms);
  }
  table.for_each([&](Table::Handle handle) {
    const Workflow& workflow = table.at(handle);
    const Bytes id = workflow.id();
    if (!limits_.may_be_shut_for(id)) return;
    const LimitWait* wait = table.limit_wait(handle);
    const bool is_at_gate = wait != nullptr && limits_.shut_gate(id, wait->name, table.hasher());
    // It may have dropped a step that is still running, and have gone on to another wait.
    const bool was_active =
        workflow.phase < Phase::kLost && is_recent(id, (workflow.active_s + uint64_t{1}) * 1000);
    const auto left = departed.extract(id);
    // An erasure may have taken the note that named a lost one's limit.
    if (left || is_at_gate || was_active || workflow.phase == Phase::kLost)
      search_->candidates.push_back({std::string(id), is_at_gate, left ? left.mapped() : UINT64_MAX});
  });
  for (const auto& [id, time_ms] : departed) search_->candidates.push_back({std::string(id), false, time_ms});
}

// It insists, since the search ends anyway once the calls have timed out.
void OrphanSearch::read_history(const Candidate& candidate, const FanOut::Finish& finish) {
  const auto again = search_->lifetime.guard([=, this] { read_history(candidate, finish); });
  const auto on_read = [=, this](const Reply<LimitedCalls>& calls) {
    if (!calls) return context_.after(Context::kPause, again);
    const auto on_revoked = [=, this](bool is_revoked) {
      if (!is_revoked) return again();
      note_gaps(candidate, *calls);
      list(candidate.id, *calls);
      finish({});
    };
    if (!candidate.is_at_gate || !calls->awaits_place) return on_revoked(true);
    revoke_places(context_, candidate.id, calls->last, context_.log_time_ms(),
                  search_->lifetime.guard(on_revoked));
  };
  read_limited_calls(context_, candidate.id, hooks_.timeout_of(candidate.id),
                     search_->lifetime.guard(on_read));
}

// A history that begins after its workflow's departure is that of a later one, whose tag was forgotten.
void OrphanSearch::note_gaps(const Candidate& candidate, const LimitedCalls& calls) {
  const uint64_t kept_from_ms = std::min(calls.oldest_ms, context_.log_time_ms());
  if (calls.lost_before == 0 && kept_from_ms <= candidate.departed_ms) return;
  search_->blind_until_ms =
      std::max<uint64_t>(search_->blind_until_ms, kept_from_ms + hooks_.timeout_of(candidate.id) / 1ms);
}

void OrphanSearch::list(const std::string& id, const LimitedCalls& calls) {
  for (const auto& [suspension, admission] : calls.admissions) {
    const auto gate = limits_.shut_gate(id, LimitName::of(admission.limit, search_->hasher), search_->hasher);
    // Twins may each have places, and this dispatcher counts its own calls itself.
    const auto unnamed = std::ranges::count(admission.claims, 0U, &RunTrace::Claim::place);
    const auto named = std::ranges::count_if(
        admission.claims, [&](const auto& it) { return it.place != 0 && !hooks_.is_own(it.place); });
    const auto places = static_cast<uint32_t>(named + std::min<int64_t>(unnamed, admission.places));
    if (!gate || places == 0) continue;
    search_->places[gate->key] = gate->concurrency;
    search_->found.push_back({id, admission.claims.front().seq - 1, gate->key, places, admission.until_ms});
  }
}

void OrphanSearch::tell(const std::vector<Orphan>& found) {
  limits_.orphans().bequeath(found, search_->lifetime.guard([=, this](bool is_listed) {
    if (is_listed) return void(search_->stage = Stage::kDone);
    context_.after(Context::kPause, search_->lifetime.guard([=, this] { tell(found); }));
  }));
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
