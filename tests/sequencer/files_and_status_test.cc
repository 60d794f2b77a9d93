// What the leader says of nodes that its file names, and of twins.
#include <gmock/gmock.h>

#include "common/wire/connectivity.h"
#include "sequencer/rig.h"
#include "server/sequencer/health/sightings.h"

namespace metalog::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void restart_sequencers(Rig& rig) {
  for (Host* sequencer : rig.sequencers) restart(*sequencer);
  rig.world.run_for(5s);
}

void announce_engine(Rig& rig, const std::string& name, const std::string& domain) {
  const Member engine{name, Role::kEngine, name + ":1", domain, 1};
  rig.probe->env().send(rig.leader().address(), wire::Presence{.loop = engine.address(), .engine = engine});
  rig.world.run_for(10ms);
}

bool is_safe_to_stop(Rig& rig, const std::string& domain) {
  return std::ranges::any_of(rig.status().supplement.domains, [&](const wire::DomainStatus& each) {
    return each.name == domain && each.safe_to_stop;
  });
}

TEST(Status, ShowsATwinAfterTheLeaderHasChanged) {
  Rig rig;
  for (const Host* sequencer : rig.sequencers)
    rig.probe->env().send(sequencer->address(), TwinSeen{rig.stores[0]->address(), "elsewhere"});
  rig.world.run_for(100ms);
  ASSERT_EQ(rig.status().additions.twins.size(), 1);
  rig.leader().crash();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.status().additions.twins.size(), 1);
}

TEST(Status, NamesANodeOfTheFileThatWasNeverAddedButNotOneThatWasRemoved) {
  Rig rig;
  const Member extra = rig.start(Role::kStorage, "store3");
  rig.configured_members().push_back(extra);
  restart_sequencers(rig);
  EXPECT_THAT(rig.status().additions.mistakes, ElementsAre(HasSubstr("store3 is in the leading")));
  ASSERT_TRUE(rig.complete(wire::AddCommand{extra}));
  EXPECT_THAT(rig.status().additions.mistakes, IsEmpty());
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{extra.name}));
  rig.leader().crash();
  rig.world.run_for(3s);
  EXPECT_THAT(rig.status().additions.mistakes, IsEmpty());
}

TEST(Status, OfASequencerThatJoinedLaterNamesNoNodeThatWasRemovedBefore) {
  Rig rig({.sequencers = 1});
  const Member extra = rig.start(Role::kStorage, "store3");
  rig.configured_members().push_back(extra);
  ASSERT_TRUE(rig.complete(wire::AddCommand{extra}));
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{extra.name}));
  const std::string founder = rig.leader().name();
  ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kSequencer, "newcomer")}));
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{founder}));
  rig.world.run_for(3s);
  EXPECT_THAT(rig.status().additions.mistakes, IsEmpty());
}

TEST(SafeToStop, IsNoDomainWithTheLastEngineOfTheFile) {
  Rig rig({.engines = {"first", "second"}});
  announce_engine(rig, "first", "rack1");
  announce_engine(rig, "seeded", "function");
  EXPECT_FALSE(is_safe_to_stop(rig, "rack1"));
  EXPECT_TRUE(is_safe_to_stop(rig, "function"));
  announce_engine(rig, "second", "rack2");
  EXPECT_TRUE(is_safe_to_stop(rig, "rack1"));
}

TEST(Finalizing, WaitsForAnEngineOfTheFileThatIsNotHeard) {
  Rig rig({.sequencers = 1, .stores = 1, .f = 0, .engines = {"stalled"}});
  rig.world.run_for(5s);
  EXPECT_THAT(rig.command(wire::FinalizeCommand{this_release().newest + 1}).result,
              HasSubstr("stalled (not heard)"));
}

}  // namespace
}  // namespace metalog::test
