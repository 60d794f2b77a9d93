// Limits on what a tenant may use. docs/protocol/traffic.md#quotas says how they are kept.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/base/types.h"
#include "common/wire/address.h"
#include "common/wire/tenant.h"

namespace metalog::wire {

inline constexpr size_t kMaxQuotas = 1000;
inline constexpr size_t kMaxQuotaPrefixes = 16;
inline constexpr uint64_t kMaxQuotaLimit = uint64_t{1} << 53;
// A call counts once more against a rate for each so many bytes that it appends or reads.
inline constexpr size_t kBytesForEachCall = 16 * kKiB;

// Zero means no limit.
struct Quota {
  bool operator==(const Quota&) const = default;
  bool limits_nothing() const { return rate == 0 && stored_bytes == 0; }
  // Users may end a prefix with a star, as in a token's rights.
  void drop_stars() {
    for (std::string& prefix : prefixes) {
      if (prefix.ends_with('*')) prefix.pop_back();
    }
  }

  std::string tenant;
  uint64_t rate = 0;  // Calls a second.
  uint64_t stored_bytes = 0;
  // Storage doesn't know who appended a record. So those that a hold keeps past a trim go by their tags.
  std::vector<std::string> prefixes;
};

// Sets a quota, or removes it if it limits nothing. Its result is an encoded QuotaList.
struct QuotaCommand {
  std::optional<Quota> quota;  // Without one, it only lists.
  // It gets kConflict if the list has another version, unless the quota is set already.
  std::optional<MetaIndex> if_version;
};

struct QuotaStatus {
  Quota quota;
  uint64_t rate = 0;  // Lately.
  uint64_t stored_bytes = 0;
  uint64_t held_bytes = 0;  // The part of those that only holds keep.
};

struct QuotaList {
  MetaIndex version;
  std::vector<QuotaStatus> quotas;  // By name.
};

// What an engine's loop has seen of a tenant since its last report.
struct TenantUse {
  TenantId tenant{};
  uint64_t calls = 0;
  uint64_t refused_calls = 0;
  uint64_t appended_bytes = 0;
};

// An engine's own command. It is repeated, unchanged, until it is answered with a list of Allowances.
struct UseReport {
  // Then the answer comes only once they are committed.
  bool has_bytes() const {
    return std::ranges::any_of(tenants, [](const TenantUse& use) { return use.appended_bytes > 0; });
  }

  BootId boot{};
  uint64_t number = 0;
  std::vector<TenantUse> tenants;
};

struct Allowance {
  static constexpr uint32_t kWholeRate = 1 << 20;

  TenantId tenant{};
  uint32_t allowed_rate = 0;  // That loop's.
  uint64_t stored_bytes = 0;
};

}  // namespace metalog::wire
