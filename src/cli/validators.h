// Checks on options that are stricter than CLI11's own.
#pragma once

#include <CLI/CLI.hpp>
#include <charconv>

#include "common/base/text.h"
#include "metalog/types.h"
#include "server/node/local_path.h"

namespace metalog::cli {

// An unset shell variable must not turn into "no tag" or "no request ID".
inline CLI::Validator not_empty() {
  return {[](const std::string& value) { return std::string(value.empty() ? "it must not be empty" : ""); },
          ""};
}

inline CLI::Validator no_url() { return {flaw_of_path, ""}; }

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

inline CLI::Option* add_share_option(CLI::App& command, client::Share& share) {
  const auto take = [&share](const std::string& value) {
    const std::optional<client::Share> parsed = client::Share::parse(value);
    if (!parsed) throw CLI::ValidationError("--share", text("'", value, "' is not INDEX/COUNT, such as 0/4"));
    share = *parsed;
  };
  return command
      .add_option_function<std::string>("--share", take, "Only one of COUNT parts of the log, from 0")
      ->type_name("INDEX/COUNT");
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
