#pragma once

#include "common/security/security.h"

namespace metalog {

// What a dispatcher needs for the calls of one function.
struct CallKeys {
  Key signing{};
  // It shows that the function is configured. Any token can get the key of a prefix of its own choosing.
  Key voucher{};
};

// A cluster without `security` has only its ID to make them of.
CallKeys call_keys(const Security* security, ClusterId cluster, Bytes prefix);
// The voucher is in hexadecimal, as a call has it.
bool is_voucher_for(const Security* security, ClusterId cluster, Bytes prefix, Bytes voucher);
// The signing keys that the holder of this token may have: one for each accepted secret that is no newer than
// the token's own. Otherwise a token that is about to be revoked could take a key that outlasts it.
std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token);

}  // namespace metalog
