#include "server/workflows/orphans.h"

#include <nlohmann/json.hpp>

#include "server/workflows/notes.h"

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orphan, id, suspension, gate, places, until_ms)

namespace {

constexpr Bytes kOrphansTag = "$workflows/orphans";
constexpr Duration kWatchPeriod = 500ms;
// All limits wait for that read.
constexpr client::Milliseconds kPatience = 1s;

std::vector<Orphan> parse(const client::Record& record) {
  try {
    return nlohmann::json::parse(record.data);
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

bool ends_run(const client::Record& record) {
  return phase_after(record.id) == Phase::kWaiting || phase_after(record.id) == Phase::kEnded;
}

// A run that fails closes its claim, and nobody is left to record the failure.
bool shows_failure(const client::Record& record) {
  return phase_after(record.id) == Phase::kRetrying || without_round(record.id).starts_with(kClaimEndPrefix);
}

}  // namespace

void Orphans::bequeath(const std::vector<Orphan>& calls, const std::function<void()>& done) {
  if (calls.empty()) return done();
  context_.log.cluster_version([=, this](const Reply<ClusterVersion>& version) {
    if (!version || *version < kSecondClusterVersion) return done();
    context_.log.append_one(
        {.tag = kOrphansTag,
         .data = nlohmann::json(calls).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
         .id = context_.fresh_id("calls/")},
        [done](const auto& /*reply*/) { done(); });
  });
}

void Orphans::read() {
  ++reads_;
  context_.log.read({.tag = kOrphansTag, .after = position_, .timeout = kPatience},
                    [this, from = position_](const Reply<client::Page>& page) {
                      --reads_;
                      if (!page && (page.error().code != ErrorCode::kTrimmed || page.error().seq <= from + 1))
                        return;
                      for (const client::Record& record : page ? *page : client::Page()) {
                        if (record.seq > position_)
                          std::ranges::for_each(parse(record), std::bind_front(&Orphans::adopt, this));
                      }
                      position_ = std::max(position_, page ? page->next : page.error().seq - 1);
                      if (!page || page->more) read();
                    });
}

uint32_t Orphans::places_at(uint64_t gate) const {
  const auto found = places_.find(gate);
  return found == places_.end() ? 0 : found->second;
}

void Orphans::adopt(const Orphan& orphan) {
  if (orphan.places == 0 || orphan.until_ms <= context_.log_time_ms()) return;
  places_[orphan.gate] += orphan.places;
  ids_.insert(orphan.id);
  watch(orphan, orphan.suspension, false);
}

void Orphans::watch(const Orphan& orphan, uint64_t after, bool seems_over) {
  context_.log.read({.tag = orphan.id, .after = after}, [=, this](const Reply<client::Page>& page) {
    if (!page && page.error().code == ErrorCode::kTrimmed) return drop(orphan);
    bool is_over = seems_over;
    for (const client::Record& record : page ? *page : client::Page()) {
      if (ends_run(record)) return drop(orphan);
      // A failure that steps follow was an earlier call's. Signals and the like say nothing of the run.
      is_over = shows_failure(record) || (is_over && wire::is_note(record.id));
    }
    if (page && page->more) return watch(orphan, page->next, is_over);
    if ((page && is_over) || context_.log_time_ms() >= orphan.until_ms) return drop(orphan);
    context_.after(kWatchPeriod,
                   [=, this, next = page ? page->next : after] { watch(orphan, next, is_over); });
  });
}

void Orphans::drop(const Orphan& orphan) {
  ids_.erase(ids_.find(orphan.id));
  places_.at(orphan.gate) -= orphan.places;
  if (places_.at(orphan.gate) == 0) places_.erase(orphan.gate);
}

}  // namespace metalog::dispatcher
