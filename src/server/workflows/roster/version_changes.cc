#include "server/workflows/roster/version_changes.h"

#include <set>

#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

using Refusal = std::optional<client::Error>;

// With the longest URLs they fill two thirds of the registry's record.
constexpr size_t kMostVersions = 200;
constexpr size_t kMostRemoved = 200;

// As Versions has it.
std::string stored(const std::string& name) { return name == kNoVersion ? "" : name; }

bool has_fallback(const Options& file, const Registry& registry, Bytes prefix) {
  return std::ranges::any_of(functions_in_force(file, registry), [&](const Function& it) {
    return prefix.starts_with(it.prefix) && (it.version.empty() || it.prefix != prefix);
  });
}

// The prefixes whose versions leave some of the new workflows to no function.
std::set<std::string> uncovered_prefixes(const Options& file, const Registry& registry) {
  std::set<std::string> prefixes;
  for (const auto& [prefix, versions] : registry.versions) {
    if (versions.current.empty() && !has_fallback(file, registry, prefix)) prefixes.insert(prefix);
  }
  return prefixes;
}

// Whether such a prefix has that version, or has lately had it.
bool is_known(const Registry& registry, const std::string& version, const auto& is_wanted) {
  const auto has_it = [&](const auto& it) {
    return is_wanted(it.first) && it.second.by_name.contains(version);
  };
  const auto had_it = [&](const auto& it) { return is_wanted(it.first) && it.second == version; };
  return std::ranges::any_of(registry.versions, has_it) || std::ranges::any_of(registry.removed, had_it);
}

}  // namespace

std::string version_of_prefix(const Registry& registry, const std::string& prefix, const std::string& name) {
  const auto is_own = [&](Bytes it) { return it == prefix; };
  if (is_known(registry, name, is_own)) return name;
  const std::string qualified = qualified_version(name, prefix);
  const bool is_taken = is_known(registry, name, [&](Bytes it) { return are_nested(it, prefix); });
  return is_taken || is_known(registry, qualified, is_own) ? qualified : name;
}

bool was_removed(const Registry& registry, Bytes prefix, Bytes name) {
  return std::ranges::any_of(registry.removed, [&](const auto& it) {
    return are_nested(it.first, prefix) && unqualified(it.second) == name;
  });
}

Refusal register_version(const Options& file, Registry& registry, const std::string& prefix,
                         const std::string& name, const Registration& function,
                         std::optional<uint32_t> share) {
  if (unqualified(name) != name) return invalid("a version's name can't end in +. and a number");
  const std::string stored_name = version_of_prefix(registry, prefix, name);
  if (broken_version(stored_name))
    return invalid(
        "a longer or shorter prefix has a version of this name, which is too long for both to use");
  std::map<std::string, Version>& by_name = registry.versions[prefix].by_name;
  const auto [version, is_added] = by_name.try_emplace(stored_name);
  version->second.function = function;
  const bool is_back = std::erase(registry.removed, std::pair(prefix, stored_name)) > 0;
  const bool is_new = is_added && (!is_back || by_name.size() == 1);
  size_t count = 0;
  for (const auto& each : registry.versions) count += each.second.by_name.size();
  if (count > kMostVersions) {
    return client::Error{
        .code = ErrorCode::kTooLarge,
        .message = text("at most ", kMostVersions, " versions can be registered: remove old ones")};
  }
  return share || is_new ? set_share(file, registry, prefix, name, share.value_or(100)) : std::nullopt;
}

Refusal set_share(const Options& file, Registry& registry, const std::string& prefix,
                  const std::string& given, uint32_t share) {
  const std::string name = version_of_prefix(registry, prefix, given);
  const auto found = registry.versions.find(prefix);
  if (found == registry.versions.end() || (name != kNoVersion && !found->second.by_name.contains(name)))
    return invalid("this prefix has no such version");
  Versions& versions = found->second;
  if (share == 100) {
    for (auto& each : versions.by_name) each.second.share = 0;
    versions.current = stored(name);
  } else if (stored(name) == versions.current || name == kNoVersion) {
    if (share != versions.share_of(stored(name)))
      return invalid(
          "this version can only have what the others leave: give those a share, or one of them 100");
  } else if (const uint32_t most = versions.share_of(name) + versions.share_of(versions.current);
             share > most) {
    return invalid(text("the other versions' shares leave only ", most, " percent"));
  } else {
    versions.by_name.at(name).share = share;
  }
  if (versions.current.empty() && !has_fallback(file, registry, prefix))
    return invalid("no function would get the other workflows: the first version needs all of them");
  return std::nullopt;
}

Refusal remove_version(const Options& file, Registry& registry, const std::string& prefix,
                       const std::string& given) {
  const std::string name = version_of_prefix(registry, prefix, given);
  const std::set<std::string> uncovered = uncovered_prefixes(file, registry);
  const auto found = registry.versions.find(prefix);
  if (found != registry.versions.end()) {
    Versions& versions = found->second;
    const bool is_last = versions.by_name.size() == 1 && versions.by_name.contains(name);
    if (!is_last && (stored(name) == versions.current || versions.share_of(stored(name)) > 0))
      return invalid("this version still gets new workflows: give its share to another first");
    if (versions.by_name.erase(name) > 0) registry.removed.emplace_back(prefix, name);
    if (registry.removed.size() > kMostRemoved) registry.removed.erase(registry.removed.begin());
    if (is_last) registry.versions.erase(found);
  }
  if (name == kNoVersion) registry.functions.erase(prefix);
  for (const std::string& canary : uncovered_prefixes(file, registry)) {
    if (!uncovered.contains(canary)) {
      return invalid(text("this function gets the new workflows that the versions of ", canary,
                          " leave: give one of those 100 percent first, or remove them"));
    }
  }
  return std::nullopt;
}

}  // namespace metalog::dispatcher
