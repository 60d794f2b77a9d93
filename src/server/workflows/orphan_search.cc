#include "server/workflows/orphan_search.h"

#include "server/workflows/revocation.h"
#include "server/workflows/run_trace.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 50ms;
// A run with places makes few steps, so its claims are among a history's newest records.
constexpr uint32_t kNewestRecords = 64;
// Signals could keep overtaking a revocation.
constexpr size_t kTries = 4;
// Most waiters take an append, and their gates are shut meanwhile.
constexpr size_t kWaitersAtOnce = 256;

}  // namespace

void OrphanSearch::begin(const std::optional<Bids>& lost) {
  if (!context_.has_second_version()) return;
  bool has_gates = !lost;
  if (!lost) limits_.shut_all();
  for (const auto& [pool, bid] : lost.value_or(Bids())) has_gates |= bid.asks > 0 && limits_.shut(pool);
  // The workflows that were being searched may have moved again.
  if (!has_gates && !search_) return;
  const Time now = context_.now();
  // One that was never heard may have had any partition.
  const Time since = !lost ? Time() : search_ ? search_->since : now;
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
    table.for_each([&](Table::Handle handle) {
      if (const auto gate = limits_.shut_gate_of({partition->shard(), handle}))
        search_->waiters.push_back({.id = std::string(table.at(handle).id()),
                                    .gate = *gate,
                                    .places = table.limit_wait(handle)->places});
    });
  }
  const auto read = [this](size_t index, const FanOut::Finish& finish) {
    read_history(search_->waiters[index], kNewestRecords + 2 * search_->waiters[index].places, kTries,
                 finish);
  };
  const auto tell = [this](const auto& /*none*/) {
    limits_.orphans().bequeath(search_->found,
                               search_->lifetime.guard([this] { search_->stage = Stage::kDone; }));
  };
  FanOut::run(search_->waiters.size(), read, tell, kWaitersAtOnce);
}

void OrphanSearch::read_history(const Orphan& waiter, uint32_t records, size_t tries,
                                const FanOut::Finish& finish) {
  const auto on_page = [=, this](const Reply<client::Page>& page) {
    // A page that reaches what a checkpoint has released fails whole.
    if (!page && page.error().code == ErrorCode::kTrimmed && records > 1)
      return read_history(waiter, records * 2 / 3, tries, finish);
    if (!page || !check(waiter, *page)) return finish({});
    revoke_places(context_, waiter.id, page->first()->seq,
                  search_->lifetime.guard([=, this](bool was_overtaken) {
                    was_overtaken&& tries > 1 ? read_history(waiter, records, tries - 1, finish) : finish({});
                  }));
  };
  context_.log.read({.tag = waiter.id, .limit = records, .backward = true}, search_->lifetime.guard(on_page));
}

bool OrphanSearch::check(Orphan waiter, const client::Page& newest) {
  std::deque<client::Record> records;
  for (const client::Record& record : newest) {
    if (record.tag == waiter.id) records.push_front(record);
  }
  // Only a run that follows a suspension with a limit can have places.
  RunTrace trace{.has_ended = !newest.more};
  for (const client::Record& record : records) {
    trace.take(record);
    if (record.id.starts_with(kSuspendPrefix)) trace.has_ended = Suspension::parse(record.data).limit.empty();
    if (record.id.starts_with(kFailurePrefix)) trace.claims.clear();
  }
  waiter.after = UINT64_MAX;
  for (const auto& [step, claim] : trace.claims) {
    waiter.after = std::min(waiter.after, claim.seq - 1);
    waiter.until_ms = std::max<uint64_t>(waiter.until_ms, claim.time_ms + hooks_.timeout_of(waiter.id) / 1ms);
  }
  waiter.places = std::min<size_t>(waiter.places, trace.claims.size());
  if (waiter.until_ms <= context_.log_time_ms()) return !newest.empty() && !trace.has_ended;
  search_->found.push_back(std::move(waiter));
  return false;
}

}  // namespace metalog::dispatcher
