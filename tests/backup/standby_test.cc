// A standby and its promotion. The random runs are in continuous_test.cc.
#include "backup/sim_standby.h"
#include "common/wire/watermark.h"

namespace metalog::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Standby : public testing::Test, public BucketRig {
 protected:
  explicit Standby(const ClusterOptions& shape = {.shards = 4, .has_backup = true}) : BucketRig(shape) {
    add_copiers();
    append("orders", 5);
    CHECK(standby.catch_up());
  }

  Client& client() { return cluster.engine(0); }
  void note(const std::string& person, wire::HoldChange hold = wire::HoldChange::kNone) {
    ASSERT_TRUE(client().insist(append_of(person, "note", {.data = "home of " + person, .hold = hold})).ok());
  }
  bool await_stop(bool is_stopped = true) {
    return standby.run_both_until([&] { return cluster.state().handover().stops_log == is_stopped; });
  }
  backup::Goal expect_exact_promotion(bool is_forced) {
    const Result<backup::Goal> goal = standby.promote(is_forced);
    EXPECT_TRUE(goal) << goal.failure().message;
    if (goal) standby.expect_exact_log(*goal);
    return goal ? *goal : backup::Goal();
  }

  SimStandby standby{*this, {.storage_nodes = 4, .shards = cluster.options().shards}};
};

TEST_F(Standby, PlannedHandoverLosesNothing) {
  note("ann", wire::HoldChange::kHold);
  append("orders", 30);
  trim(SeqNum(20));
  ASSERT_TRUE(standby.catch_up());
  ASSERT_TRUE(standby.handover(false).ask());
  SeqNum acknowledged = client().tail();
  for (int id = 0;; ++id) {
    const Answer answer = client().append("orders", text("late", id));
    if (!answer.ok()) break;
    acknowledged = answer.seq;
  }
  const backup::Goal goal = expect_exact_promotion(false);
  EXPECT_TRUE(goal.is_final());
  EXPECT_GE(goal.point.state.tail(), acknowledged);
  EXPECT_EQ(goal.point.state.tail(), cluster.state().tail());
  EXPECT_THAT(standby.flaws, IsEmpty());
}

TEST_F(Standby, OldSiteStaysStoppedAndLeavesEvenAnEmptiedBucketAlone) {
  expect_exact_promotion(false);
  cluster.run_for(1s);
  bucket.objects.clear();
  cluster.power_cycle_all();
  for (Host* copier : copiers) {
    copier->crash();
    copier->boot();
  }
  const uint64_t changes = bucket.changes;
  cluster.run_for(3s);
  for (const Answer& answer :
       {client().append("orders", "late"), client().read("orders"), client().call(Trim{SeqNum(2)})})
    EXPECT_EQ(answer.error, wire::ErrorCode::kUnavailable);
  EXPECT_EQ(bucket.changes, changes);
  EXPECT_THAT(report_of(*copiers[0]).problem, HasSubstr("has been promoted"));
}

TEST_F(Standby, EngineThatHasMissedTheStopGetsNothingOrdered) {
  const std::vector<Host*> engines = cluster.hosts(Role::kEngine);
  cluster.drop({.types = {wire::Update::kType}, .to = {engines.begin(), engines.end()}});
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(await_stop());
  EXPECT_FALSE(client().append("orders", "late").ok());
  EXPECT_FALSE(client().call(Trim{SeqNum(3)}).ok());
  EXPECT_EQ(cluster.state().tail(), SeqNum(5));
  EXPECT_LT(cluster.state().trims().before, SeqNum(3));
}

