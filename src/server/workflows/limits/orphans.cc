#include "server/workflows/limits/orphans.h"

#include <nlohmann/json.hpp>

#include "server/workflows/history/run_trace.h"

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orphan, id, after, gate, places, until_ms)

namespace {

constexpr Bytes kOrphansTag = "$workflows/orphans";
constexpr Duration kWatchPeriod = 500ms;
// They fit a record even if JSON needs six bytes for each byte of their IDs.
constexpr size_t kCallsInAList = 512;

std::vector<Orphan> parse(const client::Record& record) {
  try {
    return nlohmann::json::parse(record.data);
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

}  // namespace

// The trace covers the history up to `after`.
struct Orphans::Run : Orphan {
  RunTrace trace;
  bool keeps_workflow = true;
};

void Orphans::bequeath(const std::vector<Orphan>& calls, const std::function<void(bool)>& done) {
  const auto append_list = [this, calls](size_t index, const FanOut::Finish& finish) {
    const auto rest = std::span(calls).subspan(index * kCallsInAList);
    const nlohmann::json list = rest.first(std::min(rest.size(), kCallsInAList));
    append(list.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), client::Hold::kHold, finish);
  };
  FanOut::run((calls.size() + kCallsInAList - 1) / kCallsInAList, append_list,
              [done](const std::optional<client::Error>& error) { done(!error); });
}

// A full disk refuses a further hold, and a list that a trim may take is better than none.
void Orphans::append(const std::string& list, client::Hold hold, const FanOut::Finish& done) {
  context_.log.append_one({.tag = kOrphansTag, .data = list, .id = context_.fresh_id("calls/"), .hold = hold},
                          [=, this](const Reply<client::Appended>& reply) {
                            if (reply) return done({});
                            hold == client::Hold::kHold ? append(list, {}, done) : done(reply.error());
                          });
}

void Orphans::read() {
  ++reads_;
  read_until(context_.now() + context_.longest_timeout);
}

void Orphans::read_until(Time until) {
  const auto on_page = [this, until, from = position_](const Reply<client::Page>& page) {
    if (!page && (page.error().code != ErrorCode::kTrimmed || page.error().seq <= from + 1)) {
      context_.note_error(page.error());
      if (context_.now() >= until) return void(--reads_);
      return context_.after(Context::kPause, [this, until] { read_until(until); });
    }
    for (const client::Record& record : page ? *page : client::Page()) {
      if (record.seq <= position_) continue;
      std::ranges::for_each(parse(record), std::bind_front(&Orphans::adopt, this));
      last_held_ = record.seq;
    }
    position_ = std::max(position_, page ? page->next : page.error().seq - 1);
    if (!page || page->more) return read_until(until);
    --reads_;
    release_if_over();
  };
  context_.log.read({.tag = kOrphansTag, .after = position_}, on_page);
}

uint32_t Orphans::places_at(uint64_t gate) const {
  const auto found = places_.find(gate);
  return found == places_.end() ? 0 : found->second;
}

bool Orphans::has_run_of(Bytes id) const {
  const auto [first, last] = runs_.equal_range(id);
  return std::any_of(first, last, [](const auto& it) { return it.second->keeps_workflow; });
}

void Orphans::adopt(const Orphan& orphan) {
  if (orphan.places == 0 || orphan.until_ms <= context_.log_time_ms()) return;
  const auto run = std::make_shared<Run>(Run{orphan});
  runs_.emplace(orphan.id, run.get());
  places_[orphan.gate] += orphan.places;
  watch(run);
}

void Orphans::watch(const std::shared_ptr<Run>& run) {
  context_.log.read({.tag = run->id, .after = run->after}, [this, run](const Reply<client::Page>& page) {
    // Nothing then shows when its functions end.
    if (!page && page.error().code == ErrorCode::kTrimmed) run->keeps_workflow = false;
    if (page) {
      for (const client::Record& record : *page) {
        if (record.tag == run->id) run->trace.take(record);
      }
      run->after = page->next;
      if (page->more) return watch(run);
      if (run->trace.has_left_workflow()) run->keeps_workflow = false;
      if ((run->trace.has_ended || run->trace.has_failed) && run->trace.claims.empty()) return drop(*run);
      if (gives_way_to_copy(*run)) return drop(*run);
    }
    if (context_.log_time_ms() >= run->until_ms) return drop(*run);
    context_.after(kWatchPeriod, [this, run] { watch(run); });
  });
}

bool Orphans::gives_way_to_copy(const Run& run) {
  const auto [first, last] = runs_.equal_range(run.id);
  const auto copy = std::find_if(first, last, [&](const auto& it) {
    const Run& other = *it.second;
    return &other != &run && other.gate == run.gate && other.places >= run.places &&
           !run.trace.claims.empty() &&
           std::ranges::equal(other.trace.claims, run.trace.claims, {}, &RunTrace::Claim::seq,
                              &RunTrace::Claim::seq);
  });
  if (copy != last) copy->second->until_ms = std::max(copy->second->until_ms, run.until_ms);
  return copy != last;
}

void Orphans::drop(const Run& run) {
  const auto [first, last] = runs_.equal_range(run.id);
  runs_.erase(std::find_if(first, last, [&](const auto& it) { return it.second == &run; }));
  places_.at(run.gate) -= run.places;
  if (places_.at(run.gate) == 0) places_.erase(run.gate);
  release_if_over();
}

// `upto` spares the hold of a later list.
void Orphans::release_if_over() {
  if (last_held_ == 0 || !places_.empty()) return;
  context_.log.release({.tag = kOrphansTag, .upto = std::exchange(last_held_, 0)},
                       [](const auto& /*reply*/) {});
}

}  // namespace metalog::dispatcher
