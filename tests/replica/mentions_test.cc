#include <gtest/gtest.h>

#include <deque>

#include "common/base/random.h"
#include "server/storage/replica/pending_postings.h"

namespace metalog::storage {
namespace {

void compare(const PendingPostings& pending_postings, const std::deque<PendingPosting>& model,
             const TagKey& tag, uint32_t id_hash) {
  std::vector<Offset> of_tag;
  std::deque<Offset> of_id;
  for (const PendingPosting& pending_posting : model) {
    if (pending_posting.tag == tag) of_tag.push_back(pending_posting.offset);
    if (pending_posting.tag == tag && pending_posting.id_hash == id_hash)
      of_id.push_front(pending_posting.offset);
  }
  ASSERT_EQ(pending_postings.has(tag), !of_tag.empty());
  const Offset oldest = of_tag.empty() ? Offset::max() : of_tag.front();
  const Offset bound = pending_postings.none_below(tag, Offset::max());
  ASSERT_TRUE(bound == oldest || (of_tag.size() > 32 && bound == model.front().offset));
  std::deque<Offset> visited;
  pending_postings.for_each_with_id(tag, id_hash, [&](const PendingPosting& pending_posting) {
    visited.push_back(pending_posting.offset);
  });
  ASSERT_EQ(visited, of_id);
}

TEST(PendingPostings, AgreeWithAQueueThroughBacklogsAndRollbacks) {
  Random random(1);
  PendingPostings pending_postings;
  std::deque<PendingPosting> model;
  const auto random_tag = [&] { return TagKey{random.below(1 + random.below(300)), random.below(2)}; };
  const auto random_id = [&] { return static_cast<uint32_t>(random.below(3)); };
  for (uint64_t step = 0; step < 200'000 && !HasFailure(); ++step) {
    model.push_back({.tag = random_tag(), .offset = Offset(step), .id_hash = random_id()});
    pending_postings.push(model.back());
    const auto some = static_cast<ptrdiff_t>(random.below(model.size() + 1));
    const bool stalled = step % 100'000 < 1000;
    if (!stalled && random.chance(0.2)) {
      pending_postings.drop_before(pending_postings.begin() + some);
      model.erase(model.begin(), model.begin() + some);
    } else if (random.chance(0.002)) {
      pending_postings.drop_from(pending_postings.end() - some);
      model.erase(model.end() - some, model.end());
    }
    if (!random.chance(0.3)) continue;
    const TagKey tag =
        model.empty() || random.chance(0.5) ? random_tag() : model[random.below(model.size())].tag;
    compare(pending_postings, model, tag, random_id());
  }
}

}  // namespace
}  // namespace metalog::storage
