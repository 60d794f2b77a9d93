#include "bench/load/checked_file.h"

#include <fstream>
#include <sstream>

#include "common/base/hash.h"

namespace metalog::bench {

Status save_checked(const std::string& path, Bytes header, Bytes body) {
  std::ofstream file(path, std::ios::binary | std::ios::trunc);
  file << header << encoded(hash64(body)) << body;
  file.close();
  if (!file) return Failure{text("cannot write ", path)};
  return {};
}

Result<std::string> read_checked(const std::string& path, Bytes header) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) return Failure{text("cannot open ", path)};
  std::ostringstream stream;
  stream << file.rdbuf();
  const std::string contents = std::move(stream).str();
  if (!contents.starts_with(header)) return std::string();
  Bytes body = Bytes(contents).substr(header.size());
  uint64_t checksum = 0;
  return std::string(take(body, checksum) && checksum == hash64(body) ? body : Bytes());
}

}  // namespace metalog::bench
