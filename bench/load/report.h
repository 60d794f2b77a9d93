#pragma once

#include <string>

#include "bench/load/results.h"

namespace metalog::bench {

// One line. docs/benchmark.md lists the fields.
std::string json_report(const Results& results);
std::string text_report(const Results& results);

}  // namespace metalog::bench
