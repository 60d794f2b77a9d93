#include "server/workflows/roster/routing.h"

#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

Routing::Routing(const std::vector<Function>& functions) {
  for (const Function& function : functions) {
    auto prefix = std::ranges::find(prefixes_, function.prefix, &Prefix::text);
    if (prefix == prefixes_.end()) prefix = prefixes_.insert(prefix, {function.prefix});
    prefix->functions.emplace(or_none(function.version), function);
    if (function.share > 0) prefix->shares.emplace_back(function.version, function.share);
  }
  std::ranges::stable_sort(prefixes_, std::greater(), [](const Prefix& it) { return it.text.size(); });
}

const Function* Routing::function_for(Bytes id, Bytes version) const {
  for (const Prefix& prefix : prefixes_) {
    if (!id.starts_with(prefix.text)) continue;
    const auto found = prefix.functions.find(or_none(version));
    if (found != prefix.functions.end()) return &found->second;
  }
  return nullptr;
}

bool Routing::has_version(Bytes prefix, Bytes version) const {
  return std::ranges::any_of(prefixes_, [&](const Prefix& it) {
    return (prefix.starts_with(it.text) || it.text.starts_with(prefix)) && it.functions.contains(version);
  });
}

// What a prefix's versions leave goes to its function without one, or else to the next shorter prefix.
Bytes Routing::draw(Bytes id) const {
  bool has_met_versions = false;
  for (const Prefix& prefix : prefixes_) {
    if (!id.starts_with(prefix.text)) continue;
    uint64_t lot = prefix.shares.empty() ? 0 : hash64(id, prefix.text.size()) % 100;
    for (const auto& [version, share] : prefix.shares) {
      if (lot < share) return version;
      lot -= share;
    }
    const bool has_plain = prefix.functions.contains(kNoVersion);
    has_met_versions |= prefix.functions.size() > (has_plain ? 1U : 0U);
    if (has_plain) return has_met_versions ? kNoVersion : Bytes();
  }
  return {};
}

std::optional<Duration> Routing::longest_timeout(Bytes id) const {
  std::optional<Duration> longest;
  bool has_met_plain = false;
  for (const Prefix& prefix : prefixes_) {
    if (!id.starts_with(prefix.text)) continue;
    for (const auto& [version, function] : prefix.functions) {
      if (version != kNoVersion || !std::exchange(has_met_plain, true))
        longest = std::max(longest, std::optional(function.timeout));
    }
  }
  return longest;
}

}  // namespace metalog::dispatcher
