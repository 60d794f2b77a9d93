#pragma once

#include <algorithm>
#include <filesystem>

namespace metalog {

// Other descriptors come and go with other threads: UndefinedBehaviorSanitizer opens a pipe whenever it meets
// a new class.
inline ptrdiff_t count_open_sockets() {
  using namespace std::filesystem;
  return std::ranges::count_if(directory_iterator("/proc/self/fd"), [](const directory_entry& entry) {
    std::error_code closed_meanwhile;
    return read_symlink(entry, closed_meanwhile).string().starts_with("socket:");
  });
}

}  // namespace metalog
