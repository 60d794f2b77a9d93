// Retention, the clocks that it goes by, and sequencers whose files differ.
#include <gmock/gmock.h>

#include "sequencer/rig.h"
#include "server/sequencer/admin/declarations.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

constexpr auto kYear = 365 * 24h;

void restart_with_policy(Rig& rig, Host& sequencer, const Policy& policy) {
  rig.policy(sequencer) = policy;
  restart(sequencer);
  rig.world.run_for(500ms);
  ASSERT_TRUE(rig.all_vote());
}

void make_leader(Rig& rig, const Host& chosen) {
  const size_t filter =
      rig.world.network().add_filter([&](const Host& from, const Host&, const Message& message) {
        const bool rival = message.type == raft::VoteRequest::kType && &from != &chosen;
        return rival ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
      });
  if (&rig.leader() != &chosen) restart(rig.leader());
  ASSERT_TRUE(rig.world.run_until([&] { return leads(&chosen) && rig.all_vote(); }));
  rig.world.network().remove_filter(filter);
}

// Returns the tail, once the load has stopped again.
SeqNum append_some(Rig& rig) {
  rig.load();
  EXPECT_TRUE(rig.orders_within(5s));
  rig.load(0ms);
  rig.world.run_for(100ms);
  return rig.state().tail();
}

void jump_all_clocks(Rig& rig, std::chrono::milliseconds change) {
  for (Host* sequencer : rig.sequencers) sequencer->jump_wall_clock(change);
  rig.world.run_for(100ms);
}

TEST(Retention, DeletesNothingByDefault) {
  Rig rig;
  rig.load(20ms);
  rig.world.run_for(30s);
  EXPECT_EQ(rig.state().trims(), Trims());
}

TEST(Retention, TrimsAndForgetsByAgeAcrossLeaders) {
  Rig rig({.retention = {.age = 4s, .forget_age = 6s}});
  rig.load(20ms);
  std::vector<SeqNum> tails;  // Every half second.
  for (size_t i = 0; i < 24; ++i) {
    if (i == 13) restart(rig.leader());
    rig.world.run_for(500ms);
    tails.push_back(rig.state().tail());
    const Trims& trims = rig.state().trims();
    EXPECT_LE(trims.before, (i < 8 ? tails[0] : tails[i - 8]) + 1);
    if (i < 14) continue;
    EXPECT_GT(trims.before, tails[i - 9]);
    EXPECT_LE(trims.forgettings.back().before, tails[i - 12] + 1);
    EXPECT_GT(trims.forgettings.back().before, tails[i - 13]);
  }
}

TEST(Retention, IsNotFooledByAClockThatJumpsAhead) {
  Rig rig({.retention = {.age = 10s}});
  rig.load(20ms);
  rig.world.run_for(2s);
  rig.leader().jump_wall_clock(24h);
  rig.world.run_for(2s);
  EXPECT_EQ(rig.state().trims().before, SeqNum(1));
}

TEST(Retention, IsNotFooledByALeaderThatIsElectedWithAWrongClock) {
  for (const auto error : {24h, -24h}) {
    Rig rig({.retention = {.age = 10s}});
    rig.load(20ms);
    rig.world.run_for(1s);
    Host& wrong = *rig.followers()[0];
    wrong.jump_wall_clock(error);
    rig.world.network().add_filter([&](const Host& from, const Host&, const Message& message) {
      const bool rival = message.type == raft::VoteRequest::kType && &from != &wrong;
      return rival ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
    });
    rig.world.run_for(7ms);
    restart(rig.leader());
    rig.world.run_for(3s);
    ASSERT_EQ(&rig.leader(), &wrong);
    EXPECT_EQ(rig.state().trims().before, SeqNum(1));
    const auto time_ms = static_cast<double>(rig.state().time_ms());
    EXPECT_NEAR(time_ms, static_cast<double>(rig.probe->env().wall_clock_ms()), 100);
  }
}

TEST(Retention, KeepsAboutTheSizeThoughDisksFreeNothing) {
  Rig rig({.retention = {.size_bytes = 2000 * FakeStore::kRecordBytes}});
  rig.load();
  rig.world.run_for(5s);
  const uint64_t kept = rig.state().tail() + 1 - rig.state().trims().before;
  EXPECT_GE(kept, 1980);
  EXPECT_LE(kept, 2250);
}

TEST(Retention, CountsIdleTimeAcrossLeaders) {
  Rig rig({.retention = {.age = 10s}});
  const SeqNum tail = append_some(rig);
  for (int i = 0; i < 3; ++i) {
    rig.world.run_for(3s);
    EXPECT_EQ(rig.state().trims().before, SeqNum(1));
    restart(rig.leader());
  }
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims().before, tail + 1);
}

