#include "server/http/budget.h"

#include "common/base/fair_share.h"

namespace metalog::http {

bool Budget::Claim::take(Budget& budget, TenantId tenant, size_t size, Time now) {
  if (size == 0 || budget_ != &budget || tenant_ != tenant) release();
  if (size == size_) return true;
  while (size > size_ && !budget.has_room(tenant, size - size_)) {
    if (!budget.evict_oldest(tenant, now, this)) return false;
  }
  // For a claim that shrinks the difference wraps round, and so does the sum.
  budget.held_ += size - size_;
  budget.accounts_[tenant].held += size - size_;
  size_ = size;
  tenant_ = tenant;
  if (std::exchange(budget_, &budget) == nullptr) renew(now);
  return true;
}

void Budget::Claim::release() {
  if (budget_ == nullptr) return;
  unlink();
  Account& account = budget_->accounts_.at(tenant_);
  CHECK(account.held >= size_);
  account.held -= size_;
  budget_->held_ -= std::exchange(size_, 0);
  if (account.held == 0) budget_->accounts_.erase(tenant_);
  budget_ = nullptr;
}

void Budget::Claim::renew(Time now) {
  if (budget_ == nullptr) return;
  unlink();
  since_ = now;
  budget_->accounts_.at(tenant_).evictable.push_back(*this);
}

bool Budget::has_room(TenantId tenant, size_t size) const {
  const auto found = accounts_.find(tenant);
  const size_t own = found == accounts_.end() ? 0 : found->second.held;
  const size_t all = held_ + size;
  return all <= options_.limit &&
         leaves_enough(own, options_.limit - all, options_.limit, options_.held_for_each_free);
}

bool Budget::evict_oldest(TenantId tenant, Time now, const Claim* spared) {
  const auto found = accounts_.find(tenant);
  if (found == accounts_.end()) return false;
  for (Claim& claim : found->second.evictable) {
    if (&claim == spared) continue;
    if (now < claim.since_ + options_.patience) return false;
    claim.release();
    claim.evict_();
    return true;
  }
  return false;
}

}  // namespace metalog::http
