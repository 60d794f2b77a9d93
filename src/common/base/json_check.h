// Checks JSON that a client has written, in one pass and without building it.
#pragma once

#include "common/base/buffer.h"

namespace metalog::json {

enum class Flaw { kNone, kMalformed, kTooDeep };

// Its text must be valid Unicode, and its numbers within the range of a double. It has no byte order mark.
Flaw flaw_in(Bytes document, size_t most_levels);

}  // namespace metalog::json
