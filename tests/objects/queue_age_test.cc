// A queue's age is that of the job that has been due for longest, wherever it stands.
#include "objects/stories.h"
#include "server/objects/due_counts.h"
#include "server/objects/earliest_due.h"

namespace metalog::objects {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class QueueAge : public ObjectStories {
 protected:
  uint64_t age_s() {
    return json_in(call(first, &Objects::measure_queue, "jobs"))["oldest_age_ms"].count() / 1000;
  }
};

TEST_F(QueueAge, AFarOffJobHidesNoOverdueOne) {
  put("0", 24h);
  put("1", 10s);
  EXPECT_EQ(bodies_of(take(second, {1, 1h, 1})), "") << "which opens both";
  cluster.run_for(30s);
  EXPECT_EQ(age_s(), 20) << "an open job";
  const Reply<Answer> taken = result_of(cluster, take(second, {1, 1h, 1}));
  EXPECT_EQ(age_s(), 20) << "a leased one";
  json_in(taken)["jobs"].for_each_element([&](const json::View& job) {
    const Settle ack{Receipt::parse(job["receipt"].text()).value()};
    EXPECT_TRUE(call(second, &Objects::use_queue, "jobs", QueueRequest(ack)));
  });
  EXPECT_EQ(age_s(), 0);

  put("2", 20s);
  put("3", 5s);
  cluster.run_for(30s);
  EXPECT_EQ(age_s(), 25) << "one that no take has seen";
  EXPECT_EQ(bodies_of(take(second, {2, 1h, 1})), "23");
}

TEST_F(QueueAge, AJobIsDelayedOnlyUntilItIsDue) {
  const auto delayed = [this] {
    return json_in(call(first, &Objects::measure_queue, "jobs"))["delayed"].count();
  };
  put("0", 60s);
  put("1", 10s);
  put("2", 30s);
  EXPECT_EQ(delayed(), 3);
  cluster.run_for(15s);
  EXPECT_EQ(delayed(), 2) << "with no take";
  put("3", 10s);
  EXPECT_EQ(delayed(), 3);
  EXPECT_EQ(bodies_of(take(second, {1, 1h, 1})), "1");
  EXPECT_EQ(delayed(), 3) << "some of which are open";
  cluster.run_for(20s);
  EXPECT_EQ(delayed(), 1);
  cluster.run_for(30s);
  EXPECT_EQ(delayed(), 0);
}

TEST(DueCounts, AreExactUntilTheyAreUsedUp) {
  Random random(1);
  DueCounts counts;
  std::vector<uint64_t> all;
  while (all.size() < 3 * DueCounts::kMostKept) counts.add(all.emplace_back(random.below(20'000'000)));
  uint64_t unix_ms = 0;
  for (; !counts.is_used_up(unix_ms); unix_ms += random.below(100'000)) {
    counts.drop_due(unix_ms);
    const auto is_later = [&](uint64_t due_ms) { return DueCounts::is_later(due_ms, unix_ms); };
    ASSERT_EQ(counts.later(), std::ranges::count_if(all, is_later));
  }
  EXPECT_THAT(unix_ms, AllOf(Ge(DueCounts::kMostKept * DueCounts::kPrecisionMs), Le(20'000'000)));
}

TEST(EarliestDue, IsThatOfTheJobsThatAreLeft) {
  Random random(1);
  std::vector<uint64_t> due_ms{0};  // By the job's number.
  EarliestDue earliest;
  size_t used_up = 0;
  for (uint64_t gone_upto = 0, turn = 0; turn < 200; ++turn) {
    const uint64_t spread_ms = random.below(2) == 0 ? 1 : 100'000;
    for (uint64_t left = turn % 50 == 0 ? 3 * EarliestDue::kMostKept : 20; left > 0; --left) {
      due_ms.push_back(due_ms.size() * 600 + (turn % 50 == 0 ? 0 : random.below(spread_ms)));
      earliest.add(due_ms.size() - 1, due_ms.back());
    }
    earliest.drop_upto(gone_upto += random.below((due_ms.size() - gone_upto) / 8 + 1));
    if (earliest.is_used_up()) {
      ++used_up;
      earliest = {};
      for (uint64_t seq = gone_upto + 1; seq < due_ms.size(); ++seq) earliest.add(seq, due_ms[seq]);
    }
    const uint64_t least_ms = std::ranges::min(std::span(due_ms).subspan(gone_upto + 1));
    ASSERT_THAT(earliest.due_ms().value(),
                AllOf(Le(least_ms), Ge(least_ms - std::min(least_ms, EarliestDue::kPrecisionMs))));
  }
  EXPECT_GT(used_up, 0);
}

}  // namespace
}  // namespace metalog::objects
