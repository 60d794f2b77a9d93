// A tenant's quota holds over all engines, through trims, holds and failures, and touches nobody else.
#include <deque>

#include "sim/stories/story.h"
#include "support/known_issue.h"

namespace metalog::sim {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using enum wire::HoldChange;

constexpr size_t kRecordBytes = 1000;
constexpr uint64_t kLimit = 100 * kRecordBytes;

class TenantQuotas : public Story {
 protected:
  explicit TenantQuotas(const ClusterOptions& shape = {.engines = 3, .relays = 1}) : Story(shape) {
    for (size_t i = 0; i < 3; ++i) {
      acme.emplace_back(cluster.world(), cluster.evidence(), cluster.state(), engine(i).host());
      engine(i).host().tenants[acme.back().address()] = tenant_named("acme");
    }
  }

  void set(const wire::Quota& quota) {
    ASSERT_TRUE(engine(0).insist(wire::QuotaCommand{quota}).ok());
    cluster.run_for(100ms);
  }
  void limit_bytes() { set({.tenant = "acme", .stored_bytes = kLimit, .prefixes = {"acme/"}}); }

  wire::QuotaStatus usage() {
    cluster.run_for(3s);
    return decode<wire::QuotaList>(engine(0).insist(wire::QuotaCommand{}).text).value().quotas.at(0);
  }

  // With its tag and ID, it takes kRecordBytes.
  Append record(const std::string& target, wire::HoldChange hold = kNone) {
    const std::string id = text(++ids_);
    return append_of(target, id,
                     {.data = std::string(kRecordBytes - 7 - target.size() - id.size(), 'd'), .hold = hold});
  }

  // Appends until it is refused, and returns how many records that made.
  size_t fill(const std::function<Append()>& next, size_t engines = 1) {
    for (size_t count = 0; count < 1000; ++count) {
      const Answer answer = acme[count % engines].call(next());
      if (answer.ok()) continue;
      EXPECT_EQ(answer.error, ErrorCode::kDiskFull);
      EXPECT_THAT(answer.text, HasSubstr("tenant acme is over its quota of 100000 stored bytes"));
      return count;
    }
    return SIZE_MAX;
  }
  size_t fill(const std::string& target = "acme/plain") {
    return fill([&] { return record(target); });
  }

  // Offers so many reads a second to each engine, and returns how many each served.
  std::vector<size_t> offer(const std::vector<size_t>& rates, Duration duration) {
    std::vector<size_t> served(rates.size());
    for (Duration left = duration; left > 0s; left -= 20ms) {
      for (size_t i = 0; i < rates.size(); ++i) {
        for (size_t j = 0; j < rates[i] / 50; ++j) {
          acme[i].start(Read{.limit = 0}, 1s, [&served, i](const Answer& answer) {
            if (answer.ok()) return void(++served[i]);
            EXPECT_THAT(answer.text, HasSubstr("tenant acme is over its quota of 300 calls a second"));
          });
        }
      }
      cluster.run_for(20ms);
    }
    cluster.run_for(100ms);
    return served;
  }

  std::deque<Client> acme;

