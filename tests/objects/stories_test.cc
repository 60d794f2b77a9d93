#include "objects/stories.h"

namespace metalog::objects {
namespace {

TEST_F(ObjectStories, NeitherAFailoverNorAWrongClockShortensALease) {
  const Time began = now();
  const uint64_t held = fence_of(acquire(first, "holder", 0s));
  first.crash();
  second.host().jump_wall_clock(24h);
  EXPECT_GT(fence_of(acquire(second, "waiter", 60s)), held);
  EXPECT_GT(now(), began + 10s);
  EXPECT_LT(now(), began + 11s);
}

TEST_F(ObjectStories, ALeaseEndsWithNobodyWaitingAndThenNothingStaysInMemory) {
  EXPECT_NE(fence_of(acquire(first, "holder", 0s)), 0);
  cluster.run_for(11s);
  EXPECT_TRUE(first.is_idle());
  EXPECT_NE(fence_of(acquire(second, "next", 0s)), 0);
}

TEST_F(ObjectStories, AWaiterWhoseEngineHasDiedDelaysTheNextByASecond) {
  const uint64_t held = fence_of(acquire(first, "holder", 0s));
  const auto dead = acquire(second, "dead", 60s);
  cluster.run_for(100ms);
  const auto next = acquire(first, "next", 60s);
  second.crash();
  const Time began = now();
  const auto released = first.ask(
      [held](Objects& objects, const auto& caller) { objects.use_lock(caller, "lock", Unlock{held}); });
  EXPECT_GT(fence_of(next), held);
  EXPECT_GT(now(), began + 1s);
  EXPECT_LT(now(), began + 1100ms);
}

TEST_F(ObjectStories, AFrozenProcessHoldsUpAKeyForOneTurnHoweverManyCallsItHas) {
  std::vector<Task<Reply<Answer>>> frozen;
  while (frozen.size() < 1600) frozen.push_back(apply(text(frozen.size())));
  const Time began = now();
  EXPECT_TRUE(json_in(result_of(cluster, apply("awake")))["turn"].exists());
  EXPECT_LT(now(), began + 700ms);
}

TEST_F(ObjectStories, ACallerWhoseOwnOperationFailedIsNotGivenAnothersRefusal) {
  const auto commit = [&](const Task<Reply<Answer>>& applying, const std::string& body) {
    const Commit head{
        {"key"}, 1, KeyTurn::parse(json_in(result_of(cluster, applying))["turn"].text()).value()};
    return result_of(cluster, first.ask([=](Objects& objects, const auto& caller) {
      objects.commit(caller, head, body);
    }));
  };
  const std::array calls{apply("alone"), apply("failing"), apply("deep")};
  EXPECT_TRUE(commit(calls[0], R"({"states":[],"operations":[]})"));
  const std::string too_deep = text(R"({"states":[1],"operations":[{"id":"deep","op":1,"answer":)",
                                    std::string(101, '['), std::string(101, ']'), "}]}");
  EXPECT_TRUE(failed_with(commit(calls[1], too_deep), ErrorCode::kConflict));
  EXPECT_TRUE(failed_with(commit(calls[2], too_deep), ErrorCode::kTooLarge));
}

TEST_F(ObjectStories, ATurnHasOnlyTheOperationsOfItsOwnReducer) {
  for (const std::string own : {"old", ""}) {
    const std::array calls{apply(own + "0", "first"), apply(own + "1", own), apply(own + "2", "new"),
                           apply(own + "3", own), apply(own + "4", "")};
    const Commit head{
        {"key"}, 1, KeyTurn::parse(json_in(result_of(cluster, calls[0]))["turn"].text()).value()};
    EXPECT_TRUE(call(first, &Objects::commit, head, std::string(R"({"states":[],"operations":[]})")));
    std::string ids;
    json_in(result_of(cluster, calls[1]))["operations"].for_each_element(
        [&](const json::View& operation) { ids += operation["id"].text(); });
    EXPECT_EQ(ids, own.empty() ? "1" : "old1old3");
    cluster.run_for(10s);
  }
}

TEST_F(ObjectStories, ATransactionIsAllOrNothingWhereverItsEngineFreezes) {
  std::set<std::vector<uint64_t>> outcomes;
  for (Duration delay = 0us; delay < 8ms; delay += 20us) {
    const std::vector<std::string> keys{text("home", delay.count()), text("other", delay.count())};
    const auto committing = set_both_to_one(first, keys);
    cluster.run_for(delay);
    first.host().pause();
    // A writer aborts any offer that it finds.
    EXPECT_TRUE(result_of(cluster, second.ask([&](Objects& objects, const auto& caller) {
      objects.transact(caller, {{keys[1]}, "w", 1});
    })));
    first.host().resume();
    std::vector<uint64_t> outcome{result_of(cluster, committing) ? 1U : 0U};
    const Reply<Answer> states = result_of(
        cluster, second.ask([&](Objects& objects, const auto& caller) { objects.get(caller, keys); }));
    json_in(states)["states"].for_each_element(
        [&](const json::View& key) { outcome.push_back(key["state"].count()); });
    outcomes.insert(outcome);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(testing::ElementsAre(0, 0, 0), testing::ElementsAre(1, 1, 1)));
}

TEST_F(ObjectStories, AMarkCommitsNoOfferButItsOwn) {
  const auto append = [&](const std::string& id, const std::string& data) {
    second.log().append_one({.tag = "other", .data = data, .id = id},
                            [](const auto& appended) { EXPECT_TRUE(appended); });
    cluster.run_for(20ms);
  };
  const auto committing = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  // So it is if the key loses that offer to a trim, and another transaction with the same home then makes
  // one.
  const Offer later{{"home", "$mark/later"}, 0, {1, "2"}};
  append("$state/later/0", value_of(State(), &later));
  first.host().resume();
  EXPECT_TRUE(result_of(cluster, committing));
  const auto reading =
      second.ask([](Objects& objects, const auto& caller) { objects.get(caller, {"other"}); });
  EXPECT_THAT(result_of(cluster, reading)->body, testing::HasSubstr(R"("state":null)"));
}

TEST_F(ObjectStories, AnErasedMarkCommitsNoOfferButItsOwn) {
  ObjectServer third{cluster, 2};
  WireLog& user = third.log();
  const auto succeeds = [](const auto& reply) { EXPECT_TRUE(reply); };
  const auto earlier = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  user.release({.tag = "other", .upto = cluster.state().tail().value}, succeeds);
  cluster.run_for(200ms);
  user.trim({cluster.state().tail().value + 1}, succeeds);
  cluster.run_for(200ms);

  const Task<Done> later = set_both_to_two(second, {"home", "other"});
  freeze_at_offer(second);
  first.host().resume();
  cluster.run_for(100ms);
  second.crash();
  const auto clearing =
      first.ask([](Objects& objects, const auto& caller) { objects.clear(caller, "home", "clearing"); });
  user.erase({"home", json_in(result_of(cluster, clearing))["upto"].count()}, succeeds);
  cluster.run_for(200ms);
  const auto reading =
      first.ask([](Objects& objects, const auto& caller) { objects.get(caller, {"other"}); });
  EXPECT_THAT(result_of(cluster, reading)->body, testing::HasSubstr(R"("state":null)"));
}

TEST_F(ObjectStories, AJobLosesNoAttemptWhereverItsTakerGivesUp) {
  size_t unanswered = 0;
  for (Duration delay = 0us; delay < 5ms; delay += 200us) {
    const std::string queue = text("jobs", delay.count());
    first.log().append_one({.tag = items_of(queue), .data = item_for("1", 0ms)},
                           [](const auto& appended) { EXPECT_TRUE(appended); });
    cluster.run_for(50ms);
    Objects::Pending pending;
    const ObjectServer::Start take = [&](Objects& objects, const auto& caller) {
      pending = objects.use_queue(caller, queue, Take{1, 1h, 1});
    };
    const auto abandoned = first.ask(take);
    ASSERT_TRUE(cluster.run_until(
        "it arrives", [&] { return !pending.expired(); }, 1s));
    cluster.run_for(delay);
    const CallPtr call = pending.lock();
    if (!call || call->has_ended()) continue;
    call->withdraw();
    ++unanswered;
    EXPECT_THAT(result_of(cluster, first.ask(take, 1s))->body, testing::HasSubstr(R"("attempt":1,)"));
  }
  EXPECT_GT(unanswered, 1);
}

TEST_F(ObjectStories, AReadOfSeveralKeysIsOfOneMomentThoughOneIsSlow) {
  const std::vector<std::string> keys{"quick", "slow"};
  first.read_delays["slow"] = 200ms;
  const auto reading = first.ask([&](Objects& objects, const auto& caller) { objects.get(caller, keys); });
  cluster.run_for(50ms);
  EXPECT_TRUE(result_of(cluster, set_both_to_one(second, keys)));
  EXPECT_TRUE(reading.is_running());
  std::vector<uint64_t> states;
  json_in(result_of(cluster, reading))["states"].for_each_element(
      [&](const json::View& key) { states.push_back(key["state"].count()); });
  EXPECT_THAT(states, testing::ElementsAre(0, 0));
}

TEST_F(ObjectStories, JobsOutlastAForgettingThatNoConsumerWasThereFor) {
  size_t done = 0;
  for (size_t round = 1; round <= 3; ++round) {
    for (const Milliseconds delay : {0ms, 10ms}) {
      first.log().append_one({.tag = "filler"}, [](const auto& appended) { EXPECT_TRUE(appended); });
      first.log().append_one(
          {.tag = items_of("jobs"), .data = item_for("1", delay), .hold = client::Hold::kHold},
          [](const auto& appended) { EXPECT_TRUE(appended); });
    }
    cluster.run_for(100ms);
    first.log().trim({cluster.state().tail().value + 1, true},
                     [](const auto& trimmed) { EXPECT_TRUE(trimmed); });
    cluster.run_for(4min);
    EXPECT_EQ(cluster.state().trims().forgotten_before(), cluster.state().trims().before);
    result_of(cluster, consume("jobs", done));
    EXPECT_EQ(done, 2 * round);
    cluster.run_for(1min);
  }
}

TEST_F(ObjectStories, ThirtyTwoConsumersGetOverFifteenTimesTheRateOfOne) {
  const size_t alone = jobs_done_by(1);
  const size_t together = jobs_done_by(32);
  RecordProperty("jobs", text(alone, " alone, ", together, " together"));
  EXPECT_GT(alone, 10);
  EXPECT_GT(together, 15 * alone);
}

TEST_F(ObjectStories, WaitingCallersCostNoAppends) {
  const auto taking = first.ask(
      [](Objects& objects, const auto& caller) {
        objects.use_queue(caller, "jobs", Take{1, 1s, 1});
      },
      60s);
  EXPECT_EQ(result_of(cluster, taking)->body, R"({"jobs":[]})");
  EXPECT_EQ(cluster.state().tail(), SeqNum());
  cluster.run_for(11min);
  EXPECT_TRUE(first.is_idle());
}

}  // namespace
}  // namespace metalog::objects
