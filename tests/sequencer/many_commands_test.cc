// Commands that come by the hundred, and their repeats.
#include "sequencer/rig.h"

namespace metalog::test {
namespace {

// The leader finds all copies of them at once, as after a long turn.
void send_together(Rig& rig, const wire::Command& command, uint64_t askers, int copies) {
  const std::string bytes = encoded(command);
  for (int copy = 0; copy < copies; ++copy) {
    for (uint64_t asker = 0; asker < askers; ++asker)
      rig.probe->send(rig.leader().address(), wire::AdminRequest{1000 + asker, bytes});
  }
}

TEST(ManyCommands, StatusesGoOutOverManyTurnsAndOnceToEachAsker) {
  Rig rig({.shards = 128});
  std::map<uint64_t, int> answers;
  std::map<Time, size_t> bytes_by_turn;
  rig.world.network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
    if (const auto reply = message.as<wire::AdminReply>()) {
      EXPECT_EQ(decode<wire::ClusterStatus>(reply->result).value().shards.size(), 128);
      ++answers[reply->token];
      bytes_by_turn[rig.world.now()] += reply->result.size();
    }
    return sim::Treatment::kDeliver;
  });
  send_together(rig, wire::StatusCommand(), 600, 3);
  rig.world.run_for(1s);
  EXPECT_EQ(answers.size(), 600);
  EXPECT_TRUE(std::ranges::all_of(answers, [](const auto& it) { return it.second == 1; }));
  for (const auto& [time, bytes] : bytes_by_turn) EXPECT_LT(bytes, kMiB);
}

TEST(ManyCommands, RepeatsOfOneThatWaitsCostNoEntries) {
  Rig rig;
  const MetaIndex before = rig.status().index;
  send_together(rig, wire::QuotaCommand(), 1, 500);
  rig.world.run_for(100ms);
  EXPECT_LT(rig.status().index - before, 50);
}

}  // namespace
}  // namespace metalog::test