 private:
  size_t ids_ = 0;
};

TEST_F(TenantQuotas, AFullTenantIsRefusedOnEveryEngineUntilATrimAndOthersAreNot) {
  limit_bytes();
  EXPECT_EQ(fill(), 100);
  EXPECT_EQ(usage().stored_bytes, kLimit);
  EXPECT_EQ(acme[1].call(record("acme/other")).error, ErrorCode::kDiskFull);
  EXPECT_EQ(acme[1].read("acme/plain").records.size(), 100);
  append(tag, "another tenant's");

  trim(engine(0).tail() + 1);
  EXPECT_EQ(usage().stored_bytes, 0);
  EXPECT_EQ(fill(), 100);
  set({"acme"});
  EXPECT_TRUE(acme[0].call(record("acme/plain")).ok());
}

TEST_F(TenantQuotas, BytesThatAreReportedAfterTheirTrimAreGivenBack) {
  limit_bytes();
  const size_t filter = cluster.drop({.types = {wire::AdminRequest::kType}, .from = {&engine(0).host()}});
  EXPECT_EQ(fill(), 100);
  ASSERT_TRUE(engine(1).insist(Trim{cluster.state().tail() + 1}).ok());
  cluster.run_for(2s);
  network().remove_filter(filter);
  EXPECT_EQ(usage().stored_bytes, 0);
  EXPECT_EQ(fill(), 100);
}

TEST_F(TenantQuotas, EnginesShareOneLimit) {
  limit_bytes();
  const auto slowly = [&] {
    cluster.run_for(50ms);
    return record("acme/plain");
  };
  const size_t count = fill(slowly, 3);
  EXPECT_THAT(count, AllOf(Ge(100), Le(110)));
  EXPECT_EQ(usage().stored_bytes, count * kRecordBytes);
}

TEST_F(TenantQuotas, RepeatsAreAnsweredAndCostNothingButFurtherTagsDo) {
  limit_bytes();
  const Append first = record("acme/plain");
  const SeqNum seq = acme[0].call(first).seq;
  EXPECT_TRUE(acme[1].call(first).duplicate);
  EXPECT_EQ(usage().stored_bytes, kRecordBytes);
  Append linked = record("acme/plain");
  linked.records[0].also = {"acme/b", "acme/c"};
  ASSERT_TRUE(acme[0].call(linked).ok());
  EXPECT_EQ(fill(), 96);
  EXPECT_EQ(acme[0].call(first).seq, seq);
}

TEST_F(TenantQuotas, HeldRecordsCountUntilTheyAreReleased) {
  limit_bytes();
  for (int i = 0; i < 600; ++i) append(text("others/", i), "held", {.hold = kHold});
  for (int i = 0; i < 60; ++i) ASSERT_TRUE(acme[0].call(record(text("acme/", i % 2), kHold)).ok());
  EXPECT_EQ(fill(), 40);
  trim(engine(0).tail() + 1);
  const wire::QuotaStatus status = usage();
  EXPECT_THAT(status.held_bytes, AllOf(Ge(60 * kRecordBytes), Le(62 * kRecordBytes)));
  EXPECT_EQ(status.stored_bytes, status.held_bytes);

  ASSERT_TRUE(acme[0].call(record("acme/1")).ok());
  EXPECT_EQ(usage().stored_bytes, status.held_bytes + kRecordBytes);
  ASSERT_TRUE(acme[0].insist(Release{"acme/0"}).ok());
  EXPECT_THAT(usage().held_bytes, AllOf(Ge(30 * kRecordBytes), Le(31 * kRecordBytes)));
}

TEST_F(TenantQuotas, AReleasedTagCountsUntilItsRecordsAreGone) {
  limit_bytes();
  for (int i = 0; i < 61; ++i) ASSERT_TRUE(acme[0].call(record("acme/1", kHold)).ok());
  usage();
  const SeqNum last = acme[0].call(record("acme/1", kHold)).seq;
  trim(last);
  ASSERT_TRUE(acme[0].insist(Release{"acme/1"}).ok());
  EXPECT_GE(usage().stored_bytes, 62 * kRecordBytes);
  trim(engine(0).tail() + 1);
  EXPECT_EQ(usage().stored_bytes, 0);
}

TEST_F(TenantQuotas, ATrimInsideAHeldBatchCountsItOnce) {
  limit_bytes();
  for (int i = 0; i < 30; ++i) ASSERT_TRUE(acme[0].call(record("acme/plain")).ok());
  usage();
  Append batch = record("acme/import", kHold);
  while (batch.records.size() < 60) batch.records.push_back(record("acme/import").records[0]);
  ASSERT_TRUE(acme[0].call(batch).ok());
  usage();
  for (const uint64_t further : {0, 1}) {
    trim(engine(0).tail() + further);
    EXPECT_THAT(usage().stored_bytes, AllOf(Ge(60 * kRecordBytes), Le(62 * kRecordBytes)));
  }
}

TEST_F(TenantQuotas, JobsAndSignalsLeaveTheReserveToWhatEndsWork) {
  const auto signal = [&] {
    Append made = record("acme/flow", kHoldIfNew);
    made.records[0].id.insert(0, "signal/");
    return made;
  };
  limit_bytes();
  ASSERT_TRUE(acme[0].call(record("acme/flow", kHold)).ok());
  EXPECT_EQ(fill([&] { return record("acme/q/$items", kHold); }), 99);
  EXPECT_EQ(fill(signal), 12);
  EXPECT_TRUE(acme[0].append("acme/flow", "workflow/cancel", {.hold = kHoldIfNew}).ok());
  // No trim passes a dying job until it is among the dead letters.
  EXPECT_TRUE(acme[0].call(record("acme/q/$dead/$items", kHold)).ok());
  // It has no value before its first take.
  EXPECT_TRUE(acme[0].append("acme/q", "$queue/1/0", {.hold = kHold}).ok());
  EXPECT_EQ(fill([&] { return record("acme/q/$dead/$items", kHold); }), 8);
  EXPECT_TRUE(acme[0].append("acme/q", "$queue/2/0", {.hold = kHold}).ok());
}

TEST_F(TenantQuotas, OneLargeJobCannotUseUpTheReserve) {
  limit_bytes();
  EXPECT_EQ(acme[0].append("acme/q/$items", "1", {.data = std::string(kLimit / 4 * 5, 'd')}).error,
            ErrorCode::kDiskFull);
}

TEST_F(TenantQuotas, OnlyWorkThatHasBegunMayUseTheReserve) {
  const auto start = [](const std::string& id, const std::vector<std::string>& parent = {}) {
    return Append{.tag = id, .records = {{"input", "{}"}, {"workflow/start", "{}", parent}}, .hold = kHold};
  };
  limit_bytes();
  ASSERT_TRUE(acme[0].call(start("acme/begun")).ok());
  ASSERT_TRUE(acme[0].call(start("acme/endless")).ok());
  ASSERT_TRUE(acme[0].append("acme/unheld", "input").ok());
  fill();

  EXPECT_EQ(acme[0].call(start("acme/new")).error, ErrorCode::kDiskFull);
  EXPECT_TRUE(acme[0].append("acme/unheld", "step/1").ok());
  EXPECT_TRUE(acme[0].append("acme/begun", "step/1").ok());
  EXPECT_TRUE(acme[0].call(start("acme/child", {"acme/begun"})).ok());
  EXPECT_TRUE(acme[0].append("acme/begun", "signal/go", {.hold = kHoldIfNew}).ok());
  EXPECT_TRUE(acme[0].insist(append_of("acme/begun", "result", {.hold = kEndWorkflow})).ok());
  EXPECT_EQ(fill("acme/endless"), 25);
  EXPECT_TRUE(acme[0].insist(Release{"acme/endless"}).ok());
}

TEST_F(TenantQuotas, UsageIsCountedOnceThoughAnswersAreLostAndOutlastsAPowerLoss) {
  limit_bytes();
  const size_t filter = cluster.drop({.types = {wire::AdminReply::kType}});
  EXPECT_EQ(fill(), 100);
  cluster.run_for(2s);
  network().remove_filter(filter);
  EXPECT_EQ(usage().stored_bytes, kLimit);

  append_many(tag, 300);  // Enough for a snapshot.
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(usage().stored_bytes, kLimit);
  Client fresh(cluster.world(), cluster.evidence(), cluster.state(), engine(1).host());
  engine(1).host().tenants[fresh.address()] = tenant_named("acme");
  EXPECT_EQ(fresh.call(record("acme/plain")).error, ErrorCode::kDiskFull);
}

// The parameter says whether the shard's primary is among the replicas that are down.
struct QuotasInAnOutage : TenantQuotas, testing::WithParamInterface<bool> {
  QuotasInAnOutage() : TenantQuotas({.shards = 1, .engines = 3, .network_repeats = false}) { limit_bytes(); }

