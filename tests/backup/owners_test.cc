// Who owns a backup's place, and which history is the real one. The random runs are in random_sites_test.cc.
#include "backup/sim_standby.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;
using Mode = SimStandby::Mode;

class Owners : public testing::Test, public BucketRig {
 protected:
  Owners() : BucketRig({.seed = story_seed(1), .has_backup = true}) {
    add_copiers();
    append("orders", 5);
    CHECK(standby.catch_up());
  }

  void run_both_for(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 50ms) {
      cluster.run_for(50ms);
      other.run_for(50ms);
      standby.run_for(50ms);
    }
  }
  static SeqNum append_to(SimCluster& site, const std::string& name, int count = 1) {
    SeqNum last;
    for (int id = 0; id < count; ++id) last = site.engine(0).insist(append_of("orders", text(name, id))).seq;
    return last;
  }
  // With the folders that it has been given.
  void start_other() {
    for (const Node& node : other.nodes()) node.boot();
    add_copiers(other);
    ASSERT_TRUE(other.settle());
  }
  void restore_other(const backup::PointChoice& choice = {}) {
    ASSERT_TRUE(download(choice));
    ASSERT_TRUE(restore(other));
    start_other();
  }
  // Each start takes a new claim.
  void restart() {
    cluster.power_cycle_all();
    for (Host* copier : std::span(copiers).first(3)) {
      copier->crash();
      copier->boot();
    }
  }
  std::string problem_of_first() { return report_of(*copiers.front()).problem; }
  std::string problem_of_other() { return report_of(*copiers.back()).problem; }
  size_t lives() { return bucket.keys_with("lives/").size(); }
  void expect_lossless_handover() {
    ASSERT_TRUE(standby.catch_up());
    const Result<backup::Goal> goal = standby.promote(false);
    ASSERT_TRUE(goal) << goal.failure().message;
    EXPECT_EQ(goal->point.state.tail(), cluster.state().tail());
    standby.expect_exact_log(*goal);
  }

  SimStandby standby{*this, {.storage_nodes = 4}};
  SimCluster other{same_shape()};
};

TEST_F(Owners, DrillNeverTakesThePlace) {
  restore_other();
  append_to(other, "drill");
  run_both_for(3s);
  EXPECT_THAT(problem_of_other(), HasSubstr("--take-over"));
  EXPECT_EQ(problem_of_first(), "");
  EXPECT_EQ(lives(), 1);
  append("orders", 10);
  expect_lossless_handover();
}

TEST_F(Owners, CloneOfTheRunningClusterIsRefused) {
  clone_folders(other);
  restart();
  append("orders", 10);
  ASSERT_TRUE(catch_up());
  start_other();
  append_to(other, "drill");
  run_both_for(5s);
  EXPECT_EQ(lives(), 1);
  EXPECT_THAT(problem_of_other(), HasSubstr("belongs to another copy"));
  // It can't know that it isn't the original.
  EXPECT_THAT(problem_of_first(), HasSubstr("two copies"));
  EXPECT_THAT(standby.handover(false).ask().failure().message, HasSubstr("two copies"));

  ASSERT_TRUE(take_over(cluster));
  restart();
  run_both_for(5s);
  EXPECT_EQ(problem_of_first(), "");
  expect_lossless_handover();
}

TEST_F(Owners, OriginalObjectsToACloneThatStartsFirst) {
  clone_folders(other);
  start_other();
  append_to(other, "drill");
  ASSERT_TRUE(catch_up(other));
  append("orders", 10);
  run_both_for(3s);
  EXPECT_THAT(problem_of_first(), HasSubstr("--take-over"));
  EXPECT_THAT(standby.machines.front().report.problem, HasSubstr("two copies"));
  EXPECT_THAT(find().failure().message, HasSubstr("two copies"));
  for (const bool is_forced : {false, true}) EXPECT_FALSE(standby.handover(is_forced).ask());

  ASSERT_TRUE(take_over(cluster));
  run_both_for(3s);
  expect_lossless_handover();
}

TEST_F(Owners, CloneDoesNotClaimAgainAfterATakeOver) {
  clone_folders(other);
  start_other();
  run_both_for(2s);
  append("orders", 10);
  ASSERT_TRUE(take_over(cluster));
  other.run_for(3s);
  EXPECT_TRUE(backup::read_place(bucket)->steps.is_owned_by(cluster.state().incarnations().current()));
  // The clone's points are the newest, and they know the owner's incarnation.
  EXPECT_TRUE(backup::continues(cluster.state(), find()->outline().state.newest()));
}

