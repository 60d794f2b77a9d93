// Releases the dispatchers' tags once the last function has been removed, or the notes would be held for
// good.
//
// An engine without functions can't tell whether others have some. But if the last beat names it, it was a
// dispatcher until it was restarted. It then strikes itself off, and the last to do so releases the tags. A
// dispatcher that comes later holds them again, and finds the workflows among the held tags.
#pragma once

#include "server/workflows/log.h"

namespace metalog::dispatcher {

// One attempt, which may be repeated. The value is how many tags it has released.
void retire(Log& log, const std::string& name, const Callback<size_t>& done);

}  // namespace metalog::dispatcher