TEST(Retention, CountsNoTimeDuringWhichTheClusterDoesNotServe) {
  const std::function<void(Rig&)> outages[] = {[](Rig& rig) {
                                                 for (Host* host : rig.sequencers) host->power_loss();
                                                 rig.world.run_for(30s);
                                                 for (Host* host : rig.sequencers) host->boot();
                                               },
                                               [](Rig& rig) {
                                                 for (Host* host : rig.stores) host->power_loss();
                                                 rig.world.run_for(30s);
                                                 for (Host* host : rig.stores) host->boot();
                                               },
                                               [](Rig& rig) {
                                                 for (Host* host : rig.sequencers) host->pause();
                                                 rig.world.run_for(30s);
                                                 for (Host* host : rig.sequencers) host->resume();
                                               },
                                               [](Rig& rig) {
                                                 jump_all_clocks(rig, kYear);
                                                 restart(rig.leader());
                                               }};
  for (const size_t sequencers : {1, 3}) {
    for (const auto& outage : outages) {
      SCOPED_TRACE(text(sequencers, " sequencers, outage ", &outage - outages));
      Rig rig({.sequencers = sequencers, .retention = {.age = 5s, .forget_age = 5s}});
      const SeqNum tail = append_some(rig);
      outage(rig);
      append_some(rig);
      rig.world.run_for(3s);
      EXPECT_EQ(rig.state().trims(), Trims());
      rig.world.run_for(3s);
      EXPECT_GT(rig.state().trims().before, tail);
    }
  }
}

TEST(Retention, CountsNoTimeDuringWhichNoEngineRuns) {
  Rig rig({.retention = {.age = 10s}});
  const SeqNum tail = append_some(rig);
  rig.probe->pause();
  rig.world.run_for(30s);
  rig.probe->resume();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims(), Trims());
  rig.world.run_for(8s);
  EXPECT_GT(rig.state().trims().before, tail);
}

TEST(Retention, GoesOnWhileDisksAreFull) {
  Rig rig({.retention = {.age = 2s}});
  const SeqNum tail = append_some(rig);
  for (const Host* store : rig.stores) rig.knobs(*store).disk_full = true;
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims().before, tail + 1);
}

TEST(Retention, GoesOnAfterClocksThatWereAhead) {
  Rig rig({.retention = {.age = 2s}});
  jump_all_clocks(rig, kYear);
  append_some(rig);
  jump_all_clocks(rig, -kYear);
  restart(rig.leader());
  const SeqNum tail = append_some(rig);
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims().before, tail + 1);
}

double lead_ms(Rig& rig) {
  return static_cast<double>(rig.state().time_ms()) - static_cast<double>(rig.probe->env().wall_clock_ms());
}

TEST(RecordTime, KeepsRunningAfterClocksThatWereAheadAndSlewsBack) {
  Rig rig;
  jump_all_clocks(rig, kYear);
  append_some(rig);
  const double before_ms = lead_ms(rig);
  jump_all_clocks(rig, -kYear);
  rig.world.run_for(20'500ms);
  restart(rig.leader());
  rig.world.run_for(20s);
  append_some(rig);
  // A new leader goes on from the last tick.
  EXPECT_THAT(before_ms - lead_ms(rig), testing::AllOf(testing::Ge(40), testing::Le(1500)));
}

TEST(RecordTime, CountsAnOutageAndIsLeftAloneByClocksThatWereBehindOrIdle) {
  Rig rig({.retention = {.age = 1s}});
  append_some(rig);
  jump_all_clocks(rig, -kYear);
  append_some(rig);
  EXPECT_NEAR(lead_ms(rig), 0, 200);
  jump_all_clocks(rig, 2 * kYear);
  rig.world.run_for(1s);
  jump_all_clocks(rig, -kYear);
  for (Host* host : rig.sequencers) host->power_loss();
  rig.world.run_for(30s);
  for (Host* host : rig.sequencers) host->boot();
  append_some(rig);
  EXPECT_NEAR(lead_ms(rig), 0, 200);
}

TEST(Policy, ASequencerThatMissedALongerRetentionTrimsNothingWhenItLeads) {
  for (const Retention& longer : {Retention{.age = 720h, .size_bytes = kMiB}, Retention{}}) {
    Rig rig({.retention = {.age = 2s, .size_bytes = 1000}});
    Host& missed = *rig.followers()[0];
    for (Host* sequencer : rig.sequencers) {
      if (sequencer != &missed) restart_with_policy(rig, *sequencer, {longer});
    }
    make_leader(rig, missed);
    rig.load(20ms);
    rig.world.run_for(4s);
    EXPECT_EQ(rig.state().trims(), Trims());
    const wire::StatusAdditions status = rig.status().additions;
    EXPECT_EQ(status.policy.retention, longer);
    ASSERT_EQ(status.declared.size(), 3);
    for (const auto& [name, policy] : status.declared)
      EXPECT_EQ(policy->retention == longer, name != missed.name());
  }
}

TEST(Policy, AShorterRetentionAppliesOnceEverySequencerHasItOrIsRemoved) {
  Rig rig;
  const SeqNum tail = append_some(rig);
  const Policy shorter{{.age = 1s}};
  restart_with_policy(rig, *rig.sequencers[0], shorter);
  restart_with_policy(rig, *rig.sequencers[1], shorter);
  rig.sequencers[2]->power_loss();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims(), Trims());
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{"seq2"}));
  rig.world.run_for(2s);
  EXPECT_EQ(rig.state().trims().before, tail + 1);
}