TEST_F(Owners, DisputeDoesNotKeepAnOperatorFromPromoting) {
  clone_folders(other);
  restart();
  ASSERT_TRUE(standby.catch_up());
  start_other();
  run_both_for(2s);
  ASSERT_FALSE(standby.handover(Mode::kForced).ask());
  ASSERT_TRUE(standby.handover(Mode::kTakingOver).ask());
  EXPECT_FALSE((*standby.handover(Mode::kTakingOver).decide(standby.ticket))->is_final());
  EXPECT_TRUE(standby.start_cluster());
}

TEST_F(Owners, PlaceCanGoBackToTheRowThatItHasLeft) {
  restore_other();
  ASSERT_TRUE(take_over(other));
  append_to(other, "mistake");
  run_both_for(3s);
  ASSERT_EQ(lives(), 2);
  EXPECT_THAT(problem_of_first(), HasSubstr("belongs to another copy"));
  EXPECT_FALSE(cluster.engine(0).append("orders", "replaced").ok());
  ASSERT_TRUE(take_over(cluster));
  run_both_for(3s);
  append("orders", 3);
  EXPECT_FALSE(other.engine(0).append("orders", "replaced").ok());
  EXPECT_EQ(lives(), 3);
  expect_lossless_handover();
  run_both_for(1s);
  EXPECT_FALSE(other.engine(0).append("orders", "late").ok());
}

TEST_F(Owners, PromotionStopsARestoredSiteThatHasNoWholePointYet) {
  other.drop({.types = {storage::Pulled::kType}});
  restore_other();
  ASSERT_TRUE(take_over(other));
  run_both_for(2s);
  ASSERT_EQ(lives(), 2);
  ASSERT_EQ(find()->id().life, 1);
  EXPECT_THAT(standby.handover(false).ask().failure().message, HasSubstr("new full copy"));
  ASSERT_TRUE(standby.promote(true));
  run_both_for(1s);
  for (SimCluster* site : {&cluster, &other}) EXPECT_FALSE(site->engine(0).append("orders", "late").ok());
  EXPECT_FALSE(take_over(other));
}

TEST_F(Owners, OldSiteThatComesBackAcknowledgesNothing) {
  for (Host* copier : copiers) copier->crash();
  ASSERT_TRUE(standby.promote(true));
  restart();
  for (Host* copier : copiers) copier->disk().options = {.min_latency = 3s, .max_latency = 3s};
  for (int id = 0; id < 20; ++id) {
    EXPECT_FALSE(cluster.engine(0).call(append_of("orders", text("late", id)), 200ms).ok());
    EXPECT_FALSE(cluster.engine(0).call(Trim{SeqNum(2)}, 200ms).ok());
    EXPECT_FALSE(cluster.engine(0).call(Read{.limit = 0}, 200ms).ok());
  }
  EXPECT_EQ(cluster.state().tail(), SeqNum(5));
  EXPECT_TRUE(cluster.state().handover().stops_log);
}

class OwnersWithASecondBackup : public Owners {
 protected:
  OwnersWithASecondBackup() {
    for (Host* copier : copiers) copier->crash();
    const auto make = [this](Env& env) {
      ContinuousOptions options = continuous;
      options.copying.seeds = members_of(cluster);
      options.bucket = &second;
      return make_continuous_backup(env, options);
    };
    follower =
        &cluster.world().add_host("follower", make_address(Role::kEngine, 99), make, {.fresh_address = true});
  }
  ~OwnersWithASecondBackup() override { follower->crash(); }

  void expect_no_append() {
    for (int id = 0; id < 20; ++id)
      EXPECT_FALSE(cluster.engine(0).call(append_of("orders", text("late", id)), 200ms).ok());
    EXPECT_EQ(cluster.state().tail(), SeqNum(5));
  }

  SimBucket second{1};
  Host* follower = nullptr;
};

TEST_F(OwnersWithASecondBackup, ItsStepsHideNoDecision) {
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(1s);
    ASSERT_TRUE(backup::take_over(second, cluster.world().cluster(), cluster.state()));
  }
  cluster.run_for(1s);
  follower->crash();
  ASSERT_TRUE(standby.promote(true));
  ASSERT_GT(cluster.state().handover().step, bucket.keys_with("handovers/").size());
  restart();
  expect_no_append();
}

TEST_F(OwnersWithASecondBackup, ItsStepsHideNoTakeOver) {
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(1s);
    ASSERT_TRUE(backup::take_over(second, cluster.world().cluster(), cluster.state()));
  }
  cluster.run_for(1s);
  follower->crash();
  restore_other();
  ASSERT_TRUE(take_over(other));
  restart();
  expect_no_append();
}

