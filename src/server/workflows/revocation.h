// Takes a limit's places back from the calls of one workflow that a lost engine may have made. Such a call
// leaves no trace until its run claims a step, which a cold start can put off for long. That claim has a
// condition, so the history decides: either it has the claim first, or the run sees that its places are gone.
#pragma once

#include "server/workflows/context.h"

namespace metalog::dispatcher {

// The caller has seen the claims up to the record `last`. If a record has come since, `done` gets true, and
// nothing is revoked. Any other failure is ignored, since it must not stop the limit.
void revoke_places(Context& context, const std::string& id, uint64_t last,
                   const std::function<void(bool was_overtaken)>& done);

}  // namespace metalog::dispatcher