  void expect_what_is_stored_to_count() {
    ASSERT_TRUE(cluster.settle());
    cluster.run_for(10s);
    EXPECT_EQ(usage().stored_bytes, engine(0).read("acme/plain").records.size() * kRecordBytes);
  }
  void call_in_vain() {
    for (int id = 0; id < 5; ++id) {
      const Append call = record("acme/plain");
      for (size_t repeat = 0; repeat < 6; ++repeat) EXPECT_FALSE(acme[repeat % 3].call(call, 200ms).ok());
    }
  }

  const std::vector<Node*> down{cluster.followers(0)[0],
                                GetParam() ? &cluster.primary(0) : cluster.followers(0)[1]};
};

INSTANTIATE_TEST_SUITE_P(WithThePrimary, QuotasInAnOutage, testing::Bool());

TEST_P(QuotasInAnOutage, CountOnlyWhatIsStoredAfterAPause) {
  for (const Node* node : down) node->pause();
  call_in_vain();
  for (const Node* node : down) node->resume();
  expect_what_is_stored_to_count();
}

TEST_P(QuotasInAnOutage, CountOnlyWhatIsStoredAfterACrash) {
  for (const Node* node : down) node->crash();
  call_in_vain();
  for (const Node* node : down) node->boot();
  expect_what_is_stored_to_count();
}

TEST_F(TenantQuotas, AppendsThatNobodyWaitsForTakeRoomWhileTheyAreInDoubt) {
  limit_bytes();
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
  for (int id = 0; id < 300; ++id) EXPECT_FALSE(acme[0].call(record("acme/plain"), 5ms).ok());
  network().remove_filter(filter);
  network().release_held();
  EXPECT_EQ(usage().stored_bytes, kLimit);
  EXPECT_EQ(engine(0).read("acme/plain").records.size() * kRecordBytes, kLimit);
}

// Its one replica is the primary of every epoch.
struct QuotasOnOneReplica : TenantQuotas {
  QuotasOnOneReplica() : TenantQuotas({.f = 0, .storage_nodes = 1, .shards = 1, .engines = 3}) {}
};

TEST_F(QuotasOnOneReplica, CountAbandonedAppendsThatALaterEpochTakes) {
  limit_bytes();
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
  for (int id = 0; id < 5; ++id) EXPECT_FALSE(acme[0].call(record("acme/plain"), 5ms).ok());
  const Epoch epoch = shard(0).epoch;
  cluster.storage(0).restart();
  cluster.run_for(2s);
  ASSERT_GT(shard(0).epoch, epoch);
  network().remove_filter(filter);
  network().release_held();
  EXPECT_EQ(usage().stored_bytes, 5 * kRecordBytes);
  EXPECT_EQ(engine(0).read("acme/plain").records.size(), 5);
}

TEST_F(TenantQuotas, AppendsThatNobodyWaitsForCountWhetherOrNotTheirAnswersCome) {
  limit_bytes();
  for (const bool drops : {false, true}) {
    const size_t filter = drops ? cluster.drop({.types = {wire::ShardAppendReply::kType}})
                                : cluster.hold({.types = {wire::ShardAppendReply::kType}});
    const Append call = record("acme/plain");
    for (int repeat = 0; repeat < 3; ++repeat) EXPECT_FALSE(acme[0].call(call, 200ms).ok());
    network().remove_filter(filter);
    network().release_held();
    cluster.run_for(drops ? 10s : 0s);
    EXPECT_EQ(usage().stored_bytes, (drops ? 2 : 1) * kRecordBytes);
  }
}

TEST_F(TenantQuotas, ACrashOfAllNodesHidesAtMostTheSlack) {
  limit_bytes();
  for (int i = 0; i < 50; ++i) ASSERT_TRUE(acme[0].call(record("acme/plain")).ok());
  Append batch = record("acme/plain");
  while (batch.records.size() < 50) batch.records.push_back(record("acme/plain").records[0]);
  ASSERT_TRUE(acme[0].call(batch).ok());
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(usage().stored_bytes, AllOf(Ge(kLimit - kLimit / 32), Le(kLimit)));
}

TEST_F(TenantQuotas, AnEngineThatIsStoppedHandsItsWholeCountOver) {
  limit_bytes();
  ASSERT_TRUE(acme[0].call(record("acme/plain")).ok());
  engine(0).host().stop();
  cluster.run_for(100ms);
  ASSERT_FALSE(engine(0).host().up());
  engine(0).host().boot();
  EXPECT_EQ(usage().stored_bytes, kRecordBytes);
}

TEST_F(TenantQuotas, ANewLeaderDoesNotCountAReportAgain) {
  limit_bytes();
  const size_t filter = cluster.drop({.types = {wire::AdminReply::kType}});
  ASSERT_TRUE(acme[0].call(record("acme/plain")).ok());
  cluster.run_for(1s);
  append_many(tag, 300);  // Enough for a snapshot.
  for (Host* sequencer : cluster.hosts(Role::kSequencer)) sequencer->crash();
  for (Host* sequencer : cluster.hosts(Role::kSequencer)) sequencer->boot();
  network().remove_filter(filter);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(usage().stored_bytes, kRecordBytes);
}

class QuotasBesideADeadShard : public TenantQuotas, public testing::WithParamInterface<bool> {
 protected:
  QuotasBesideADeadShard() : TenantQuotas({.storage_nodes = 6, .shards = 2, .engines = 3}) {}

