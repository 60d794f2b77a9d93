// `--function PREFIX=URL`, which `up` and `config` share.
#pragma once

#include "cli/commands.h"
#include "server/workflows/base/context.h"

namespace metalog::cli {

struct FunctionFlags {
  void add_to(CLI::App& command);
  // Each has only its prefix and its URL.
  Result<std::vector<dispatcher::Function>> parse() const;

  std::vector<std::string> given;
};

}  // namespace metalog::cli
