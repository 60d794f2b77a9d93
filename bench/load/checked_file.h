// Files that carry a value from one run of the benchmark to another, with a header and a checksum.
#pragma once

#include <string>

#include "common/base/result.h"
#include "common/base/text.h"
#include "common/wire/codec.h"

namespace metalog::bench {

Status save_checked(const std::string& path, Bytes header, Bytes body);
// Gives the body, or an empty one if the file is damaged or has another header.
Result<std::string> read_checked(const std::string& path, Bytes header);

// `kind` says in an error what the file should have been.
template <class T>
Result<T> load_checked(const std::string& path, Bytes header, Bytes kind) {
  const Result<std::string> body = read_checked(path, header);
  if (!body) return body.failure();
  auto value = decode<T>(*body);
  if (!value) return Failure{text(path, " is damaged, or is not ", kind, " of this version")};
  return std::move(*value);
}

}  // namespace metalog::bench
