#include "server/node/local_path.h"

#include <climits>
#include <regex>

#include "common/base/text.h"

namespace metalog {

std::string flaw_of_path(Bytes path) {
  // As for scp and rclone, a colon before the first slash names another place. That of a time of day doesn't.
  static const std::regex kTimeOfDay(R"(\d\d(:\d\d)+(?!\d))");
  const std::string first(path.substr(0, path.find('/')));
  if (std::regex_replace(first.substr(0, NAME_MAX), kTimeOfDay, "").find(':') == std::string::npos) return "";
  return text(
      "'", path,
      "' is a URL, and only a path on this machine is taken. If you mean such a path, put ./ before it");
}

}  // namespace metalog
