// An operator mistakes a restore for the way to replace one machine's disk, while the others go on.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

class OneRestoredSequencer : public testing::Test, public Rig {
 protected:
  Host& restore_only(size_t sequencer) {
    SimCluster elsewhere(same_shape());
    EXPECT_TRUE(restore(elsewhere));
    Host& host = cluster.sequencer(sequencer).host();
    host.power_loss();
    host.disk().restore(elsewhere.sequencer(sequencer).host().disk().backup());
    host.boot();
    return host;
  }

  // An engine that starts has no history of its own to tell the wrong one by.
  void expect_that_only_it_halts(Host& restored, size_t records) {
    const Node& engine = *cluster.nodes(Role::kEngine).back();
    engine.crash();
    engine.boot();
    cluster.run_for(2s);
    append(tag, 10);
    cluster.run_for(2s);
    EXPECT_THAT(restored.halt_reason().value_or(""), testing::HasSubstr("restored from a backup"));
    for (const Host* host : cluster.world().hosts()) {
      EXPECT_TRUE(host == &restored || !host->halt_reason()) << host->name() << ": " << *host->halt_reason();
    }
    EXPECT_EQ(cluster.engine(0).read(tag).records.size(), records + 10);
  }

  const std::string tag = cluster.tag_on(0);
};

TEST_F(OneRestoredSequencer, HaltsNoOtherNode) {
  append(tag, 3);
  back_up();
  append(tag, 10);
  expect_that_only_it_halts(restore_only(1), 13);
}

TEST_F(OneRestoredSequencer, HaltsNoOtherNodeIfItsLogIsTheLongest) {
  append(tag, 3);
  back_up();
  expect_that_only_it_halts(restore_only(2), 3);
}

}  // namespace
}  // namespace metalog::sim
