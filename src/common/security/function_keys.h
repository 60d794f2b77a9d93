#pragma once

#include <span>

#include "common/base/release.h"
#include "common/security/security.h"

namespace metalog {

// A signing key is for some minutes of the log's time, so that it doesn't outlive the token that has fetched
// it. Before cluster version 3 it is for no period.
using KeyPeriod = std::optional<uint64_t>;
KeyPeriod key_period(ClusterVersion version, uint64_t log_time_ms);

// Those whose keys an engine gives to handlers.
class KeyPeriods {
 public:
  // Call it whenever the engine may have applied an entry.
  void note(ClusterVersion version, uint64_t log_time_ms, Time now);
  // The present one comes first. The others allow for calls that are on their way, and for the handlers'
  // caches.
  std::vector<KeyPeriod> accepted(Time now, uint64_t wall_clock_ms) const;

 private:
  ClusterVersion version_{};
  uint64_t log_time_ms_ = 0;
  Time noted_at_{};
  Time timeless_until_{};  // Dispatchers learn of version 3 later than engines.
};

// What a dispatcher needs for the calls of one function.
struct CallKeys {
  Key signing{};
  // It shows that the function is configured. Any token can get the key of a prefix of its own choosing.
  Key voucher{};
};

// A cluster without `security` has only its ID to make them of, and no periods.
CallKeys call_keys(const Security* security, ClusterId cluster, Bytes prefix, KeyPeriod period);
// The voucher is in hexadecimal, as a call has it.
bool is_voucher_for(const Security* security, ClusterId cluster, Bytes prefix, Bytes voucher);
// The signing keys that the holder of this token may have: for each period, one for each accepted secret that
// is no newer than the token's own. Otherwise a token that is about to be revoked could take a key that
// outlasts it.
std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token,
                               std::span<const KeyPeriod> periods);

}  // namespace metalog
