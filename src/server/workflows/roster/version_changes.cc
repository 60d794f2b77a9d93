#include "server/workflows/roster/version_changes.h"

#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

using Refusal = std::optional<client::Error>;

// With the longest URLs they fill two thirds of the registry's record.
constexpr size_t kMostVersions = 200;

// As Versions has it.
std::string stored(const std::string& name) { return name == kNoVersion ? "" : name; }

bool has_fallback(const Options& file, const Registry& registry, Bytes prefix) {
  return std::ranges::any_of(functions_in_force(file, registry), [&](const Function& it) {
    return prefix.starts_with(it.prefix) && (it.version.empty() || it.prefix != prefix);
  });
}

}  // namespace

Refusal register_version(const Options& file, Registry& registry, const std::string& prefix,
                         const std::string& name, const Registration& function,
                         std::optional<uint32_t> share) {
  const auto [version, is_new] = registry.versions[prefix].by_name.try_emplace(name);
  version->second.function = function;
  size_t count = 0;
  for (const auto& each : registry.versions) count += each.second.by_name.size();
  if (count > kMostVersions) {
    return client::Error{
        .code = ErrorCode::kTooLarge,
        .message = text("at most ", kMostVersions, " versions can be registered: remove old ones")};
  }
  return share || is_new ? set_share(file, registry, prefix, name, share.value_or(100)) : std::nullopt;
}

Refusal set_share(const Options& file, Registry& registry, const std::string& prefix, const std::string& name,
                  uint32_t share) {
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

Refusal remove_version(Registry& registry, const std::string& prefix, const std::string& name) {
  const auto found = registry.versions.find(prefix);
  if (found != registry.versions.end()) {
    Versions& versions = found->second;
    const bool is_last = versions.by_name.size() == 1 && versions.by_name.contains(name);
    if (!is_last && (stored(name) == versions.current || versions.share_of(stored(name)) > 0))
      return invalid("this version still gets new workflows: give its share to another first");
    versions.by_name.erase(name);
    if (is_last) registry.versions.erase(found);
  }
  if (name == kNoVersion) registry.functions.erase(prefix);
  return std::nullopt;
}

}  // namespace metalog::dispatcher
