// The dispatchers' tags have records of every tenant, and functions' URLs. The right to read them is for
// listing workflows, and must not show such data.
#pragma once

#include "common/actor/env.h"
#include "common/wire/workflow.h"

namespace metalog::engine {

// Whether a read of this tag, or a scan of this prefix, needs `without_foreign_data`.
inline bool may_meet_foreign_data(Bytes tag_or_prefix, const Env& env, Address client) {
  return tag_or_prefix.starts_with(wire::kDispatchersPrefix.front()) && !env.may_read(client, "");
}

// Copies a page's items. Of a record that the client has no other right to, only the home tag, the kind of
// its request ID and a suspension's timer are left, which is all that a list needs.
Buffer without_foreign_data(Bytes items, const Env& env, Address client);

}  // namespace metalog::engine
