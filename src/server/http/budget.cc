#include "server/http/budget.h"

#include "common/base/fair_share.h"

namespace metalog::http {

bool Budget::Reservation::take(Budget& budget, TenantId tenant, size_t size, Time now) {
  if (size == 0 || budget_ != &budget || tenant_ != tenant) release();
  if (size == size_) return true;
  while (size > size_ && !budget.has_room(tenant, size - size_)) {
    if (budget.evict_oldest(tenant, now, this)) continue;
    if (!budget.take_back(tenant, size - size_, now)) return false;
    break;
  }
  // For a reservation that shrinks the difference wraps round, and so does the sum.
  budget.held_ += size - size_;
  budget.accounts_[tenant].held += size - size_;
  size_ = size;
  tenant_ = tenant;
  if (std::exchange(budget_, &budget) == nullptr) renew(now);
  return true;
}

void Budget::Reservation::release() {
  if (budget_ == nullptr) return;
  unlink();
  Account& account = budget_->accounts_.at(tenant_);
  CHECK(account.held >= size_);
  account.held -= size_;
  budget_->held_ -= std::exchange(size_, 0);
  if (account.held == 0) budget_->accounts_.erase(tenant_);
  budget_ = nullptr;
}

void Budget::Reservation::renew(Time now) {
  if (budget_ == nullptr) return;
  unlink();
  since_ = now;
  budget_->accounts_.at(tenant_).evictable.push_back(*this);
}

void Budget::Reservation::offer() {
  if (budget_ == nullptr) return;
  unlink();
  budget_->accounts_.at(tenant_).offered.push_back(*this);
}

size_t Budget::held_by(TenantId tenant) const {
  const auto found = accounts_.find(tenant);
  return found == accounts_.end() ? 0 : found->second.held;
}

bool Budget::take_back(TenantId tenant, size_t size, Time now) {
  const size_t wanted = held_by(tenant) + size;
  if (wanted > options_.assured) return false;
  for (const size_t before = held_; held_ + size > before;) {
    Reservation* victim = nullptr;
    size_t most = 2 * wanted;
    for (auto& [other, account] : accounts_) {
      const bool has_old =
          !account.evictable.empty() && account.evictable.front().since_ + options_.patience <= now;
      if (account.held <= most || (!has_old && account.offered.empty())) continue;
      most = account.held;
      victim = has_old ? &account.evictable.front() : &account.offered.front();
    }
    if (victim == nullptr) return false;
    victim->release();
    victim->evict_();
  }
  return true;
}

bool Budget::has_room(TenantId tenant, size_t size) const {
  const size_t own = held_by(tenant);
  const size_t all = held_ + size;
  return all <= options_.limit &&
         leaves_enough(own, options_.limit - all, options_.limit, options_.held_for_each_free);
}

bool Budget::evict_oldest(TenantId tenant, Time now, const Reservation* spared) {
  const auto found = accounts_.find(tenant);
  if (found == accounts_.end()) return false;
  for (Reservation& reservation : found->second.evictable) {
    if (&reservation == spared) continue;
    if (now < reservation.since_ + options_.patience) return false;
    reservation.release();
    reservation.evict_();
    return true;
  }
  return false;
}

}  // namespace metalog::http
