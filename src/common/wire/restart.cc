#include "common/wire/restart.h"

#include <charconv>

#include "common/base/text.h"

namespace metalog::wire {

std::string first_copy_of(Bytes workflow) { return text(workflow, "~2"); }

std::string next_copy_after(Bytes copy) {
  const size_t mark = std::min(copy.rfind('~'), copy.size());
  uint32_t number = 0;
  const Bytes digits = copy.substr(std::min(mark + 1, copy.size()));
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end()) return first_copy_of(copy);
  return text(copy.substr(0, mark), '~', uint64_t{number} + 1);
}

}  // namespace metalog::wire
