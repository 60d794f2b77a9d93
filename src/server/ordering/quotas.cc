#include "server/ordering/quotas.h"

#include <algorithm>

namespace metalog {
namespace {

// A trim frees only whole buckets, so a tenant may be charged for about 1/32 more than it stores.
constexpr size_t kMaxBuckets = 64;
constexpr size_t kMaxReceipts = 4096;

void merge_smallest_pair(std::vector<QuotaAccount::Bucket>& buckets) {
  auto smallest = buckets.begin();
  for (auto next = smallest + 1; next + 1 != buckets.end(); ++next) {
    if (next[0].bytes + next[1].bytes < smallest[0].bytes + smallest[1].bytes) smallest = next;
  }
  smallest[1].bytes += smallest[0].bytes;
  buckets.erase(smallest);
}

auto* find_in(auto& accounts, TenantId tenant) {
  const auto found = std::ranges::lower_bound(accounts, tenant, {}, &QuotaAccount::tenant);
  return found != accounts.end() && found->tenant == tenant ? &*found : nullptr;
}

}  // namespace

uint64_t QuotaAccount::stored_bytes() const {
  uint64_t sum = held_bytes;
  for (const Bucket& bucket : buckets) sum += bucket.bytes;
  return sum;
}

const QuotaAccount* Quotas::find(TenantId tenant) const { return find_in(accounts, tenant); }

void Quotas::set(const wire::Quota& quota, MetaIndex index) {
  version = index;
  const TenantId tenant = tenant_named(quota.tenant);
  auto place = std::ranges::lower_bound(accounts, tenant, {}, &QuotaAccount::tenant);
  if (place == accounts.end() || place->tenant != tenant) place = accounts.insert(place, {tenant});
  place->quota = quota;
  if (quota.limits_nothing()) accounts.erase(place);
}

void Quotas::add(const entry::QuotaUse& use, SeqNum tail) {
  for (const auto& [tenant, bytes] : use.appended) {
    QuotaAccount* account = find_in(accounts, tenant);
    if (account == nullptr) continue;
    account->buckets.push_back({tail, bytes});
    if (account->buckets.size() > kMaxBuckets) merge_smallest_pair(account->buckets);
  }
  for (const auto& [tenant, bytes] : use.held) {
    QuotaAccount* account = find_in(accounts, tenant);
    if (account == nullptr) continue;
    account->held_bytes = bytes;
    std::erase_if(account->buckets, [&](const auto& bucket) { return bucket.tail < use.held_before; });
  }
}

bool ReportReceipts::covers(const entry::ReportId& report) const {
  const auto found = std::ranges::lower_bound(kept, report.boot, {}, &Receipt::boot);
  return found != kept.end() && found->boot == report.boot && found->number >= report.number;
}

void ReportReceipts::add(const entry::ReportId& report, MetaIndex index) {
  auto place = std::ranges::lower_bound(kept, report.boot, {}, &Receipt::boot);
  if (place == kept.end() || place->boot != report.boot) place = kept.emplace(place);
  *place = {report.boot, report.number, index};
  if (kept.size() > kMaxReceipts) kept.erase(std::ranges::min_element(kept, {}, &Receipt::index));
}

}  // namespace metalog
