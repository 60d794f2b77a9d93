// A list of held tags is exact, and no page of it is more than a short turn's work.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class HeldLists : public Story {
 protected:
  HeldLists() : Story({.log = {}, .index = {}}) {}
};

TEST_F(HeldLists, ALongTagIsCountedOverSeveralFetches) {
  const SeqNum first = append(tag, "first", {.hold = wire::HoldChange::kHold});
  for (int batch = 0; batch < 70; ++batch) {
    Append call{tag};
    for (int i = 0; i < 1000; ++i) call.records.push_back({text(batch, '/', i)});
    ASSERT_TRUE(engine(0).insist(call).ok());
  }
  std::map<std::string, uint64_t> expected{{tag, 70'001}};
  for (int i = 0; i < 20; ++i) {
    const std::string small = cluster.tag_on(0, text("small/", i, '/'));
    append(small, "first", {.hold = wire::HoldChange::kHold});
    expected[small] = 1;
  }

  uint64_t most_at_once = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    message.for_each<wire::FetchReply>([&](const wire::FetchReply& reply) {
      for (const wire::HeldTag& held : decode<wire::HeldPage>(reply.items).value_or(wire::HeldPage()).tags)
        most_at_once = std::max(most_at_once, held.records);
    });
    return Treatment::kDeliver;
  });
  std::map<std::string, uint64_t> listed;
  for (const wire::HeldTag& held : engine(0).held()) {
    EXPECT_TRUE(listed.emplace(held.tag, held.records).second);
    EXPECT_EQ(held.tag == tag, held.first == first);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_THAT(most_at_once, testing::AllOf(testing::Gt(1), testing::Lt(40'000)));
}

}  // namespace
}  // namespace metalog::sim
