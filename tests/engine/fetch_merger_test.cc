#include "server/routing/fetch_merger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace metalog {
namespace {

using testing::ElementsAre;

// An answer from before a read began may have data that was erased long ago, which the read doesn't expect.
TEST(FetchMerger, AnAnswerToAnEarlierFetchIsNotSharedWithThoseWhoJoinedALaterOne) {
  const Time first = Time() + 1s;
  const Time second = first + 10ms;
  const auto route = [](uint64_t token, Time sent) {
    return wire::Route{make_address(Role::kEngine, 1), make_address(Role::kStorage, 2), token,
                       wire::Timestamp::of(sent)};
  };
  FetchMerger merger;
  uint64_t next_token = 2;
  for (const Time now : {first, second}) {
    ASSERT_FALSE(merger.join({.route = route(1, now)}, now));
    ASSERT_TRUE(merger.join({.route = route(next_token++, now)}, now));
    merger.end_turn(now);
  }
  const auto sharers = [&](Time sent, wire::FetchStatus status = {}) {
    std::vector<uint64_t> tokens;
    merger.on_reply({route(1, sent), status}, [&](const auto& copy) { tokens.push_back(copy.route.token); });
    return tokens;
  };
  EXPECT_THAT(sharers(second, wire::FetchStatus::kQueued), ElementsAre(2, 3));
  EXPECT_THAT(sharers(first), ElementsAre(2));
  EXPECT_THAT(sharers(second), ElementsAre(3));
  EXPECT_THAT(sharers(second), ElementsAre());
}

}  // namespace
}  // namespace metalog
