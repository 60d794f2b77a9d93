// Standard input and output, for the commands that pass records through them.
#pragma once

#include <string>
#include <string_view>

#include "common/base/result.h"

namespace metalog::cli {

Status print(const std::string& output);
// A record can't break its line or send codes to the terminal.
void append_escaped(std::string& out, std::string_view bytes);
Result<std::string> data_from_standard_input();

}  // namespace metalog::cli
