// Takes a limit's places back from calls of one workflow whose answers won't come. Such a call leaves no
// trace until its run claims a step, which a cold start can put off for long. That claim has a condition, so
// the history decides: either it has the claim first, or the run sees that its places are gone.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

// It is for the calls whose time is below `before_ms`, and the caller has seen the claims up to the record
// `last`. If `done` gets false, as when a record has come since, the caller must read again.
void revoke_places(Context& context, const std::string& id, uint64_t last, uint64_t before_ms,
                   const std::function<void(bool is_revoked)>& done);

enum class Beginning { kBegun, kRevoked, kUnknown };
// The same for a call that the suspension with the number `admitted` has led to, unless its run has left a
// record since.
void revoke_unless_begun(Context& context, const std::string& id, uint64_t admitted, uint64_t before_ms,
                         const std::function<void(Beginning)>& done);

}  // namespace metalog::dispatcher