TEST_F(OwnersWithASecondBackup, ItsLookDoesNotEndTheWaitForTheFirst) {
  cluster.run_for(1s);
  ASSERT_TRUE(standby.promote(true));
  restart();
  for (Host* copier : copiers) copier->disk().options = {.min_latency = 3s, .max_latency = 3s};
  expect_no_append();
}

TEST_F(Owners, StartWaitsOnlySoLongForABucketThatIsDown) {
  bucket.faults.is_down = true;
  restart();
  cluster.run_for(wire::kLongestFirstLook + 1s);
  EXPECT_TRUE(cluster.engine(0).call(append_of("orders", "late"), 1s).ok());
}

TEST_F(Owners, RestartDoesNotCancelAHandover) {
  ASSERT_TRUE(standby.handover(false).ask());
  restart();
  run_both_for(3s);
  EXPECT_TRUE(cluster.state().handover().stops_log);
  EXPECT_TRUE((*standby.handover(false).decide(standby.ticket))->is_final());
}

TEST_F(Owners, SecondStandbyWithTheSameFileNeverStarts) {
  SimStandby twin(*this, {.storage_nodes = 4});
  ASSERT_TRUE(twin.catch_up());
  expect_lossless_handover();
  EXPECT_THAT(twin.start_cluster().failure().message, HasSubstr("ticket"));
}

TEST_F(Owners, EmptyHostDoesNotFollowItsOwnPromotedSite) {
  expect_lossless_handover();
  EXPECT_TRUE(standby.goal_of_an_empty_host()->decision);
  add_copier(standby.cluster);
  ASSERT_TRUE(catch_up(standby.cluster));
  EXPECT_EQ(standby.goal_of_an_empty_host().failure().error_number, EALREADY);
  EXPECT_TRUE(SimStandby(*this, {.storage_nodes = 3}).goal_of_an_empty_host());
}

TEST_F(Owners, PromotionThatWasGivenUpIsNeverFinished) {
  ASSERT_TRUE(standby.handover(true).ask());
  ASSERT_TRUE(standby.handover(true).decide(standby.ticket));
  restore_other();
  ASSERT_TRUE(take_over(other));
  append_to(other, "real", 3);
  ASSERT_TRUE(catch_up(other));
  run_both_for(3s);
  for (const SimStandby::Machine& machine : standby.machines) {
    EXPECT_EQ(machine.report.promotion, nullptr);
    EXPECT_EQ(machine.position->restore, backup::last_restore_of(other.state()));
  }
}

TEST_F(Owners, PromotedSiteThatWasGivenUpServesOnlyIfItIsGivenThePlaceAgain) {
  const Result<backup::Goal> goal = standby.promote(true);
  ASSERT_TRUE(goal);
  SimCluster& promoted = standby.cluster;
  append_to(promoted, "early");
  restore_other();
  ASSERT_TRUE(take_over(other));
  add_copiers(promoted);
  for (int start = 0; start < 2; ++start) {
    promoted.power_cycle_all();
    for (Host* copier : std::span(copiers).last(4)) {
      copier->crash();
      copier->boot();
    }
    for (int id = 0; id < 20; ++id)
      EXPECT_FALSE(promoted.engine(0).call(append_of("orders", text("late", id)), 200ms).ok());
  }
  EXPECT_EQ(promoted.state().tail(), SeqNum(6));
  EXPECT_EQ(append_to(other, "real"), SeqNum(6));

  ASSERT_TRUE(take_over(promoted));
  EXPECT_EQ(append_to(promoted, "real"), SeqNum(7));
  other.run_for(2s);
  EXPECT_FALSE(other.engine(0).append("orders", "late").ok());
}

TEST_F(Owners, DamagedStepsThatTheClusterHasSeenStopNothing) {
  ASSERT_TRUE(standby.handover(false).ask());
  ASSERT_TRUE(backup::cancel_handover(bucket));
  cluster.run_for(1s);
  for (const std::string& key : bucket.keys_with("handovers/")) bucket.objects[key].back() ^= 1;
  restart();
  append("orders", 3);
  expect_lossless_handover();
}

TEST_F(Owners, DamagedDecisionLetsNobodyGoOnUnasked) {
  for (Host* copier : copiers) copier->crash();
  ASSERT_TRUE(standby.handover(true).ask());
  ASSERT_TRUE(standby.handover(true).decide(standby.ticket));
  bucket.objects.at(bucket.keys_with("handovers/").back()).back() ^= 1;
  restart();
  cluster.run_for(2s);
  EXPECT_THAT(problem_of_first(), HasSubstr("is damaged"));
  EXPECT_FALSE(cluster.engine(0).append("orders", "late").ok());
  EXPECT_FALSE(backup::cancel_handover(bucket));
  EXPECT_FALSE(standby.handover(true).ask());
}

