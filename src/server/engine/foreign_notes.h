// A tag of notes has records of every tenant's tags. The right to read it is for listing workflows, and must
// not show their data.
#pragma once

#include "common/actor/env.h"

namespace metalog::engine {

// Copies a page's items. Of a note whose home tag the client may not read, only that tag, the kind of its
// request ID and a suspension's timer are left, which is all that a list needs.
Buffer without_foreign_data(Bytes items, const Env& env, Address client);

}  // namespace metalog::engine
