#pragma once

#include <algorithm>
#include <filesystem>

namespace metalog {

// It counts event and poll descriptors too. Others come and go with other threads: UndefinedBehaviorSanitizer
// opens a pipe whenever it meets a new class.
inline ptrdiff_t count_open_sockets() {
  using namespace std::filesystem;
  return std::ranges::count_if(directory_iterator("/proc/self/fd"), [](const directory_entry& entry) {
    std::error_code closed_meanwhile;
    const std::string target = read_symlink(entry, closed_meanwhile).string();
    return target.starts_with("socket:") || target.starts_with("anon_inode:");
  });
}

}  // namespace metalog
