#include "common/actor/env.h"

#include "common/actor/tenant_shares.h"

namespace metalog {

Env::Env(ClusterId cluster_id, Address address, BootId boot_id, uint64_t seed)
    : cluster(cluster_id),
      self(address),
      boot(boot_id),
      random(seed),
      shares(std::make_unique<TenantShares>(*this)) {}

Env::~Env() = default;

}  // namespace metalog