TEST_F(Standby, CancelledHandoverLetsTheOldSiteGoOn) {
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(await_stop());
  cluster.run_for(1s);
  ASSERT_TRUE(backup::cancel_handover(bucket));
  ASSERT_TRUE(await_stop(false));
  for (Host* copier : copiers) copier->pause();
  append("orders", 3);
  // The bucket's newest point is still that of the first stop.
  ASSERT_TRUE(standby.handover(false).ask());
  EXPECT_FALSE(*standby.handover(false).decide(standby.ticket));
  for (Host* copier : copiers) copier->resume();
  EXPECT_EQ(expect_exact_promotion(false).point.state.tail(), SeqNum(8));
  EXPECT_FALSE(backup::cancel_handover(bucket));
}

TEST_F(Standby, StoppedLogGoesOnAndHandsOverAfterItsBucketWasEmptied) {
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(await_stop());
  bucket.objects.clear();
  ASSERT_TRUE(catch_up());
  ASSERT_TRUE(backup::cancel_handover(bucket));
  ASSERT_TRUE(await_stop(false));
  append("orders", 3);
  ASSERT_TRUE(standby.catch_up());
  for (const std::string& key : bucket.keys_with("handovers/")) bucket.objects.erase(key);
  expect_exact_promotion(false);
}

TEST_F(Standby, OnlyOneOfTwoIsPromoted) {
  SimStandby rival(*this, {.storage_nodes = 3, .shards = 4});
  ASSERT_TRUE(rival.catch_up());
  ASSERT_TRUE(rival.handover(false).ask());
  expect_exact_promotion(false);
  EXPECT_THAT(rival.handover(true).decide(rival.ticket).failure().message,
              HasSubstr("another configuration"));
  rival.run_for(1s);
  EXPECT_EQ(rival.machines.front().report.promotion, nullptr);
}

TEST_F(Standby, ReadThatWaitsForItsBarrierGetsNoStaleAnswer) {
  Host& engine = *cluster.hosts(Role::kEngine).front();
  ASSERT_TRUE(client().read("orders").ok());
  engine.pause();
  Answer answer;
  client().start(Read{.tag = "orders"}, 15s, [&](const Answer& given) { answer = given; });
  cluster.run_for(10ms);
  expect_exact_promotion(false);
  engine.resume();
  cluster.run_for(20s);
  EXPECT_EQ(answer.error, wire::ErrorCode::kUnavailable);
}

TEST_F(Standby, ForcedPromotionKeepsTheErasuresAndFencesThatFollowedItsPoint) {
  note("ann");
  ASSERT_TRUE(standby.catch_up());
  cluster.drop({.types = {storage::Pulled::kType}, .to = {copiers.begin(), copiers.end()}});
  for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(1h);
  cluster.power_cycle_all();
  append("lost", 3);
  client().erase_and_wait({"ann", client().tail()});
  cluster.run_for(1s);
  for (Host* copier : copiers) copier->crash();
  const backup::Goal goal = expect_exact_promotion(true);
  EXPECT_FALSE(goal.is_final());
  EXPECT_EQ(goal.point.state.tail(), SeqNum(6));
  EXPECT_EQ(standby.cluster.state().erasures().count(), 1);
  EXPECT_GE(standby.cluster.state().last_fence(), cluster.state().last_fence());
}

TEST_F(Standby, NoErasureCountsAsBackedUpThatAPromotedSiteMayLack) {
  note("ann");
  ASSERT_TRUE(standby.catch_up());
  // They look for a handover only once, and so miss this one.
  continuous.interval = 1h;
  for (Host* copier : copiers) copier->crash();
  const Host& copier = add_copier();
  cluster.run_for(1s);
  ASSERT_TRUE(standby.promote(true));
  client().erase({"ann", client().tail()});
  cluster.run_for(1s);
  EXPECT_THAT(bucket.keys_with("/erasures/"), SizeIs(1));
  EXPECT_EQ(report_of(copier).listed_erasures, 0);
}

