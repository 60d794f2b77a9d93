#pragma once

#include "common/security/security.h"

namespace metalog {

// The key with which dispatchers sign the calls of this prefix's function. A cluster without `security` has
// only its ID to make one of.
Key signing_key(const Security* security, ClusterId cluster, Bytes prefix);
// Those that the holder of this token may have: one for each accepted secret that is no newer than the
// token's own. Otherwise a token that is about to be revoked could take a key that outlasts it.
std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix, Bytes token);

}  // namespace metalog
