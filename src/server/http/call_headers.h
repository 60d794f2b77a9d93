// The headers of a dispatcher's calls, and of their answers.
#pragma once

#include <map>

#include "common/base/buffer.h"
#include "common/base/result.h"
#include "common/base/types.h"

namespace metalog::http {

using Headers = std::map<std::string, std::string>;

// Whether a function may be configured with these. A failure quotes no value, which may be a secret.
Status check_headers(const Headers& configured);
// Those that all calls of a function have. A configured one replaces a usual one.
std::string header_lines(Bytes authority, const Headers& configured);
// What an answer's Retry-After asks for, or zero. `http_date` is its Date, which may be empty.
Duration retry_after(Bytes value, Bytes http_date, uint64_t now_ms);

}  // namespace metalog::http
