// Nodes that were left running through a restore.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

// Its own metalog ends before the cut, but its sockets may hold requests that name numbers after it.
TEST(Survivors, AnEngineThatSleptFromBeforeTheBackupHalts) {
  Rig rig;
  const Node& sleeper = *rig.cluster.nodes(Role::kEngine)[1];
  rig.append("person", 1);
  sleeper.host().pause();
  const size_t deaf = rig.cluster.drop({.to = {&sleeper.host()}});
  rig.back_up();
  rig.append("person", 5);
  rig.cluster.engine(1).start(wire::EraseCommand{"person", SeqNum(6)}, 60s);
  ASSERT_TRUE(rig.restore(rig.cluster, {&sleeper}));
  rig.append("person", 10);
  rig.cluster.network().remove_filter(deaf);
  sleeper.host().resume();
  rig.cluster.run_for(1s);
  EXPECT_THAT(sleeper.host().halt_reason(), testing::Optional(testing::HasSubstr("restored")));
  EXPECT_EQ(rig.cluster.engine(0).read("person").records.size(), 11U);
}

}  // namespace
}  // namespace metalog::sim
