#include "server/objects/queue_gauges.h"

#include "common/wire/hold.h"

namespace metalog::objects {
namespace {

constexpr size_t kMostOfATenant = 1000;
constexpr size_t kMostInAll = 10'000;
// Those that a search has found count as this tenant's.
constexpr TenantId kUnknownTenant = kDispatcherTenant;
constexpr Duration kSearchPeriod = 10min;
constexpr Duration kPauseAfterAFailure = 1s;
// Each listed tag costs storage several lookups, and few are queues. Without a pause, the search would take
// as much of a loop as it can get (journal/the-drill.md).
constexpr Duration kPauseAfterAFullPage = 1s;

bool is_within_a_shard(Bytes cursor) { return wire::HeldPlace::of(cursor).value().tag != TagKey(); }

}  // namespace

bool QueueGauges::note_use(const std::string& token, const std::string& name, const CallPtr& asker) {
  if (!kept_.contains(name)) {
    const TenantId tenant = tenant_of_(token);
    if (!has_room(tenant)) return false;
    add(tenant, name, std::make_unique<QueueGauge>(world_, name, &sizes_));
  }
  Kept& kept = kept_.at(name);
  asker ? kept.gauge->ask(asker) : kept.gauge->note_use();
  if (!kept.task.is_running()) kept.task = supervise(name, *kept.gauge);
  return true;
}

bool QueueGauges::has_room(TenantId tenant) const {
  const auto count = counts_.find(tenant);
  return kept_.size() < kMostInAll && (count == counts_.end() || count->second < kMostOfATenant);
}

QueueGauges::Kept& QueueGauges::add(TenantId tenant, const std::string& name,
                                    std::unique_ptr<QueueGauge> gauge) {
  ++counts_[tenant];
  return kept_[name] = {std::move(gauge), tenant};
}

Task<Done> QueueGauges::supervise(std::string name, QueueGauge& gauge) {
  const Done done = co_await gauge.run();
  world_.timers.soon([this, name = std::move(name)] {
    const auto found = kept_.find(name);
    if (found == kept_.end() || found->second.task.is_running()) return;
    if (--counts_.at(found->second.tenant) == 0) counts_.erase(found->second.tenant);
    kept_.erase(found);
  });
  co_return done;
}

Task<Done> QueueGauges::run() {
  for (std::string cursor;;) {
    const Task<Reply<client::HeldPage>> listing = from_callback<Reply<client::HeldPage>>(
        [&](const auto& done) { world_.log->held({.cursor = cursor}, done); });
    const Reply<client::HeldPage> page = co_await listing;
    if (!page) {
      co_await sleep_until(now() + kPauseAfterAFailure);
      continue;
    }
    for (const client::HeldTag& held : page->tags) {
      if (!held.tag.ends_with(kItemsEnding) || held.records == 0) continue;
      const Task<Done> keeping =
          keep_if_it_has_jobs(held.tag.substr(0, held.tag.size() - kItemsEnding.size()));
      co_await keeping;
    }
    cursor = page->cursor;
    if (cursor.empty()) co_await sleep_until(now() + kSearchPeriod);
    if (is_within_a_shard(cursor)) co_await sleep_until(now() + kPauseAfterAFullPage);
  }
}

Task<Done> QueueGauges::keep_if_it_has_jobs(std::string name) {
  const auto is_wanted = [&] { return !kept_.contains(name) && has_room(kUnknownTenant); };
  if (fault_in_queue_name(name) || !is_wanted()) co_return Done();
  auto gauge = std::make_unique<QueueGauge>(world_, name, &sizes_);
  const Reply<QueueSize> size = co_await gauge->measure();
  if (!may_have_jobs(size) || !is_wanted()) co_return Done();
  Kept& kept = add(kUnknownTenant, name, std::move(gauge));
  kept.task = supervise(name, *kept.gauge);
  co_return Done();
}

}  // namespace metalog::objects
