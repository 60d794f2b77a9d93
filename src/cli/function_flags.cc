#include "cli/function_flags.h"

#include <CLI/CLI.hpp>

#include "server/http/function_url.h"

namespace metalog::cli {

void FunctionFlags::add_to(CLI::App& command) {
  command
      .add_option("--function", given, "Call this URL for workflows whose ID has the prefix; may be repeated")
      ->type_name("PREFIX=URL")
      ->allow_extra_args(false);
}

Result<std::vector<dispatcher::Function>> FunctionFlags::parse() const {
  std::vector<dispatcher::Function> functions;
  for (const std::string& flag : given) {
    // Either part may have a further "=".
    const size_t equals = flag.rfind('=', flag.find("://"));
    if (equals == std::string::npos)
      return Failure{
          text("--function: '", flag, "' isn't PREFIX=URL, such as shipment/=http://127.0.0.1:8000")};
    const dispatcher::Function function{.prefix = flag.substr(0, equals), .url = flag.substr(equals + 1)};
    if (const auto parsed = http::FunctionUrl::parse(function.url); !parsed)
      return Failure{"--function: " + parsed.failure().message};
    if (std::ranges::count(functions, function.prefix, &dispatcher::Function::prefix) > 0)
      return Failure{"--function: two have the same prefix"};
    functions.push_back(function);
  }
  return functions;
}

}  // namespace metalog::cli
