#include "server/storage/reads/record_ring.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/base/random.h"

namespace metalog::storage {
namespace {

struct Copy {
  uint64_t position = 0;
  std::string bytes;
};

Copy random_copy(Random& random, uint64_t position, size_t usual_bytes) {
  const size_t most_bytes = random.chance(0.001) ? RecordRing::kMaxEntryBytes : usual_bytes;
  Copy copy{position, std::string(1 + random.below(most_bytes), '\0')};
  for (char& byte : copy.bytes) byte = static_cast<char>(random.next());
  return copy;
}

void compare_with_a_queue(size_t usual_bytes) {
  constexpr size_t kPushes = 20'000;
  Random random(1);
  RecordRing ring(64 * kKiB);
  std::deque<Copy> model;
  for (uint64_t push = 1; push <= kPushes; ++push) {
    const Copy copy = random_copy(random, push * 300, usual_bytes);
    for (; !ring.has_room(copy.bytes.size()); model.pop_front()) {
      ASSERT_EQ(ring.oldest().position, model.front().position);
      if (random.chance(0.5)) {
        ring.renew_oldest();
        model.push_back(model.front());
      } else {
        ring.drop_oldest();
        ASSERT_EQ(ring.find(model.front().position, 0), "");
      }
    }
    ring.push({.position = copy.position, .size_bytes = static_cast<uint16_t>(copy.bytes.size())},
              copy.bytes.data());
    model.push_back(copy);
    ASSERT_LE(ring.size_bytes(), 64 * kKiB);

    const Copy& held = model[random.below(model.size())];
    ASSERT_EQ(ring.find(held.position, 0), held.bytes);
  }
}

TEST(RecordRing, FindsAllThatAQueueWouldHoldAndNothingElse) { compare_with_a_queue(600); }

TEST(RecordRing, LosesNoneWhenItsTableFillsFirst) { compare_with_a_queue(16); }

}  // namespace
}  // namespace metalog::storage
