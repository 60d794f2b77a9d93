// The first half of erasing a key. Each record has the whole state, so an erasure alone would miss the copy
// that a concurrent writer appends, and engines refuse one.
#pragma once

#include "server/objects/world.h"

namespace metalog::objects {

// Leaves the key with no state, once for the ID. It answers with `upto`: no later record stems from the old
// state. It refuses if the key has changed since the call's date.
Task<Done> clear_key(World& world, std::string key, std::string id, CallPtr call);

}  // namespace metalog::objects
