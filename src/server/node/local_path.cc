#include "server/node/local_path.h"

#include <climits>
#include <filesystem>
#include <regex>

#include "common/base/text.h"

namespace metalog {
namespace {

bool is_unexpanded(Bytes path) { return path.starts_with('~') || path.starts_with('$'); }

}  // namespace

std::string former_meaning(Bytes path, const std::string& file) {
  if (!is_unexpanded(path) || file.empty()) return "";
  std::error_code ignored;
  return text(". So far it has meant ",
              (std::filesystem::absolute(file, ignored).parent_path() / path).string());
}

std::string flaw_of_path(Bytes path) {
  if (is_unexpanded(path)) {
    return text(
        "'", path, "' begins with ", path[0],
        ", which only a shell expands. Write the full path, or put ./ before it if you mean that name");
  }
  // As for scp and rclone, a colon before the first slash names another place. That of a time of day doesn't.
  static const std::regex kTimeOfDay(R"(\d\d(:\d\d)+(?!\d))");
  const std::string first(path.substr(0, path.find('/')));
  if (std::regex_replace(first.substr(0, NAME_MAX), kTimeOfDay, "").find(':') == std::string::npos) return "";
  return text(
      "'", path,
      "' is a URL, and only a path on this machine is taken. If you mean such a path, put ./ before it");
}

}  // namespace metalog
