// Keeps one tenant from taking a loop's last room from all others, whether it has a quota or not. A tenant is
// refused once it has taken more of that room than is still free. The log then counts as full, so that
// failovers, trims and operators treat it so, but it still takes the others' records.
#pragma once

#include <map>

#include "common/wire/tenant.h"
#include "server/storage/log/log.h"

namespace metalog::storage {

class Rations {
 public:
  explicit Rations(Log& log) : log_(log) {}

  // Call it every turn.
  void poll(bool has_tenants);
  // Without tokens there is only one tenant, which may have all.
  bool apply_to(TenantId tenant) const { return used_bytes_ > 0 && tenant != TenantId(); }
  bool refuse(TenantId tenant) const;
  // For a record or a link that a primary admits.
  void charge(TenantId tenant, size_t size_bytes);

 private:
  struct Ration {
    uint64_t taken_bytes = 0;
    uint64_t awaited_bytes = 0;  // Unless it is zero, the tenant is refused until so much is free.
  };

  uint64_t free_bytes() const;

  Log& log_;
  uint64_t used_bytes_ = 0;  // Of the last room.
  std::map<TenantId, Ration> rations_;
};

}  // namespace metalog::storage