TEST_F(Standby, PurgesErasedDataAndFreesTrimmedLog) {
  note("ann", wire::HoldChange::kHold);
  note("bob", wire::HoldChange::kHold);
  for (ShardId shard = 0; shard < 4; ++shard) note(cluster.tag_on(shard));
  append("orders", 300, 2000);
  ASSERT_TRUE(standby.catch_up());
  ASSERT_TRUE(standby.has_bytes("home of ann"));
  const double stored_bytes = standby.stored_bytes();
  trim(client().tail() + 1);
  EXPECT_TRUE(standby.run_both_until([&] { return standby.stored_bytes() < stored_bytes / 2; }));
  client().erase_and_wait({"ann", client().tail()});
  EXPECT_TRUE(standby.run_both_until([&] { return !standby.has_bytes("home of ann"); }));
  expect_exact_promotion(false);
  EXPECT_THAT(standby.flaws, IsEmpty());
}

TEST_F(Standby, CopiesAnewInPlaceOfFetchingMuchTrimmedLog) {
  standby.least_skipped_bytes = 100 * kKiB;
  const auto miss = [this](size_t records, bool is_trimmed) {
    append("orders", records, 2000);
    if (is_trimmed) trim(client().tail() + 1);
    cluster.run_for(20s);
    for (SimStandby::Machine& machine : standby.machines) standby.restart(machine, Ending::kCrash);
    ASSERT_TRUE(standby.catch_up());
  };
  miss(300, false);
  miss(20, true);
  EXPECT_THAT(standby.flaws, IsEmpty());
  miss(300, true);
  EXPECT_THAT(standby.flaws, SizeIs(standby.machines.size()));
  EXPECT_THAT(standby.flaws, Contains(HasSubstr("has been trimmed")));
  expect_exact_promotion(false);
}

TEST_F(Standby, AskingThatFailsSaysWhetherItMayHaveLanded) {
  backup::Handover handover = standby.handover(false);
  bucket.faults.is_down = true;
  EXPECT_FALSE(handover.ask() || handover.may_have_asked());
  bucket.faults = {.lost_answer_chance = 1};
  EXPECT_FALSE(handover.ask());
  EXPECT_TRUE(handover.may_have_asked());
  bucket.heal();
  EXPECT_TRUE(await_stop());
}

TEST_F(Standby, HostThatWasDownJoinsAtThePromotionsPoint) {
  SimStandby::Machine& late = standby.machines.back();
  late.follower->crash();
  append("orders", 3);
  ASSERT_TRUE(catch_up());
  const auto earlier = bucket.objects;
  append("lost", 3);
  ASSERT_TRUE(catch_up());
  // The last objects land after the decision.
  auto later = std::exchange(bucket.objects, earlier);
  ASSERT_TRUE(standby.handover(true).ask());
  const backup::Goal goal = **standby.handover(true).decide(standby.ticket);
  bucket.objects.merge(later);
  ASSERT_GT(find({.time_ms = now_ms()})->name().index, goal.point.name.index);
  standby.restart(late, Ending::kPowerLoss);
  ASSERT_TRUE(standby.start_cluster());
  standby.expect_exact_log(goal);
  EXPECT_THAT(standby.flaws, IsEmpty());
}

TEST_F(Standby, GoesOnInTheNextLifeWithoutANewCopy) {
  append("orders", 3);
  ASSERT_TRUE(standby.catch_up());
  bucket.objects.at(bucket.keys_with("lives/").front()) = "damaged";
  cluster.run_for(3s);
  append("orders", 3);
  ASSERT_TRUE(standby.catch_up());
  EXPECT_EQ(expect_exact_promotion(false).point.life.number, 2);
  EXPECT_THAT(standby.flaws, IsEmpty());
}

