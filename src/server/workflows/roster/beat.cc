#include "server/workflows/roster/beat.h"

#include <nlohmann/json.hpp>

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, running, waiting, retrying)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Progress, notes, erasures, due_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LateSchedule, prefix, late_ms, cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Bid, has, asks, wants, ticket)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Beat, name, members, counts, progress, claims, functions,
                                                paused, is_early, base, changes, unreached, reached,
                                                is_searching, lacks, boot, runs_errands, overdue, doubt_ms)

std::optional<Beat> Beat::parse(const client::Record& record) {
  // Earlier releases let any client append here.
  if (record.tag != kRosterTag || !record.id.starts_with(kBeatPrefix)) return std::nullopt;
  try {
    return nlohmann::json::parse(record.data).get<Beat>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::string Beat::data() const {
  nlohmann::json fields = *this;
  for (const char* later : {"base", "changes", "unreached", "reached", "is_searching", "lacks", "boot",
                            "runs_errands", "doubt_ms"}) {
    if (fields[later] == nlohmann::json(fields[later].type())) fields.erase(later);
  }
  if (overdue.late_ms == 0) fields.erase("overdue");
  return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Beat::shorten(uint64_t earlier, const Bids& earlier_claims) {
  base = earlier;
  for (const auto& [pool, bid] : earlier_claims) {
    if (const auto now = claims.try_emplace(pool).first; now->second == bid) claims.erase(now);
  }
  for (const auto& [pool, bid] : std::exchange(claims, {})) {
    std::vector<uint64_t>& numbers = changes[pool] = {bid.has, bid.asks, bid.wants, bid.ticket};
    while (!numbers.empty() && numbers.back() == 0) numbers.pop_back();
  }
}

void Beat::apply_changes(Bids& bids) const {
  for (auto [pool, numbers] : changes) {
    numbers.resize(4);
    const Bid bid{static_cast<uint32_t>(numbers[0]), static_cast<uint32_t>(numbers[1]),
                  static_cast<uint32_t>(numbers[2]), numbers[3]};
    bid == Bid() ? void(bids.erase(pool)) : void(bids[pool] = bid);
  }
}

bool Beat::serves(Bytes id) const {
  const auto longest_match = [id](const std::vector<std::string>& prefixes) {
    std::optional<size_t> longest;
    for (const std::string& prefix : prefixes) {
      if (id.starts_with(prefix)) longest = std::max(longest, std::optional(prefix.size()));
    }
    return longest;
  };
  return longest_match(functions) > longest_match(paused);
}

std::optional<Overview> Overview::of(const client::Page& newest) {
  std::optional<Overview> overview;
  std::vector<std::string> uncounted;
  for (const client::Record& record : newest) {
    const std::optional<Beat> beat = Beat::parse(record);
    if (!beat) continue;
    if (!overview) {
      uncounted = beat->members;
      std::ranges::sort(uncounted);
      overview = {uncounted, record.time_ms};
    }
    if (std::erase(uncounted, beat->name) == 0) continue;
    overview->due_ms = std::min(overview->due_ms, beat->progress.due_ms);
    if (beat->overdue.late_ms > overview->overdue.late_ms) overview->overdue = beat->overdue;
    overview->paused.insert(beat->paused.begin(), beat->paused.end());
    overview->counts.running += beat->counts.running;
    overview->counts.waiting += beat->counts.waiting;
    overview->counts.retrying += beat->counts.retrying;
  }
  return overview;
}

}  // namespace metalog::dispatcher
