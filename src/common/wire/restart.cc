#include "common/wire/restart.h"

#include <charconv>

#include "common/base/hash.h"
#include "common/base/text.h"
#include "common/wire/record.h"

namespace metalog::wire {
namespace {

// Rights and tenants go by prefixes, so a tag that belongs to a workflow keeps as much of its ID as it can.
std::string stem_of(Bytes workflow) {
  constexpr size_t kMostKeptBytes = kMaxTagBytes - 40;
  size_t kept = std::min(workflow.size(), kMostKeptBytes);
  while (kept > 0 && kept < workflow.size() && (workflow[kept] & 0xc0) == 0x80) --kept;  // Inside UTF-8.
  return kept == workflow.size() ? std::string(workflow) : text(workflow.substr(0, kept), hash64(workflow));
}

}  // namespace

std::string first_copy_of(Bytes workflow) { return text(workflow, "~2"); }

std::string next_copy_after(Bytes copy) {
  const size_t mark = std::min(copy.rfind('~'), copy.size());
  uint32_t number = 0;
  const Bytes digits = copy.substr(std::min(mark + 1, copy.size()));
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end()) return first_copy_of(copy);
  return text(copy.substr(0, mark), '~', uint64_t{number} + 1);
}

std::string restarts_tag_of(Bytes workflow, const std::function<ShardId(Bytes tag)>& home_of) {
  const std::string stem = stem_of(workflow);
  const ShardId home = home_of(workflow);
  for (uint32_t number = 0;; ++number) {
    if (std::string tag = text(stem, kRestartsInfix, number); home_of(tag) == home) return tag;
  }
}

std::string seal_of(Bytes copy) { return stem_of(copy) + "~copy"; }

}  // namespace metalog::wire
