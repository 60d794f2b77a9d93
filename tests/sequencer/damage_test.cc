// A bad chunk hides the sound ones behind it, which may be the last copies of committed entries.
#include <gmock/gmock.h>

#include "sequencer/rig.h"

namespace metalog::test {
namespace {

// The stores consent to any metalog, as they do to one that lacks only its last second.
class DamageOnEverySequencer : public testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kChunks = 16;

  DamageOnEverySequencer() : rig({.sequencers = GetParam()}) {
    // The second boot writes to the second file.
    for (Host* sequencer : rig.sequencers) restart(*sequencer);
    for (size_t i = 0; i < kChunks; ++i) {
      rig.command(wire::TrimCommand{SeqNum(1)});
      rig.world.run_for(2ms);
    }
    committed = rig.highest_commit();
    stop();
  }

  void flip(size_t sequencer, size_t chunk) {
    rig.sequencers[sequencer]->disk().flip_bit("metalog-1", chunk * kBlockBytes);
  }
  void stop() {
    for (Host* sequencer : rig.sequencers) sequencer->power_loss();
  }
  // The rig fails if they commit other entries than before.
  bool go_on() {
    for (Host* sequencer : rig.sequencers) sequencer->boot();
    return rig.world.run_until([&] { return rig.all_vote() && rig.highest_commit() > committed; }, 5s);
  }

  Rig rig;
  MetaIndex committed;
};
INSTANTIATE_TEST_SUITE_P(Sequencers, DamageOnEverySequencer, testing::Values(1, 2, 3));

TEST_P(DamageOnEverySequencer, InOnePlaceLeavesTheirFilesAlone) {
  const auto flip_all = [&] {
    for (size_t sequencer = 0; sequencer < GetParam(); ++sequencer) {
      for (size_t chunk = 6; chunk < 12; ++chunk) flip(sequencer, chunk);
    }
  };
  flip_all();
  for (int start = 0; start < 2; ++start) {
    const uint64_t writes = rig.sequencers[0]->disk().counts().writes;
    EXPECT_FALSE(go_on());
    EXPECT_EQ(rig.sequencers[0]->disk().counts().writes, writes);
    EXPECT_THAT(rig.sequencers[0]->health().problem, testing::HasSubstr("its metalog is damaged"));
    stop();
  }
  flip_all();
  EXPECT_TRUE(go_on());
}

class DamageOnSeveral : public DamageOnEverySequencer {};
INSTANTIATE_TEST_SUITE_P(Sequencers, DamageOnSeveral, testing::Values(2, 3));

TEST_P(DamageOnSeveral, InDifferentPlacesIsMended) {
  flip(0, 0);  // Its checkpoint.
  flip(0, 13);
  for (size_t sequencer = 1; sequencer < GetParam(); ++sequencer) flip(sequencer, 7);
  ASSERT_TRUE(go_on());
  stop();
  EXPECT_TRUE(go_on());
}

}  // namespace
}  // namespace metalog::test
