// What part of a loop each tenant is owed, and who takes more than that.
//
// A tenant's weight is its part of the last minute's work, less four times what of that was marked. So a
// steady tenant keeps its rate when others flood, and a flood earns little however long it lasts. Those that
// bring far more than they have earned share an eighth.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "common/actor/env.h"

namespace metalog {

// Where each tenant has a line, its wait delays nobody else, and may be so much longer.
inline constexpr int kTimesInItsOwnLine = 3;

class TenantShares {
 public:
  explicit TenantShares(const Env& env) : env_(env) {}

  // For every request, and for work that one turns out to cause.
  void count(TenantId tenant, size_t cost) {
    if (env_.now >= review_at_) review();
    if (latest_ == nullptr || latest_tenant_ != tenant) turn_to(tenant);
    latest_->new_work += cost;
  }
  // Counts a request that has just come, and says whether the loop is behind by its fault.
  bool marks(TenantId tenant, Address sender, size_t cost, Duration tolerable) {
    count(tenant, cost);
    return env_.is_congested() &&
           is_too_long(tenant, env_.queue_delay.get(), env_.own_delay.get(), tolerable) &&
           blames(tenant, sender, cost);
  }
  // Whether the tenant should slow down for a wait, of which the loop's own clock has seen `worked`. The rest
  // was a wait for a core. A steady tenant hasn't caused that, and smaller batches would only prolong it.
  bool is_too_long(TenantId tenant, Duration wait, Duration worked, Duration tolerable) const {
    return worked > tolerable || (wait > env_.tuning.tolerable_queue && is_riser(tenant));
  }
  // For a request that meets congestion: whether its tenant is heavy, and it is from one of the tenant's
  // busiest senders.
  bool blames(TenantId tenant, Address sender, size_t cost);
  // So much of the tenant's work has been marked for another reason.
  void note_marked(TenantId tenant, size_t cost);

  // The weights add up to between an eighth and about two.
  double weight(TenantId tenant) const;
  // Whether it is among those that now take the most for their weight.
  bool is_heavy(TenantId tenant) const;
  // Whether it brings far more than it did in the last minute.
  bool is_riser(TenantId tenant) const;
  // Whether risers bring much of the work.
  bool has_flood() const { return has_flood_; }
  bool has_several_tenants() const { return active_ > 1; }

 private:
  // One tenant's work during congestion.
  struct Senders {
    bool add_and_judge(Address sender, uint64_t work);
    void halve();

    boost::unordered_flat_map<Address, uint64_t> parts;
    uint64_t sum = 0;
    uint64_t sum_of_squares = 0;
  };

  struct Work {
    double recent = 0;  // A sum that halves with each review.
    double lately = 0;  // The mean for a review, over about a second.
    double all = 0;     // A sum that fades within a minute.
  };

  struct Share {
    uint64_t new_work = 0;  // Since the last review.
    Work work;
    double marked = 0;  // A part of `work.all`.
    double weight = 0;
    bool is_active = false;
    bool is_heavy = false;
    bool is_riser = true;
    Time seen_at;
    Senders senders;
  };

  [[gnu::noinline]] void turn_to(TenantId tenant);
  [[gnu::noinline]] void review();
  void age(Share& share, double kept) const;
  bool is_present(const Share& share) const;
  bool is_above_its_rate(const Share& share) const;
  void weigh(const Work& sum);
  void find_heavy(const Work& sum);

  const Env& env_;
  std::map<TenantId, Share> shares_;
  Share* latest_ = nullptr;
  TenantId latest_tenant_{};
  bool has_flood_ = false;
  size_t active_ = 0;
  size_t claimants_ = 0;  // Of the eighth.
  double periods_ = 0;    // The reviews, which fade as `Work::all` does.
  Time reviewed_at_;
  Time review_at_;
};

}  // namespace metalog
