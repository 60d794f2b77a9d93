// PROTOTYPE: switches from the environment, so that one binary can measure each part alone.
#pragma once

#include <cstdlib>

namespace metalog {

inline size_t knob(const char* name, size_t otherwise) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : otherwise;
}

}  // namespace metalog
