#include "common/actor/tenant_loads.h"

namespace metalog {
namespace {

constexpr Duration kHalfLife = 50ms;
// Under an even load, peers bring at most this many times the work of a loop's own senders.
constexpr uint64_t kMostPeersWork = 3;
// It keeps the squares far from overflowing.
constexpr size_t kUnitBytes = 64;
// No more, or a tenant that fills a loop would shut newcomers out.
constexpr uint64_t kSharesOfASteadyTenant = 4;
// Of the mean. So a rival is spared once it gets a quarter less, and chance spares none of a tenant's
// equal engines.
constexpr uint64_t kSixthsOfAHeavyTenant = 5;
constexpr uint64_t kSixthsOfAHeavySender = 4;

}  // namespace

template <class Key, class Detail>
auto TenantLoads::Tally<Key, Detail>::add(Key key, uint64_t work) -> Part& {
  Part& part = parts[key];
  sum += work;
  sum_of_squares += (2 * part.work + work) * work;
  part.work += work;
  return part;
}

// The yardstick is the mean weighted by work. Many small parts don't lower that, as they would the plain
// mean, and among many equal ones chance doesn't raise it, as it would the largest.
template <class Key, class Detail>
bool TenantLoads::Tally<Key, Detail>::is_heavy(const Part& part) const {
  const uint64_t sixths = std::is_same_v<Key, TenantId> ? kSixthsOfAHeavyTenant : kSixthsOfAHeavySender;
  return 6 * part.work * sum >= sixths * sum_of_squares;
}

template <class Key, class Detail>
void TenantLoads::Tally<Key, Detail>::halve() {
  sum = sum_of_squares = 0;
  for (auto& [key, part] : parts) {
    part.work /= 2;
    sum += part.work;
    sum_of_squares += part.work * part.work;
  }
  erase_if(parts, [](const auto& entry) { return entry.second.work == 0; });
}

// A calm stretch of any length halves the counts only once. A flood that is being held back congests in
// bursts, and is still known at the start of each.
void TenantLoads::age(Time now) {
  if (now < halve_at_) return;
  halve_at_ = now + kHalfLife;
  own_work_ /= 2;
  peers_work_ /= 2;
  tenants_.halve();
  for (auto& [id, part] : tenants_.parts) part.detail.halve();
}

uint64_t TenantLoads::discounted(TenantId tenant, uint64_t work) const {
  return usual_.is_steady(tenant) ? 1 + work / kSharesOfASteadyTenant : work;
}

void TenantLoads::charge_peer(size_t cost, Time now) {
  age(now);
  peers_work_ += cost / kUnitBytes;
}

void TenantLoads::charge_link(TenantId tenant, size_t cost, Time now) {
  charge_peer(cost, now);
  tenants_.add(tenant, discounted(tenant, cost / kUnitBytes));
}

bool TenantLoads::is_light(TenantId tenant) const {
  const auto found = tenants_.parts.find(tenant);
  return found == tenants_.parts.end() ? tenants_.sum > 0 : !tenants_.is_heavy(found->second);
}

bool TenantLoads::charge(TenantId tenant, Address sender, size_t cost, Time now) {
  age(now);
  const uint64_t work = 1 + cost / kUnitBytes;
  own_work_ += work;
  auto& of_tenant = tenants_.add(tenant, discounted(tenant, work));
  const auto& of_sender = of_tenant.detail.add(sender, work);
  if (kMostPeersWork * own_work_ < peers_work_ || !tenants_.is_heavy(of_tenant)) return false;
  usual_.count_blame(tenant, cost);
  return of_tenant.detail.is_heavy(of_sender);
}

}  // namespace metalog
