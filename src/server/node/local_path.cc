#include "server/node/local_path.h"

#include "common/base/text.h"

namespace metalog {

std::string flaw_of_path(Bytes path) {
  const size_t slash = path.find('/');
  if (slash == Bytes::npos || !path.substr(0, slash).ends_with(':')) return "";
  return text(
      "'", path,
      "' is a URL, and only a path on this machine is taken. If you mean such a path, put ./ before it");
}

}  // namespace metalog
