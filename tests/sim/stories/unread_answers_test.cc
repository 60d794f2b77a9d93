// Callers that take none of their answers.
#include "common/wire/workflow.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class UnreadAnswers : public Story {
 protected:
  UnreadAnswers() : Story({.shards = 1, .engine_memory_bytes = 32 * kMiB}) {}

  Host& connect() {
    return cluster.world().add_host("caller", make_address(Role::kClient, 0), nullptr,
                                    {.fresh_address = true});
  }
  size_t unread_bytes(const Host& caller) {
    return network().backlog_bytes(engine(0).host(), caller.address());
  }

  void pause_once_it_has_sent(Host& caller) {
    const Address to = engine(0).host().address();
    cluster.run_until("its requests to leave", [&] { return caller.env().outbox.stream_to(to).empty(); });
    caller.pause();
  }

  void expect_a_bound(auto request) {
    Host& caller = connect();
    while (request.request++ < 4000) caller.send(engine(0).host().address(), request);
    pause_once_it_has_sent(caller);
    cluster.run_for(5s);
    EXPECT_THAT(unread_bytes(caller), testing::AllOf(testing::Gt(16 * kMiB), testing::Lt(25 * kMiB)));
    EXPECT_TRUE(engine(0).append(other_tag, "unharmed").ok());
  }
};

TEST_F(UnreadAnswers, ListsOfErasuresAreBounded) {
  for (int i = 0; i < 600; ++i) {
    const std::string name = text("erased/", i);
    engine(0).erase({name, append(name, "id")});
  }
  expect_a_bound(wire::ListErasures{});
}

TEST_F(UnreadAnswers, ListsOfHeldTagsAreBounded) {
  for (int i = 0; i < 80; ++i)
    append(text(std::string(200, 'h'), i), "id", {.hold = wire::HoldChange::kHold});
  expect_a_bound(wire::ListHeld{});
}

TEST_F(UnreadAnswers, ALargeRecordIsOnItsWayToFewOfACrowdAtOnce) {
  append(tag, "large", {.data = std::string(kMiB, 'd')});
  std::vector<Host*> crowd;
  for (int i = 0; i < 40; ++i) {
    crowd.push_back(&connect());
    crowd.back()->send(engine(0).host().address(), wire::Read{.request = 1, .limit = 1, .tag = Bytes(tag)});
    pause_once_it_has_sent(*crowd.back());
    // The first shows how large the pages are.
    if (i == 0) cluster.run_for(50ms);
  }
  cluster.run_for(500ms);
  const size_t receivers =
      std::ranges::count_if(crowd, [&](Host* caller) { return unread_bytes(*caller) > 0; });
  // Each may have a part of the page in its own memory too, and the bound is 8 MiB.
  EXPECT_THAT(receivers, testing::AllOf(testing::Ge(4), testing::Le(8)));
}

}  // namespace
}  // namespace metalog::sim