TEST(Policy, TheLongestWindowOfIdsAppliesUntilItsSequencerIsRemoved) {
  Rig rig({.id_window = 1s});
  const SeqNum before = append_some(rig) + 1;
  Host& changed = *rig.followers()[0];
  rig.id_window(changed) = 1h;
  restart_with_policy(rig, changed, rig.policy(changed));
  changed.power_loss();
  ASSERT_TRUE(rig.complete(wire::TrimCommand{before}));
  rig.world.run_for(5s);
  EXPECT_EQ(rig.state().ids_before(), SeqNum(1));
  EXPECT_THAT(rig.status().additions.mistakes,
              testing::ElementsAre(testing::HasSubstr("retention.ids differs")));
  EXPECT_EQ(window_in_effect(*State::from_snapshot(rig.state().snapshot()), 1s), 1h);

  ASSERT_TRUE(rig.complete(wire::RemoveCommand{changed.name()}));
  rig.world.run_for(12s);
  EXPECT_EQ(rig.state().ids_before(), before);
  EXPECT_THAT(rig.status().additions.mistakes, testing::IsEmpty());
}

TEST(Policy, NothingIsTrimmedWhileARestartedSequencersFileIsUnknown) {
  Rig rig({.retention = {.age = 2s}});
  append_some(rig);
  rig.world.network().add_filter([&](const Host&, const Host&, const Message& message) {
    return message.type == PolicyReply::kType ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
  });
  restart_with_policy(rig, *rig.followers()[0], {});
  rig.world.run_for(3s);
  EXPECT_EQ(rig.state().trims(), Trims());
}

TEST(Policy, OneSequencersFileMovesNoReplica) {
  Rig rig({.stores = 4, .shards = 4});
  const auto placed = [&] {
    std::vector<std::vector<Address>> replicas;
    replicas.reserve(4);
    for (ShardId shard = 0; shard < 4; ++shard) replicas.push_back(rig.state().shard(shard).replicas);
    return replicas;
  };
  const auto before = placed();
  const Policy other{.rebuild_after = 1s, .pins = {{0, {"store0", "store1"}}}};
  restart_with_policy(rig, *rig.sequencers[0], other);
  make_leader(rig, *rig.sequencers[0]);
  rig.stores[3]->power_loss();
  rig.world.run_for(4s);
  EXPECT_EQ(placed(), before);

  rig.stores[3]->boot();
  restart_with_policy(rig, *rig.sequencers[1], other);
  restart_with_policy(rig, *rig.sequencers[2], other);
  rig.world.run_for(10s);
  EXPECT_EQ(rig.state().policy(), other);
  EXPECT_EQ(placed()[0].size(), 2);
}

TEST(Status, OfTheFirstVersionEndsBeforeTheAdditions) {
  Rig rig;
  const std::string supplement = encoded(wire::StatusSupplement());
  EXPECT_TRUE(decode<wire::ClusterStatus>(rig.command(wire::StatusCommand{3}).result + supplement));
  const std::string answer = rig.command(wire::StatusCommand{1}).result;
  const auto status = decode<wire::ClusterStatus>(answer + encoded(wire::StatusAdditions()) +
                                                  encoded(wire::StatusExtras()) + supplement);
  ASSERT_TRUE(status);
  EXPECT_EQ(status->shards.size(), 3);
  EXPECT_TRUE(decode<wire::ClusterStatus>(rig.command(wire::StatusCommand{2}).result +
                                          encoded(wire::StatusExtras()) + supplement));
}

}  // namespace
}  // namespace metalog::test
