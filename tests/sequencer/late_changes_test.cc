// A copy of a member command may arrive at any time, and undoes no command that was done after it was sent.
#include <gmock/gmock.h>

#include "sequencer/rig.h"

namespace metalog::test {
namespace {

class LateChanges : public testing::Test {
 protected:
  using Change = decltype(wire::DatedChange::change);

  wire::DatedChange dated(const Change& change) { return {rig.status().index, change}; }
  bool is_done(const wire::DatedChange& command) {
    return decode<wire::Completion>(rig.command(command).result).value().done;
  }
  void see_through(const Change& change) {
    for (int tries = 0; !is_done(dated(change)); ++tries, rig.world.run_for(100ms)) ASSERT_LT(tries, 200);
  }

  Rig rig{{.stores = 4}};
  const Member member = *rig.state().member_at(rig.stores[3]->address());
};

TEST_F(LateChanges, AnAddBringsNoRemovedNodeBack) {
  const wire::DatedChange late = dated(wire::AddCommand{member});
  see_through(wire::RemoveCommand{member.name});
  EXPECT_FALSE(is_done(late));
  EXPECT_EQ(rig.state().member_at(member.address()), nullptr);
}

TEST_F(LateChanges, ADrainUndoesNoAddThatHadNothingToChange) {
  const wire::DatedChange late = dated(wire::DrainCommand{member.name});
  see_through(wire::AddCommand{member});
  EXPECT_FALSE(is_done(late));
  EXPECT_THAT(rig.state().draining(), testing::IsEmpty());
}

}  // namespace
}  // namespace metalog::test
