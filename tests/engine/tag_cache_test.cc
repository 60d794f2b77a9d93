#include "server/engine/tag_cache.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/random.h"

namespace metalog::engine {
namespace {

using History = std::map<SeqNum, std::string>;  // A tag's items.

// What a replica would answer.
Excerpt read(const History& history, const Query& query, SeqNum snapshot, std::string& items) {
  std::vector<const History::value_type*> found;
  for (const auto& item : history) {
    if (item.first > query.after && item.first <= query.upto.value_or(snapshot)) found.push_back(&item);
  }
  if (query.backward) std::ranges::reverse(found);
  Excerpt excerpt{.more = found.size() > query.limit};
  items.clear();
  for (size_t i = 0; i < found.size() && i < query.limit; ++i) {
    items += found[i]->second;
    excerpt.last = found[i]->first;
  }
  excerpt.items = items;
  return excerpt;
}

std::string item_of(SeqNum seq, size_t data_bytes) {
  Buffer record;
  append_record(record, "tag", text(seq), {}, std::string(data_bytes, 'd'));
  Buffer item;
  append_item(item, seq, 0, record.view());
  return std::string(item.view());
}

Query draw_query(Random& random, SeqNum tail) {
  const uint64_t back = random.below(std::min<uint64_t>(tail.value, 200) + 1);
  return {.after = random.chance(0.3) ? SeqNum() : tail - back,
          .limit = static_cast<uint32_t>(1 + random.below(random.chance(0.5) ? 1 : 8)),
          .backward = random.chance(0.5)};
}

TEST(TagCache, AnswersAsAReplicaWouldOrNotAtAll) {
  Random random(1);
  TagCache cache(0);
  std::vector<History> histories(40);
  SeqNum tail;
  std::string items;
  size_t hits = 0;
  for (int step = 0; step < 40'000 && !HasFailure(); ++step) {
    const size_t number = random.below(histories.size());
    const TagKey tag = tag_key(ClusterId{1}, text(number));
    History& history = histories[number];
    if (random.chance(0.2)) {
      ++tail;
      history[tail] = item_of(tail, random.below(random.chance(0.02) ? 20'000 : 400));
    }
    Query query = draw_query(random, tail);
    if (random.chance(0.5)) {
      cache.learn(tag, query, read(history, query, tail, items), {.through = tail});
      continue;
    }
    const TagCache::Entry* entry = cache.find(tag);
    if (entry == nullptr) continue;
    if (random.chance(0.3)) query.upto = SeqNum(random.below(entry->validity.through.value + 1));
    const std::optional<Excerpt> local = cache.select(*entry, query, SeqNum(1));
    if (!local) continue;
    ++hits;
    const Excerpt expected = read(history, query, entry->validity.through, items);
    EXPECT_TRUE(local->items == expected.items) << step;
    EXPECT_EQ(local->last, expected.last);
    EXPECT_TRUE(local->more == expected.more || (query.backward && local->more)) << step;
  }
  EXPECT_GT(hits, 2000);
}

TEST(TagCache, DoesNotAnswerWithATrimmedRecord) {
  TagCache cache(0);
  const TagKey tag = tag_key(ClusterId{1}, "tag");
  const Query latest{.limit = 1, .backward = true};
  const std::string item = item_of(SeqNum(5), 1);
  cache.learn(tag, latest, {item, SeqNum(5), true}, {.through = SeqNum(9)});
  EXPECT_TRUE(cache.select(*cache.find(tag), latest, SeqNum(5)));
  EXPECT_FALSE(cache.select(*cache.find(tag), latest, SeqNum(6)));
}

}  // namespace
}  // namespace metalog::engine