TEST_F(Owners, BackupWithNoClaimGoesOnInItsLife) {
  for (const std::string& key : bucket.keys_with("handovers/")) bucket.objects.erase(key);
  restore_other();
  restart();
  append("orders", 3);
  run_both_for(3s);
  EXPECT_EQ(lives(), 1);
  expect_lossless_handover();
}

TEST_F(Owners, OnlyTheRealFoldersLetARestoreClaimUnasked) {
  const auto may_claim = [this](SimCluster& site) {
    EXPECT_TRUE(download());
    return backup::read_place(bucket)->may_pass_to_restore(
        read_old_folders(*manifest(), {&site.sequencer(0)}).ends());
  };
  EXPECT_FALSE(may_claim(other));
  clone_folders(other);
  append("orders", 3);
  ASSERT_TRUE(catch_up());
  EXPECT_FALSE(may_claim(other));
  EXPECT_TRUE(may_claim(cluster));
}

TEST(OwnersBeforeFinalizing, StorageNodesHaltAtAPromotionThatTheMetalogCanNotTake) {
  SoftwareRelease second = this_release();
  second.newest = kSecondClusterVersion;
  BucketRig rig({.has_backup = true, .release = second});
  std::string halt;
  rig.continuous.halt_node = [&halt](const std::string& why) { halt = why; };
  rig.add_copiers();
  rig.append("orders", 5);
  SimStandby standby(rig, {});
  ASSERT_TRUE(standby.catch_up());
  ASSERT_TRUE(standby.handover(true).ask());
  rig.cluster.run_for(1s);
  EXPECT_EQ(halt, "");
  ASSERT_TRUE(standby.handover(true).decide(standby.ticket));
  rig.cluster.run_for(1s);
  EXPECT_THAT(halt, HasSubstr("has been promoted"));
}

class RealHistory : public Owners {
 protected:
  // It has points at 5, 10 and 15 records.
  RealHistory() {
    for (int round = 0; round < 2; ++round) {
      append("orders", 5);
      CHECK(catch_up());
    }
  }
};

TEST_F(RealHistory, PlainRestoreGivesNoAbandonedHistoryDuringANewCopy) {
  other.drop({.types = {storage::Pulled::kType}});
  restore_other({.upto = SeqNum(10)});
  ASSERT_TRUE(take_over(other));
  EXPECT_EQ(find()->name().tail, SeqNum(10));
  run_both_for(2s);
  EXPECT_EQ(find()->name().tail, SeqNum(10));
  EXPECT_EQ(find({.time_ms = now_ms()})->name().tail, SeqNum(15));
}

TEST_F(RealHistory, PlainRestoreDoesNotGuessAfterOneThatNeverStarted) {
  const auto claim_for = [this](const backup::PointChoice& choice) {
    SimCluster site(same_shape());
    ASSERT_TRUE(download(choice) && restore(site) && site.settle());
    ASSERT_TRUE(
        backup::claim(bucket, *backup::read_place(bucket), site.state(), backup::Claim::Kind::kTaken));
  };
  claim_for({.upto = SeqNum(10)});
  ASSERT_FALSE(find());
  EXPECT_THAT(find().failure().message, HasSubstr("through record 15"));
  claim_for({.time_ms = now_ms()});
  EXPECT_EQ(find()->name().tail, SeqNum(15));
}

TEST_F(RealHistory, UptoTakesTheOwnersHistoryOrRefuses) {
  restore_other({.upto = SeqNum(5)});
  ASSERT_TRUE(take_over(other));
  append_to(other, "test", 2);
  ASSERT_TRUE(catch_up(other));
  EXPECT_THAT(find({.upto = SeqNum(12)}).failure().message, HasSubstr("through record 10"));

  ASSERT_TRUE(take_over(cluster));
  append("orders", 1);
  ASSERT_TRUE(catch_up());
  const Result<backup::Restorable> point = find({.upto = SeqNum(10)});
  EXPECT_EQ(point->id().life, 1);
  EXPECT_EQ(point->name().tail, SeqNum(10));
}

TEST_F(RealHistory, SlowClockDatesNoPointBeforeItsRecords) {
  cluster.run_for(1s);
  const uint64_t before = now_ms();
  cluster.run_for(1s);
  for (Host* copier : copiers) copier->jump_wall_clock(-1h);
  append("orders", 5);
  ASSERT_TRUE(catch_up());
  EXPECT_EQ(find({.time_ms = before})->name().tail, SeqNum(15));
}

