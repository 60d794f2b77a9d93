// Which tenants are steady: they bring a loop about as much work as it has been carrying for them without
// trouble, or less. So they are not why it is congested now. It looks at a sample of the requests.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/base/types.h"
#include "common/wire/tenant.h"

namespace metalog {

class UsualLoads {
 public:
  // For every request.
  void count(TenantId tenant, size_t cost, Time now) {
    if (--until_sample_ == 0) take_sample(tenant, cost, now);
  }
  // Also for those that come while their tenant is blamed for congestion.
  void count_blame(TenantId tenant, size_t cost);
  // The loop has taken work over from another. The rise that follows is no tenant's doing.
  void expect_rise(Time now);
  bool is_steady(TenantId tenant) const;

 private:
  // A prime, so that no pattern in the requests keeps step with it.
  static constexpr uint32_t kRequestsForASample = 31;

  // Sums of costs that fade with time.
  struct Load {
    bool is_steady() const;

    double recent = 0;
    double blamed = 0;  // A part of that.
    double usual = 0;
  };

  [[gnu::noinline]] void take_sample(TenantId tenant, size_t cost, Time now);
  void age(Time now);

  boost::unordered_flat_map<TenantId, Load> loads_;
  uint32_t until_sample_ = kRequestsForASample;
  Time aged_at_;
  Time rises_until_;
};

}  // namespace metalog
