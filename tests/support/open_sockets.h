#pragma once

#include <algorithm>
#include <filesystem>
#include <string_view>

namespace metalog {

inline ptrdiff_t count_descriptors(std::string_view kind) {
  using namespace std::filesystem;
  return std::ranges::count_if(directory_iterator("/proc/self/fd"), [&](const directory_entry& entry) {
    std::error_code closed_meanwhile;
    return read_symlink(entry, closed_meanwhile).string().starts_with(kind);
  });
}

// It counts event and poll descriptors too. Others come and go with other threads: UndefinedBehaviorSanitizer
// opens a pipe whenever it meets a new class.
inline ptrdiff_t count_open_sockets() {
  return count_descriptors("socket:") + count_descriptors("anon_inode:");
}

}  // namespace metalog
