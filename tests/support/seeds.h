#pragma once

#include <cstdint>
#include <cstdlib>
#include <sstream>
#include <string>

namespace metalog {

struct Seeds {
  uint64_t end() const { return first + count; }

  uint64_t first = 0;
  uint64_t count = 1;
};

// METALOG_SEEDS=FIRST,COUNT takes the place of a test's usual seeds.
inline Seeds chosen_seeds(Seeds usual) {
  const char* chosen = std::getenv("METALOG_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  if (chosen == nullptr) return usual;
  Seeds seeds;
  char comma = 0;
  std::istringstream(chosen) >> seeds.first >> comma >> seeds.count;
  return seeds;
}

// METALOG_STORY_SEED is added to each story's own.
inline uint64_t story_seed(uint64_t own) {
  const char* offset = std::getenv("METALOG_STORY_SEED");  // NOLINT(concurrency-mt-unsafe)
  return offset == nullptr ? own : own + std::stoull(offset);
}

}  // namespace metalog
