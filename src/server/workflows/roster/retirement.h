// Releases the dispatchers' tags once the last function and schedule have been removed, or the notes would be
// held for good.
//
// An engine without functions can't tell whether others have some. But if the last beat names it, it was a
// dispatcher until it was restarted. It then strikes itself off, and the last to do so releases the tags. A
// dispatcher that comes later holds them again, and finds the workflows among the held tags.
#pragma once

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

// How long the caller has waited for the others to strike themselves off. Any that is alive beats within
// seconds of a retirement, or of a trim that takes the last beat.
enum class Waited { kNot, kBriefly, kLongEnough };

struct Retired {
  size_t released_tags = 0;
  bool awaits_others = false;
};

// One attempt, which may be repeated.
void retire(Log& log, const std::string& name, const Callback<Retired>& done, Waited waited = Waited::kNot);

}  // namespace metalog::dispatcher
