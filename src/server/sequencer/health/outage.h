// What a sequencer remembers from one term to its next, if it passed the lead on for hearing too few storage
// loops. If the lead comes back, the others heard no more, and the loops are probably down.
#pragma once

#include <map>

#include "common/wire/address.h"

namespace metalog {

// Times are the AwakeClock's.
struct Outage {
  Time resigned_at{};
  int resignations = 0;
  std::map<Address, Time> away_since;  // Of the loops that it didn't hear.
};

}  // namespace metalog
