#include "server/ordering/note_tags.h"

namespace metalog {
namespace {

constexpr Bytes kPrefix = "$workflows/notes/";
// A shard that has no slot has no workflows either, and is never found.
constexpr size_t kMostTries = 64 * kSlots;
constexpr size_t kMostDigits = 7;

}  // namespace

bool may_be_note_tag(Bytes tag) {
  return tag.starts_with(kPrefix) && tag.size() <= kPrefix.size() + kMostDigits &&
         tag.find_first_not_of("0123456789", kPrefix.size()) == Bytes::npos;
}

std::vector<std::string> note_tags(ClusterId cluster, const State& state) {
  CHECK(state.shard_count() > 0);
  std::vector<std::string> tags(state.shard_count());
  for (size_t number = 0, missing = tags.size(); missing > 0 && number < kMostTries; ++number) {
    std::string candidate = std::string(kPrefix) + std::to_string(number);
    std::string& tag = tags[state.home_of_slot(slot_of(cluster, candidate))];
    if (!tag.empty()) continue;
    tag = std::move(candidate);
    --missing;
  }
  return tags;
}

}  // namespace metalog
