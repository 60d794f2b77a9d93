#include "cli/words.h"

#include <CLI/CLI.hpp>

namespace metalog::cli {
namespace {

// No word of a command line can contain it.
constexpr char kGuard = '\0';

// CLI11 takes `++` for the end of a subcommand and `[a,b]` for a list, and gives `--name=` the next word as
// its value.
bool needs_guard(std::string_view word) {
  return word == "++" || word.ends_with(']') || (word.starts_with("--") && word.find('=') == word.size() - 1);
}

void unguard_values(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const bool is_flag = option->get_items_expected_max() == 0;
    const auto unguard = [is_flag](std::string& value) {
      if (!value.ends_with(kGuard)) return std::string();
      value.pop_back();
      return std::string(is_flag ? "it takes no value" : "");
    };
    option->transform(CLI::Validator(unguard, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) unguard_values(*command);
}

}  // namespace

std::vector<std::string> guarded_words(CLI::App& app, int argc, char** argv) {
  unguard_values(app);
  std::vector<std::string> words;
  for (int i = argc - 1; i > 0; --i) {
    words.emplace_back(argv[i]);
    if (needs_guard(words.back())) words.back() += kGuard;
  }
  return words;
}

}  // namespace metalog::cli
