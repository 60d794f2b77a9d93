#pragma once

#include <sstream>
#include <string>

namespace metalog {

// Joins values into one string, for messages and logs.
template <class... Parts>
[[gnu::noinline]] std::string text(const Parts&... parts) {
  std::ostringstream out;
  (out << ... << parts);
  return out.str();
}

}  // namespace metalog