TEST_F(Standby, CopiesAnewAfterItsDiskIsDamaged) {
  for (ShardId shard = 0; shard < 4; ++shard) note(cluster.tag_on(shard), wire::HoldChange::kHold);
  append("orders", 300, 2000);
  trim(client().tail() + 1);
  ASSERT_TRUE(standby.catch_up());
  standby.run_for(20s);
  SimStandby::Machine& machine = standby.machines.front();
  SimStandby::remove_files(machine, "held");
  standby.restart(machine, Ending::kCrash);
  EXPECT_TRUE(standby.run_both_until([&] { return !standby.flaws.empty(); }));
  EXPECT_THAT(standby.flaws, Contains(HasSubstr("damaged")));
  append("orders", 3);
  ASSERT_TRUE(standby.catch_up());
  expect_exact_promotion(false);
}

// What a client that connects now is told.
struct Greeting {
  explicit Greeting(SimCluster& site) {
    Host& socket =
        site.world().add_host("client", make_address(Role::kClient, 99), {}, {.fresh_address = true});
    socket.on_receive = [this](Address /*from*/, const Message& message) {
      if (const auto told = message.as<wire::Incarnation>()) incarnation = told->incarnation;
      if (const auto told = message.as<wire::LastRestore>()) restored_at = told->backups_tail;
    };
    socket.send(site.engine(0).host().address(), wire::Resume{.wishes = wire::LastRestore::kWish});
  }

  std::optional<IncarnationId> incarnation;
  std::optional<SeqNum> restored_at;
};

TEST_F(Standby, ClientsHearOfNoRestoreAfterAHandoverWithNoLoss) {
  expect_exact_promotion(false);
  const Greeting greeting(standby.cluster);
  standby.cluster.run_for(100ms);
  EXPECT_EQ(greeting.incarnation, standby.cluster.state().incarnations().current());
  EXPECT_EQ(greeting.restored_at, std::nullopt);
  EXPECT_TRUE(pauses_every_function(static_cast<uint64_t>(backup::last_restore_of(standby.cluster.state()))));
}

TEST_F(Standby, ClientsHearOfAForcedPromotion) {
  expect_exact_promotion(true);
  const Greeting greeting(standby.cluster);
  standby.cluster.run_for(100ms);
  EXPECT_EQ(greeting.restored_at, SeqNum(5));
}

TEST_F(Standby, StoppedSiteNamesNoIncarnationUntilItGoesOn) {
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(await_stop());
  cluster.power_cycle_all();
  cluster.run_for(2s);
  const Greeting greeting(cluster);
  cluster.run_for(100ms);
  EXPECT_EQ(greeting.incarnation, std::nullopt);
  ASSERT_TRUE(backup::cancel_handover(bucket));
  cluster.run_for(1s);
  EXPECT_EQ(greeting.incarnation, cluster.state().incarnations().current());
}

class StandbyOfManyStreams : public Standby {
 protected:
  StandbyOfManyStreams() : Standby({.storage_nodes = 12, .shards = 12, .has_backup = true}) {}
};

TEST_F(StandbyOfManyStreams, ReadsThemLessOftenAndStillSeesAHandover) {
  const uint64_t reads = bucket.reads;
  standby.run_for(100 * continuous.interval);
  const uint64_t reads_of_a_host = (bucket.reads - reads) / standby.machines.size();
  EXPECT_LT(reads_of_a_host, 100 * 12);
  append("orders", 3);
  expect_exact_promotion(false);
}

class StandbyWithAShortList : public Standby {
 protected:
  StandbyWithAShortList() : Standby({.shards = 4, .kept_erasures = 1, .has_backup = true}) {}
};

TEST_F(StandbyWithAShortList, CatchesUpByWayOfThePointsThatListEachErasure) {
  for (int person = 0; person < 6; ++person) note(text("person", person));
  ASSERT_TRUE(standby.catch_up());
  for (int person = 0; person < 6; ++person) {
    client().erase_and_wait({text("person", person), client().tail()});
    append("orders", 2);
    cluster.run_for(1s);
  }
  ASSERT_GT(cluster.state().erasures().compacted(), 2);
  ASSERT_TRUE(standby.catch_up());
  EXPECT_TRUE(standby.run_both_until([&] { return !standby.has_bytes("home of person"); }));
  EXPECT_THAT(standby.flaws, IsEmpty());
  expect_exact_promotion(false);
}

