#include "common/security/function_keys.h"

#include <algorithm>

#include "common/base/text.h"

namespace metalog {

namespace {

std::string purpose_for(Bytes prefix) { return text("calls of functions, version 1: ", prefix); }

}  // namespace

Key signing_key(const Security* security, ClusterId cluster, Bytes prefix) {
  if (security == nullptr) return sign(Key(), encoded(cluster) + purpose_for(prefix));
  return security->secrets().current.key_for(purpose_for(prefix));
}

std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token) {
  if (security == nullptr) return {signing_key(security, cluster, prefix)};
  const Secrets secrets = security->secrets();
  std::vector<Key> keys;
  for (const std::optional<Secret>& secret :
       {secrets.next, std::optional(secrets.current), secrets.previous}) {
    if (secret && (!keys.empty() || check_token(*secret, token, 0)))
      keys.push_back(secret->key_for(purpose_for(prefix)));
  }
  // The one in use comes first.
  const auto current = std::ranges::find(keys, secrets.current.key_for(purpose_for(prefix)));
  if (current != keys.end()) std::iter_swap(keys.begin(), current);
  return keys;
}

}  // namespace metalog
