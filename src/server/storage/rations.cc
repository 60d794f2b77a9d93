#include "server/storage/rations.h"

#include <algorithm>

namespace metalog::storage {
namespace {

// A loop knows the tenants only of the shards whose primary it is. So it charges for the copies of other
// shards too, and scales all charges down if they exceed what is used.
constexpr uint64_t kChargeForEachByte = 3;

uint64_t last_part_of(uint64_t room_bytes) {
  return std::max<uint64_t>(room_bytes / 32, std::min<uint64_t>(room_bytes / 8, 64 * kMiB));
}

}  // namespace

uint64_t Rations::free_bytes() const {
  const uint64_t room = log_.room_bytes();
  return room - std::min(room, log_.stored_bytes());
}

// A refusal lasts until room has been freed, since each change of the log's state may move primaries.
void Rations::poll(bool has_tenants) {
  const uint64_t last_part = last_part_of(log_.room_bytes());
  const uint64_t free = std::min(last_part, free_bytes());
  used_bytes_ = last_part - free;
  uint64_t charged_bytes = 0;
  for (const auto& [tenant, ration] : rations_) charged_bytes += ration.taken_bytes;
  bool refuses = false;
  for (auto& [tenant, ration] : rations_) {
    auto& [taken, awaited] = ration;
    if (charged_bytes > used_bytes_)
      taken = static_cast<uint64_t>(static_cast<double>(taken) / static_cast<double>(charged_bytes) *
                                    static_cast<double>(used_bytes_));
    if (free >= awaited || used_bytes_ == 0) awaited = 0;
    if (awaited == 0 && taken > free) awaited = free + used_bytes_ / 4 + 1;
    refuses |= awaited != 0;
  }
  std::erase_if(rations_,
                [](const auto& it) { return it.second.taken_bytes + it.second.awaited_bytes == 0; });
  // A follower can refuse nobody. But once a shard lacks others with room, a full one becomes its primary.
  log_.count_as_full(refuses || (has_tenants && free < last_part / 2));
}

bool Rations::refuse(TenantId tenant) const {
  const auto found = rations_.find(tenant);
  return found != rations_.end() &&
         (found->second.awaited_bytes != 0 || found->second.taken_bytes > free_bytes());
}

void Rations::charge(TenantId tenant, size_t size_bytes) {
  if (apply_to(tenant)) rations_[tenant].taken_bytes += kChargeForEachByte * size_bytes;
}

}  // namespace metalog::storage
