#include "server/ordering/rising.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog {
namespace {

TEST(Rising, GivesTheHighestValueThatAnyNewsPutsBeforeATime) {
  Random random(7);
  const auto draw_time = [&] { return Time() + 1ms * (random.next() % 50); };
  for (int round = 0; round < 100; ++round) {
    Rising rising;
    std::vector<Rising::Point> news;
    while (news.size() < 20) {
      news.push_back({draw_time(), SeqNum(1 + random.next() % 30)});
      rising.add(news.back().reached_by, news.back().value);
      const Time time = draw_time();
      SeqNum highest;
      for (const Rising::Point& point : news) {
        if (point.reached_by < time) highest = std::max(highest, point.value);
      }
      ASSERT_EQ(rising.at(time), highest);
    }
  }
}

}  // namespace
}  // namespace metalog