TEST_F(RealHistory, SlowClockDatesNoPointBeforeAnEarlierOne) {
  cluster.run_for(1s);
  const uint64_t before = now_ms();
  cluster.run_for(1s);
  trim(SeqNum(2));
  for (Host* copier : copiers) copier->jump_wall_clock(-1h);
  trim(SeqNum(16));
  ASSERT_TRUE(catch_up());
  EXPECT_LT(find({.time_ms = before})->outline().state.trims().before, SeqNum(2));
}

class WrongClocks : public RealHistory {
 protected:
  void jump_clocks(std::chrono::milliseconds by) {
    for (Host* copier : copiers) copier->jump_wall_clock(by);
  }
  void back_up_orders(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      append("orders", 5);
      ASSERT_TRUE(catch_up());
    }
  }
  Result<backup::Restorable> find_present() {
    cluster.run_for(3s);
    return find({.time_ms = now_ms()});
  }
};

TEST_F(WrongClocks, FastOneHidesNoLaterPoint) {
  jump_clocks(1h);
  back_up_orders(1);
  jump_clocks(-1h);
  back_up_orders(1);
  EXPECT_EQ(find_present()->name().tail, SeqNum(25));
}

TEST_F(WrongClocks, FastOneAfterARestoreLeadsToNoAbandonedHistory) {
  restore_other({.upto = SeqNum(5)});
  jump_clocks(1h);
  ASSERT_TRUE(take_over(other));
  ASSERT_TRUE(catch_up(other));
  jump_clocks(-1h);
  append_to(other, "real", 2);
  ASSERT_TRUE(catch_up(other));
  const Result<backup::Restorable> point = find({.time_ms = now_ms() + 60'000});
  EXPECT_EQ(point->id().life, 2);
  EXPECT_EQ(point->name().tail, SeqNum(7));
}

TEST_F(WrongClocks, DatesThatOnlyTheLogContradictsAreRefused) {
  jump_clocks(1h);
  back_up_orders(2);
  const Result<backup::Restorable> point = find_present();
  ASSERT_FALSE(point);
  EXPECT_THAT(point.failure().message, testing::ContainsRegex("through record 20.*through record 15"));
}

TEST_F(WrongClocks, DatesOfAnIdleLogThatContradictEachOtherAreRefused) {
  jump_clocks(1h);
  trim(SeqNum(2));
  jump_clocks(-1h);
  trim(SeqNum(4));
  ASSERT_TRUE(catch_up());
  const Result<backup::Restorable> point = find_present();
  ASSERT_FALSE(point);
  EXPECT_THAT(point.failure().message, HasSubstr("For an earlier one, give --point"));
}

// The restored log's time goes on from that of its point, until it gets a record.
TEST_F(WrongClocks, AreNotSuspectedInAnIdleLogThatWasRestoredMuchLater) {
  restore_other({.upto = SeqNum(5)});
  jump_clocks(1h);
  ASSERT_TRUE(take_over(other));
  ASSERT_TRUE(catch_up(other));
  other.run_for(2min);
  ASSERT_TRUE(other.engine(0).call(Trim{SeqNum(2)}, 5s).ok());
  ASSERT_TRUE(catch_up(other));
  const Result<backup::Restorable> point = find({.time_ms = now_ms() + 600'000});
  ASSERT_TRUE(point) << point.failure().message;
  EXPECT_EQ(point->name().tail, SeqNum(15));
}

TEST_F(WrongClocks, SlowOneMakesNoRestoredLifeBeginEarly) {
  const uint64_t with_ten = find({.upto = SeqNum(10)})->time_ms();
  cluster.run_for(2s);
  back_up_orders(1);
  restore_other({.upto = SeqNum(5)});
  jump_clocks(-1h);
  ASSERT_TRUE(take_over(other));
  ASSERT_TRUE(catch_up(other));
  const Result<backup::Restorable> point = find({.time_ms = with_ten});
  ASSERT_FALSE(point);
  EXPECT_THAT(point.failure().message, testing::ContainsRegex("through record 5.*through record 10"));

  const Result<backup::Restorable> past_the_end = find({.time_ms = with_ten + 600'000});
  ASSERT_FALSE(past_the_end);
  EXPECT_THAT(past_the_end.failure().message, testing::ContainsRegex("through record 5.*through record 20"));
}

}  // namespace
}  // namespace metalog::sim
