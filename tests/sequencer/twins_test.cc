// Two processes under one sequencer's name. The rig checks all along that no entry is committed twice.
#include <gmock/gmock.h>

#include "sequencer/rig.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

using sim::Treatment;

// What is sent to the shared name reaches both, unless `apart` says otherwise.
class Twins {
 public:
  Twins(Rig& rig, Host& first) : first(first), second(rig.start_twin_of(first)) {
    rig.expect_displaced = true;
    rig.world.network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      if (&to == &second && this->first.up() && !apart(from, this->first)) copy_to_first(from, message);
      return apart(from, to) ? Treatment::kDrop : Treatment::kDeliver;
    });
  }

  Host& first;
  Host& second;
  std::set<const Host*> island;  // These sequencers reach only each other.

 private:
  bool apart(const Host& from, const Host& to) const {
    return role_of(from.address()) == Role::kSequencer && role_of(to.address()) == Role::kSequencer &&
           island.contains(&from) != island.contains(&to);
  }
  void copy_to_first(const Host& from, const Message& message) {
    Buffer bytes;
    append_message(bytes, message);
    first.arrive({const_cast<Host*>(&from), &first, from.address(), first.address(), from.boots(), UINT64_MAX,
                  std::string(bytes.view())});
  }
};

TEST(Twins, TheDisplacedOneHaltsWhenItWakes) {
  for (const bool leading : {false, true}) {
    Rig rig;
    rig.load();
    Host& first = leading ? rig.leader() : *rig.followers()[0];
    first.pause();
    Twins twins(rig, first);
    ASSERT_TRUE(rig.world.run_until([&] { return votes(&twins.second); }, 2s));
    first.resume();
    rig.world.run_for(200ms);
    EXPECT_EQ(first.halt_reason(), kDisplaced);
    EXPECT_TRUE(votes(&twins.second));
    EXPECT_TRUE(rig.orders_within(50ms));
  }
}

TEST(Twins, TheDisplacedOneMakesNoMajorityAndNoBarrier) {
  for (const bool with_leader : {false, true}) {
    Rig rig;
    rig.load();
    Twins twins(rig, *rig.followers()[0]);
    Host& ally = with_leader ? rig.leader() : *rig.followers()[1];
    twins.island = {&twins.first};
    ASSERT_TRUE(rig.world.run_until([&] { return votes(&twins.second); }, 2s));
    twins.island.insert(&ally);
    for (int i = 0; i < 100; ++i) {
      rig.ask_barrier();
      rig.world.run_for(10ms);
    }
    EXPECT_FALSE(leads(&ally));
    EXPECT_FALSE(leads(&twins.first));
    EXPECT_TRUE(rig.orders_within(50ms));
  }
}

TEST(Twins, NeverForkTheMetalogUnderRandomPartitions) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig({.seed = seed, .sequencers = seed % 3 == 0 ? 5U : 3U});
    Random& random = rig.world.random();
    rig.load(10ms);
    Twins twins(rig, *rig.sequencers[random.below(3)]);
    for (int round = 0; round < 12; ++round) {
      twins.island = {&twins.first};
      for (Host* host : rig.sequencers) {
        if (host->address() == twins.first.address()) continue;
        if (random.chance(0.4)) twins.island.insert(host);
        if (random.chance(0.1)) restart(*host);
      }
      rig.ask_barrier();
      rig.world.run_for(random.between(1ms, 400ms));
    }
    twins.island.clear();
    rig.world.run_for(3s);
    // A leader sends nothing to its own name, so only the server's refusal of a connection ends its twin.
    const bool both_may_run = rig.leader().address() == twins.first.address();
    EXPECT_THAT(twins.first.up() + twins.second.up(), testing::AnyOf(1, both_may_run ? 2 : 1));
    EXPECT_TRUE(rig.orders_within(1s));
  }
}

}  // namespace
}  // namespace metalog::test
