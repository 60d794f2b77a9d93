// How client commands find a cluster that `metalog up` made.
#pragma once

#include <string>
#include <vector>

#include "common/base/result.h"

namespace metalog {

inline constexpr const char* kDefaultClusterDir = ".metalog";

// Its engines' endpoints, whether or not they run. Fails, with advice, if `dir` holds no cluster.
Result<std::vector<std::string>> local_endpoints(const std::string& dir);

}  // namespace metalog
