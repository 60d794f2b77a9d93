// Standard input and output, for the commands that pass records through them.
#pragma once

#include <string>
#include <string_view>

#include "common/base/result.h"

namespace metalog::cli {

Status print(const std::string& output);
// For the answer of a command that may have changed the log. A failure says so, and gives the answer.
Status print_outcome(const std::string& line);
// A record can't break its line or send codes to the terminal.
void append_escaped(std::string& out, std::string_view bytes);
// As harmless, for JSON. It is still JSON, with the same value.
void append_json_line(std::string& out, std::string_view json);
Result<std::string> data_from_standard_input();

}  // namespace metalog::cli