  void add(size_t count, const std::string& target, wire::HoldChange hold) {
    while (count-- > 0) ASSERT_TRUE(acme[0].insist(record(target, hold)).ok());
    usage();
  }
  std::vector<Host*> crash_the_first_shard() {
    std::vector<Host*> replicas = cluster.hosts(Role::kStorage);
    std::erase_if(replicas,
                  [&](Host* host) { return !cluster.state().shard(0).has_replica(host->address()); });
    for (Host* host : replicas) host->crash();
    if (GetParam()) cluster.leader()->crash();
    cluster.run_for(2s);
    return replicas;
  }
  // A record is a little larger once it lies in a held file.
  static auto about(uint64_t records) { return AllOf(Ge(records - 2), Le(records + 2)); }
  uint64_t records_after_a_trim() {
    EXPECT_TRUE(engine(0).insist(Trim{cluster.state().tail() + 1}).ok());
    cluster.run_for(10s);
    return usage().stored_bytes / kRecordBytes;
  }
};

INSTANTIATE_TEST_SUITE_P(WithANewLeader, QuotasBesideADeadShard, testing::Bool());

TEST_P(QuotasBesideADeadShard, GiveTheOtherShardsBytesBackAndAreExactOnItsReturn) {
  const std::string dead = cluster.tag_on(0, "acme/dead");
  const std::string held = cluster.tag_on(1, "acme/held");
  limit_bytes();
  add(10, dead, kHold);
  add(20, held, kHold);
  EXPECT_THAT(records_after_a_trim(), about(30));
  add(5, dead, kHold);
  add(10, cluster.tag_on(0, "acme/doubtful"), kNone);
  const std::vector<Host*> replicas = crash_the_first_shard();
  add(40, cluster.tag_on(1, "acme/plain"), kNone);
  EXPECT_THAT(records_after_a_trim(), about(45));
  ASSERT_TRUE(acme[0].insist(Release{held}).ok());
  EXPECT_THAT(records_after_a_trim(), about(25));
  for (Host* host : replicas) host->boot();
  cluster.run_for(10s);
  EXPECT_THAT(usage().stored_bytes / kRecordBytes, about(15));
}

// A known issue: see journal/bugs/lifetime/trim-beside-a-dead-shard-uncounts-held-records.md.
TEST_P(QuotasBesideADeadShard, AreExpectedToKeepOlderTrimmedBytesOfOtherShards) {
  limit_bytes();
  add(40, cluster.tag_on(1, "acme/plain"), kNone);
  crash_the_first_shard();
  const uint64_t records = records_after_a_trim();
  EXPECT_TRUE_ONCE_FIXED(records <= 2);
}

TEST_F(TenantQuotas, ARateHoldsOverAllEnginesAndComesBackWhole) {
  set({.tenant = "acme", .rate = 300});
  EXPECT_THAT(offer({200, 50, 0}, 2s), ElementsAre(400, 100, 0));
  EXPECT_THAT(offer({0, 0, 250}, 2s), ElementsAre(0, 0, 500));
  const std::vector<size_t> served = offer({600, 300, 100}, 10s);
  EXPECT_THAT(served[0] + served[1] + served[2], AllOf(Ge(2900), Le(3600)));
  EXPECT_GT(served[2], 200);
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(engine(0).call(Read{.limit = 0}).ok());
  cluster.run_for(3s);
  EXPECT_THAT(offer({0, 0, 250}, 2s), ElementsAre(0, 0, 500));
}

TEST_F(TenantQuotas, LargeAnswersCountAgainstTheRate) {
  append(tag, "large", {.data = std::string(10 * wire::kBytesForEachCall, 'd')});
  set({.tenant = "acme", .rate = 50});
  size_t served = 0;
  while (served < 50 && acme[0].latest(tag).ok()) ++served;
  EXPECT_THAT(served, AllOf(Ge(4), Le(6)));
}

TEST_F(TenantQuotas, LargeReadsThatBeginTogetherGetNoMoreThanTheRate) {
  append(tag, "large", {.data = std::string(50 * wire::kBytesForEachCall, 'd')});
  set({.tenant = "acme", .rate = 50});
  size_t served = 0;
  for (int i = 0; i < 40; ++i)
    acme[0].start(Read{.tag = tag}, 1s, [&](const Answer& answer) { served += answer.ok() ? 1 : 0; });
  cluster.run_for(2s);
  EXPECT_THAT(served, AllOf(Ge(1), Le(4)));
}

TEST_F(TenantQuotas, ALateCommandUndoesNoLaterOne) {
  const wire::QuotaCommand first{wire::Quota{.tenant = "acme", .rate = 1}, MetaIndex()};
  EXPECT_TRUE(engine(0).call(first).ok());
  EXPECT_TRUE(engine(1).call(first).ok());
  set({.tenant = "acme", .rate = 2});
  EXPECT_EQ(engine(1).call(first).error, ErrorCode::kConflict);
  EXPECT_EQ(usage().quota.rate, 2);
}

}  // namespace
}  // namespace metalog::sim
