// Whose work congests a loop. Only their requests are marked, so only they slow down: the tenants with the
// most work, and of each one's engines those with the most. Work is counted only during congestion, so a calm
// loop pays nothing for this. A steady tenant's work counts for less, so a large one keeps what it had when
// another begins to flood.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <variant>

#include "common/actor/usual_loads.h"
#include "common/base/types.h"
#include "common/wire/address.h"
#include "common/wire/tenant.h"

namespace metalog {

// Costs are in bytes. A request, a further record and a link each cost as much as so many.
inline constexpr size_t kRequestCost = 768;

class TenantLoads {
 public:
  // True if the sender has more than its fair share.
  bool charge(TenantId tenant, Address sender, size_t cost, Time now);
  // A flood may reach a storage loop only as copies and links. Its own senders must not be blamed for that.
  void charge_peer(size_t cost, Time now);
  // The same, but it also counts toward its tenant's share.
  void charge_link(TenantId tenant, size_t cost, Time now);
  // Whether the congestion is known to come from other tenants.
  bool is_light(TenantId tenant) const;
  UsualLoads& usual() { return usual_; }

 private:
  template <class Key, class Detail>
  struct Tally {
    struct Part {
      uint64_t work = 0;
      Detail detail;
    };

    Part& add(Key key, uint64_t work);
    bool is_heavy(const Part& part) const;
    void halve();

    boost::unordered_flat_map<Key, Part> parts;
    uint64_t sum = 0;
    uint64_t sum_of_squares = 0;
  };

  void age(Time now);
  uint64_t discounted(TenantId tenant, uint64_t work) const;

  UsualLoads usual_;
  Tally<TenantId, Tally<Address, std::monostate>> tenants_;
  uint64_t own_work_ = 0;
  uint64_t peers_work_ = 0;
  Time halve_at_;
};

}  // namespace metalog
