#include "server/http/needs.h"

#include <algorithm>

#include "server/objects/limits.h"

namespace metalog::http {
namespace {

struct Rule {
  Bytes prefix;
  Needs needs;
};

// The first whose prefix the path has applies.
constexpr auto kRules = std::to_array<Rule>({
    {"/v1/records", {}},
    {"/v1/queues", {}},
    {"/v1/locks", {}},
    {"/v1/positions", {}},
    {"/v1/tail", {}},
    {"/v1/trim", {}},
    {"/v1/release", {}},
    {"/v1/erase", {}},
    {"/v1/held", {}},
    {"/v1/quotas", {}},
    {"/v1/status", {}},
    {"/v1/rights", {}},
    {"/v1/clock", {}},
    {"/v1/workflows/start", {}},
    {"/v1/workflows/signal", {}},
    {"/v1/workflows/result", {}},
    {"/v1/workflows/retry-all", {true, 8 * kMiB, Work::kListing}},
    {"/v1/workflows/cancel-all", {true, 8 * kMiB, Work::kListing}},
    {"/v1/workflows/move-all", {true, 8 * kMiB, Work::kListing}},
    {"/v1/workflows/retry", {}},
    {"/v1/workflows/cancel", {}},
    {"/v1/workflows/close-signals", {}},
    {"/v1/workflows/check", {}},
    {"/v1/workflows/show", {false, 2 * kMiB}},
    {"/v1/workflows/restart", {false, 16 * kMiB}},
    {"/v1/workflows", {true, 8 * kMiB, Work::kListing}},
    {"/v1/schedules", {true, kMiB}},
    {"/v1/functions", {true, kMiB}},
    {"/v1/limits", {true, kMiB}},
    {"", {true, 16 * kMiB}},
});

// One key's state is sent as soon as it is read. Any further one is kept, perhaps with a transaction's offer.
Needs needs_for_keys(const Request& request, const QueryString& query) {
  const size_t keys = std::clamp<size_t>(query.count("key"), 1, objects::kMaxKeys);
  return {false, (keys - 1) * 2 * objects::kMaxValueBytes,
          request.path == "/v1/state/commit" ? Work::kCommitting : Work::kReadingKeys};
}

}  // namespace

Needs needs_of(const Request& request, const QueryString& query) {
  if (request.path.starts_with("/v1/state")) return needs_for_keys(request, query);
  return std::ranges::find_if(kRules, [&](const Rule& rule) { return request.path.starts_with(rule.prefix); })
      ->needs;
}

}  // namespace metalog::http
