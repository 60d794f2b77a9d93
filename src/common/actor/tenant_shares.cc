#include "common/actor/tenant_shares.h"

namespace metalog {
namespace {

constexpr Duration kPeriod = 50ms;
constexpr double kPeriodsLately = 1s / kPeriod;
// Work at the present rate for so long is added to a loop's past, or the luck of its first moments would be
// earned for good.
constexpr double kPeriodsToEarn = 3s / kPeriod;
constexpr Duration kMemory = 1min;
// A flood that is being held back is marked only in bursts.
constexpr double kCostOfAMark = 4;
constexpr Duration kActiveFor = 2s;
constexpr Duration kForgottenAfter = 5 * kMemory;
constexpr double kClaimantsPart = 0.125;
constexpr double kTimesTheUsual = 1.5;
constexpr double kPartOfOneThatHasLeft = 1.0 / 32;
// Of the mean. So a rival is spared once it gets a quarter less, and chance spares none of a tenant's
// equal engines.
constexpr double kHeavyTenant = 5.0 / 6;
constexpr uint64_t kThirdsOfAHeavySender = 2;
// It keeps the squares far from overflowing.
constexpr size_t kUnitBytes = 64;

}  // namespace

// The yardstick is the mean weighted by work. Many small parts don't lower that, as they would the plain
// mean, and among many equal ones chance doesn't raise it, as it would the largest.
bool TenantShares::Senders::add_and_judge(Address sender, uint64_t work) {
  uint64_t& part = parts[sender];
  sum += work;
  sum_of_squares += (2 * part + work) * work;
  part += work;
  return 3 * part * sum >= kThirdsOfAHeavySender * sum_of_squares;
}

void TenantShares::Senders::halve() {
  sum = sum_of_squares = 0;
  for (auto& [sender, part] : parts) {
    part /= 2;
    sum += part;
    sum_of_squares += part * part;
  }
  erase_if(parts, [](const auto& entry) { return entry.second == 0; });
}

void TenantShares::turn_to(TenantId tenant) {
  latest_ = &shares_[latest_tenant_ = tenant];
  latest_->seen_at = env_.now;
  if (!std::exchange(latest_->is_active, true)) latest_->is_heavy = ++active_ == 1;
}

void TenantShares::age(Share& share, double kept) const {
  const auto work = static_cast<double>(std::exchange(share.new_work, 0));
  share.work.recent = share.work.recent / 2 + work;
  share.work.lately += (work - share.work.lately) / std::min(periods_, kPeriodsLately);
  share.work.all = share.work.all * kept + work;
  share.marked *= kept;
  share.is_active = env_.now < share.seen_at + kActiveFor;
  share.senders.halve();
}

void TenantShares::review() {
  const double kept = std::max(1 - std::chrono::duration<double>(env_.now - reviewed_at_) / kMemory, 0.0);
  std::erase_if(shares_, [&](const auto& item) { return item.second.seen_at + kForgottenAfter < env_.now; });
  periods_ = periods_ * kept + 1;
  Work sum{1, 1, 1};
  active_ = 0;
  for (auto& [tenant, share] : shares_) {
    age(share, kept);
    active_ += share.is_active ? 1 : 0;
    sum.recent += share.work.recent;
    sum.lately += share.work.lately;
    sum.all += is_present(share) ? share.work.all : 0;
  }
  weigh(sum);
  find_heavy(sum);
  latest_ = nullptr;
  reviewed_at_ = env_.now;
  review_at_ = env_.now + kPeriod;
}

// The past of one that has left counts for nothing, or whoever takes its place would be held back for it.
bool TenantShares::is_present(const Share& share) const {
  return share.work.recent > kPartOfOneThatHasLeft * share.work.all / periods_;
}

bool TenantShares::is_above_its_rate(const Share& share) const {
  return share.work.lately > kTimesTheUsual * share.work.all / periods_;
}

// When a loop takes a shard over, all tenants' rates rise, and when a flood ends, all the others' parts do.
// So a riser must exceed both. Marks have no say in that: a riser is marked sooner, and would stay one.
void TenantShares::weigh(const Work& sum) {
  const double negligible = kClaimantsPart / 2 / static_cast<double>(active_ + 1);
  claimants_ = 0;
  for (auto& [tenant, share] : shares_) {
    const double part = share.work.lately / sum.lately;
    const double all = sum.all + (is_present(share) ? 0 : share.work.all);
    share.is_riser = part > kTimesTheUsual * share.work.all / all && is_above_its_rate(share);
    share.weight =
        std::max(share.work.all - kCostOfAMark * share.marked, 0.0) / (all + kPeriodsToEarn * sum.lately);
    claimants_ +=
        share.weight < kClaimantsPart && part > std::max(kTimesTheUsual * share.weight, negligible) ? 1 : 0;
  }
  const double least = kClaimantsPart / static_cast<double>(std::max<size_t>(claimants_, 1));
  // Without some slack, a small tenant would be as heavy as one that has slowly filled the loop.
  for (auto& [tenant, share] : shares_) {
    const double slack =
        share.is_riser || periods_ < kPeriodsToEarn ? 0 : std::min(share.weight, kClaimantsPart);
    share.weight = std::max(share.weight + slack, least);
  }
}

// The yardstick is as for senders. A flood that is held back comes in bursts, and a tenant that keeps to its
// rate must not be taken for it between those.
void TenantShares::find_heavy(const Work& sum) {
  double mean = 0;
  double risen = 0;
  for (const auto& [tenant, share] : shares_) {
    mean += share.work.recent / sum.recent * share.work.recent / share.weight;
    risen += share.is_riser ? share.work.lately / sum.lately : 0;
  }
  has_flood_ = risen > kClaimantsPart;
  for (auto& [tenant, share] : shares_) {
    const bool is_steady =
        !is_above_its_rate(share) && share.work.lately / sum.lately <= kTimesTheUsual * share.weight;
    share.is_heavy = share.work.recent / share.weight >= kHeavyTenant * mean && !(has_flood_ && is_steady);
  }
}

bool TenantShares::blames(TenantId tenant, Address sender, size_t cost) {
  count(tenant, 0);
  const bool is_busy_sender = latest_->senders.add_and_judge(sender, 1 + cost / kUnitBytes);
  if (!latest_->is_heavy || !is_busy_sender) return false;
  latest_->marked += static_cast<double>(cost);
  return true;
}

void TenantShares::note_marked(TenantId tenant, size_t cost) {
  count(tenant, 0);
  latest_->marked += static_cast<double>(cost);
}

double TenantShares::weight(TenantId tenant) const {
  const auto found = shares_.find(tenant);
  const double weight = found == shares_.end() ? 0 : found->second.weight;
  return weight > 0 ? weight : kClaimantsPart / static_cast<double>(claimants_ + 1);
}

bool TenantShares::is_riser(TenantId tenant) const {
  const auto found = shares_.find(tenant);
  return found == shares_.end() || found->second.is_riser;
}

bool TenantShares::is_heavy(TenantId tenant) const {
  const auto found = shares_.find(tenant);
  return found == shares_.end() ? active_ == 0 : found->second.is_heavy;
}

}  // namespace metalog
