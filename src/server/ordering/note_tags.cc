#include "server/ordering/note_tags.h"

namespace metalog {

std::vector<std::string> note_tags(ClusterId cluster, const State& state) {
  CHECK(state.shard_count() > 0);
  // A shard that has no slot has no workflows either, and is never found.
  constexpr size_t kMostTries = 64 * kSlots;
  std::vector<std::string> tags(state.shard_count());
  for (size_t number = 0, missing = tags.size(); missing > 0 && number < kMostTries; ++number) {
    std::string candidate = "$workflows/notes/" + std::to_string(number);
    std::string& tag = tags[state.home_of(tag_key(cluster, candidate))];
    if (!tag.empty()) continue;
    tag = std::move(candidate);
    --missing;
  }
  return tags;
}

}  // namespace metalog
