// Numbers with units, as people write them in a configuration or on a command line.
#pragma once

#include <string>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

enum class Unit { kCount, kBytes, kNanoseconds };

// Such as "16", "64MiB", "1.5 GB", "400us" or "30d". A duration other than 0 needs its unit. So does a
// size below 1 MiB, which is more likely meant in a larger one.
Result<uint64_t> parse_quantity(Bytes text, Unit unit);
// Exact, in the largest unit that allows that.
std::string format_quantity(uint64_t value, Unit unit);

}  // namespace metalog
