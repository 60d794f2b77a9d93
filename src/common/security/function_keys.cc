#include "common/security/function_keys.h"

#include "common/base/text.h"

namespace metalog {

std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix) {
  const std::string purpose = text("calls of functions, version 1: ", prefix);
  if (security == nullptr) return {sign(Key(), encoded(cluster) + purpose)};
  std::vector<Key> keys;
  for (const Secret& secret : security->secrets().all()) keys.push_back(secret.key_for(purpose));
  return keys;
}

}  // namespace metalog
