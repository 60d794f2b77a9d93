#include "common/security/function_keys.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "common/base/hex.h"
#include "common/base/text.h"

namespace metalog {

namespace {

// A key thus works for at most 20 minutes after it was fetched.
constexpr Duration kPeriod = 10min;
constexpr Duration kSlack = 5min;

std::string purpose_for(Bytes prefix, KeyPeriod period) {
  return period ? text("calls of functions, version 2, period ", *period, ": ", prefix)
                : text("calls of functions, version 1: ", prefix);
}

std::string vouchers_purpose_for(Bytes prefix) { return text("vouchers of functions, version 1: ", prefix); }

}  // namespace

KeyPeriod key_period(ClusterVersion version, uint64_t log_time_ms) {
  return version >= kThirdClusterVersion ? KeyPeriod(log_time_ms / (kPeriod / 1ms)) : std::nullopt;
}

void KeyPeriods::note(ClusterVersion version, uint64_t log_time_ms, Time now) {
  if (log_time_ms == 0) return;
  if (version_ != ClusterVersion() && version_ < kThirdClusterVersion) timeless_until_ = now + kSlack;
  version_ = version;
  if (std::exchange(log_time_ms_, log_time_ms) != log_time_ms) noted_at_ = now;
}

// An engine that has begun beside an idle log can't tell how old the last cut is, so its own clock counts
// too.
std::vector<KeyPeriod> KeyPeriods::accepted(Time now, uint64_t wall_clock_ms) const {
  std::vector<KeyPeriod> periods;
  const bool is_old = version_ != ClusterVersion() && version_ < kThirdClusterVersion;
  if (is_old || now < timeless_until_) periods.emplace_back();
  const uint64_t estimate_ms = log_time_ms_ == 0 ? wall_clock_ms : log_time_ms_ + (now - noted_at_) / 1ms;
  for (const uint64_t time_ms : {estimate_ms, wall_clock_ms}) {
    for (const Duration shift : {Duration(), -kSlack, kSlack}) {
      const KeyPeriod period = key_period(kThirdClusterVersion, time_ms + shift / 1ms);
      if (std::ranges::count(periods, period) == 0) periods.push_back(period);
    }
  }
  return periods;
}

CallKeys call_keys(const Security* security, ClusterId cluster, Bytes prefix, KeyPeriod period) {
  const auto secrets = security == nullptr ? std::nullopt : std::optional(security->secrets());
  const auto key_for = [&](const std::string& purpose) {
    return secrets ? secrets->current.key_for(purpose) : sign(Key(), encoded(cluster) + purpose);
  };
  return {key_for(purpose_for(prefix, secrets ? period : std::nullopt)),
          key_for(vouchers_purpose_for(prefix))};
}

bool is_voucher_for(const Security* security, ClusterId cluster, Bytes prefix, Bytes voucher) {
  const std::string given = from_hex(voucher).value_or("");
  const auto matches = [&](const Key& key) {
    return given.size() == key.size() && CRYPTO_memcmp(given.data(), key.data(), key.size()) == 0;
  };
  if (security == nullptr) return matches(call_keys(security, cluster, prefix, {}).voucher);
  return std::ranges::any_of(security->secrets().all(), [&](const Secret& secret) {
    return matches(secret.key_for(vouchers_purpose_for(prefix)));
  });
}

std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token,
                               std::span<const KeyPeriod> periods) {
  if (security == nullptr) return {call_keys(security, cluster, prefix, {}).signing};
  const Secrets secrets = security->secrets();
  std::vector<Key> keys;
  for (const std::optional<Secret>& secret :
       {secrets.next, std::optional(secrets.current), secrets.previous}) {
    if (!secret || (keys.empty() && !check_token(*secret, token, 0))) continue;
    for (const KeyPeriod period : periods) keys.push_back(secret->key_for(purpose_for(prefix, period)));
  }
  // The one in use comes first.
  const auto current = std::ranges::find(keys, secrets.current.key_for(purpose_for(prefix, periods.front())));
  if (current != keys.end()) std::iter_swap(keys.begin(), current);
  return keys;
}

}  // namespace metalog
