#include "common/security/function_keys.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "common/base/hex.h"
#include "common/base/text.h"

namespace metalog {

namespace {

std::string purpose_for(Bytes prefix) { return text("calls of functions, version 1: ", prefix); }

std::string vouchers_purpose_for(Bytes prefix) { return text("vouchers of functions, version 1: ", prefix); }

}  // namespace

CallKeys call_keys(const Security* security, ClusterId cluster, Bytes prefix) {
  const auto secrets = security == nullptr ? std::nullopt : std::optional(security->secrets());
  const auto key_for = [&](const std::string& purpose) {
    return secrets ? secrets->current.key_for(purpose) : sign(Key(), encoded(cluster) + purpose);
  };
  return {key_for(purpose_for(prefix)), key_for(vouchers_purpose_for(prefix))};
}

bool is_voucher_for(const Security* security, ClusterId cluster, Bytes prefix, Bytes voucher) {
  const std::string given = from_hex(voucher).value_or("");
  const auto matches = [&](const Key& key) {
    return given.size() == key.size() && CRYPTO_memcmp(given.data(), key.data(), key.size()) == 0;
  };
  if (security == nullptr) return matches(call_keys(security, cluster, prefix).voucher);
  return std::ranges::any_of(security->secrets().all(), [&](const Secret& secret) {
    return matches(secret.key_for(vouchers_purpose_for(prefix)));
  });
}

std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token) {
  if (security == nullptr) return {call_keys(security, cluster, prefix).signing};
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
