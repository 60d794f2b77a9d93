#pragma once

#include "common/security/security.h"

namespace metalog {

// The keys for the signatures on calls of this prefix's function: one for each accepted secret. Dispatchers
// sign with the first. A cluster without `security` has only its ID to make a key of.
std::vector<Key> function_keys(const Security* security, ClusterId cluster, Bytes prefix);

}  // namespace metalog
