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

const Function* Routing::Prefix::find_named(Bytes name) const {
  auto found = functions.find(name);
  if (found == functions.end()) found = functions.find(qualified_version(name, text));
  return found == functions.end() ? nullptr : &found->second;
}

bool Routing::has_version(Bytes prefix, Bytes name) const {
  return std::ranges::any_of(prefixes_, [&](const Prefix& it) {
    return are_nested(prefix, it.text) && it.find_named(name) != nullptr;
  });
}

std::vector<const Function*> Routing::functions_named(Bytes id, Bytes name) const {
  std::vector<const Function*> named;
  for (const Prefix& prefix : prefixes_) {
    if (const Function* function = id.starts_with(prefix.text) ? prefix.find_named(name) : nullptr)
      named.push_back(function);
  }
  return named;
}

Bytes Routing::version_named(Bytes id, Bytes name, Bytes own) const {
  const std::vector<const Function*> named = functions_named(id, name);
  const Function* serving = function_for(id, own);
  for (const Function* function : named) {
    if (serving != nullptr && function->prefix == serving->prefix) return or_none(function->version);
  }
  return named.empty() ? Bytes() : or_none(named.front()->version);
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
