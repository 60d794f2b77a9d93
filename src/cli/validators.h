// Checks on options that are stricter than CLI11's own.
#pragma once

#include <CLI/CLI.hpp>
#include <charconv>

#include "base/text.h"

namespace metalog::cli {

// An unset shell variable must not turn into "no tag" or "no request ID".
inline CLI::Validator not_empty() {
  return {[](const std::string& value) { return std::string(value.empty() ? "it must not be empty" : ""); },
          ""};
}

// For `transform`. CLI11 alone would read -1 as 2^64 - 1, 010 as 8, and nothing as 0.
inline CLI::Validator whole_number(uint64_t least = 0, uint64_t most = UINT64_MAX) {
  const auto check = [=](std::string& value) {
    uint64_t number = 0;
    const auto [end, error] = std::from_chars(value.data(), value.data() + value.size(), number);
    if (error != std::errc() || end != value.data() + value.size() || number < least || number > most) {
      return text("'", value, "' is not a whole number from ", least, " to ", most);
    }
    value = std::to_string(number);
    return std::string();
  };
  return {check, ""};
}

// CLI::Range lets NaN through.
inline CLI::Validator between(double least, double most) {
  const auto check = [=](const std::string& value) {
    double number = 0;
    const bool good = CLI::detail::lexical_cast(value, number) && number >= least && number <= most;
    return good ? std::string() : text("'", value, "' is not a number from ", least, " to ", most);
  };
  return {check, ""};
}

}  // namespace metalog::cli
