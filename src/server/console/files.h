// The console's web files, which the build puts into the program.
#pragma once

#include <span>
#include <string_view>

namespace metalog::console {

struct File {
  std::string_view name;  // Its path under web/.
  std::string_view content;
};

std::span<const File> files();

}  // namespace metalog::console
