// Keeps CLI11 from reading a meaning into words that are plain values.
#pragma once

#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace metalog::cli {

// The program's words, as `app.parse` takes them. Call it once `app` has all its options.
std::vector<std::string> guarded_words(CLI::App& app, int argc, char** argv);

}  // namespace metalog::cli
