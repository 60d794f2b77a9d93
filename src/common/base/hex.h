#pragma once

#include <optional>
#include <string>

#include "common/base/buffer.h"

namespace metalog {

// In lower case.
std::string to_hex(Bytes bytes);
std::optional<std::string> from_hex(Bytes hex);

}  // namespace metalog