TEST_F(StandbyWithAShortList, DropsNoErasureThatASlowDiskHasYetToPurge) {
  for (int person = 0; person < 6; ++person) note(text("person", person));
  ASSERT_TRUE(standby.catch_up());
  cluster.run_for(1s);
  ASSERT_TRUE(standby.catch_up());
  for (SimStandby::Machine& machine : standby.machines)
    machine.loops.front()->disk().options.max_latency = 1s;
  for (int person = 0; person < 6; ++person) {
    client().erase_and_wait({text("person", person), client().tail()});
    cluster.run_for(1s);
    standby.run_for(300ms);
  }
  for (SimStandby::Machine& machine : standby.machines) machine.loops.front()->disk().options = {};
  EXPECT_TRUE(standby.run_both_until([&] { return !standby.has_bytes("home of person"); }));
  EXPECT_THAT(standby.flaws, IsEmpty());
}

TEST_F(StandbyWithAShortList, RefillsFromNoObjectThatHasErasedData) {
  for (int person = 0; person < 6; ++person) note(text("person", person));
  for (int person = 0; person < 6; ++person) {
    client().erase_and_wait({text("person", person), client().tail()});
    cluster.run_for(1s);
    ASSERT_TRUE(standby.catch_up());
  }
  ASSERT_TRUE(standby.run_both_until([&] { return !standby.has_bytes("home of person"); }));
  ASSERT_TRUE(bucket.has_bytes("home of person2"));
  for (SimStandby::Machine& machine : standby.machines) {
    SimStandby::remove_files(machine, "segment");
    standby.restart(machine, Ending::kCrash);
  }
  ASSERT_TRUE(standby.catch_up());
  standby.run_for(5s);
  EXPECT_FALSE(standby.has_bytes("home of person"));
}

class StandbyWithExpiry : public Standby {
 protected:
  StandbyWithExpiry() : Standby({.shards = 4, .retention = {.age = 6400ms}, .has_backup = true}) {}
};

TEST_F(StandbyWithExpiry, StopForAHandoverAgesNoRecord) {
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(await_stop());
  cluster.run_for(10s);
  ASSERT_TRUE(backup::cancel_handover(bucket));
  cluster.run_for(1s);
  EXPECT_THAT(client().read("orders").records, SizeIs(5));
}

TEST_F(StandbyWithExpiry, CopiesAnewOnceTheLogThatItLacksHasExpired) {
  continuous.keep = 500ms;
  for (Host* copier : copiers) {
    copier->crash();
    copier->boot();
  }
  note("ann", wire::HoldChange::kHold);
  for (int round = 0; round < 40; ++round) {
    for (ShardId shard = 0; shard < 4; ++shard) append(cluster.tag_on(shard), 5, 1000);
    trim(client().tail());
  }
  ASSERT_TRUE(standby.catch_up());
  EXPECT_THAT(standby.flaws, Contains(HasSubstr("no longer has the log")));
  expect_exact_promotion(false);
}

TEST_F(StandbyWithExpiry, OldSiteThatHasYetToHearOfAPromotionLeavesItsPoint) {
  continuous.keep = 100ms;
  for (Host* copier : copiers) {
    copier->crash();
    copier->boot();
  }
  cluster.drop({.types = {wire::HandoverNews::kType}});
  ASSERT_TRUE(standby.catch_up());
  ASSERT_TRUE(standby.handover(true).ask());
  const std::string chosen = find()->name().name();
  for (int round = 0; round < 20; ++round) {
    append("lost", 1);
    cluster.run_for(100ms);
  }
  EXPECT_THAT(bucket.keys_with(chosen), SizeIs(1));
}

}  // namespace
}  // namespace metalog::sim
