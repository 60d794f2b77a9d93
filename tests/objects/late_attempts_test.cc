// An attempt that comes after its call has ended does no harm.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

class LateAttempts : public ObjectStories {
 protected:
  // An attempt of a call that began before any trim, unless it is given another date.
  template <class Method, class... Arguments>
  Task<Reply<Answer>> attempt(Method method, const Arguments&... arguments) {
    return first.ask([=, dated = date](Objects& objects, Caller caller) {
      caller.date = dated;
      caller.id = "call";
      (objects.*method)(std::move(caller), arguments...);
    });
  }
  Task<Reply<Answer>> dated_take(size_t id) {
    const auto start = [id, dated = date](Objects& objects, Caller caller) {
      caller.date = dated;
      caller.id = text(id);
      objects.use_queue(std::move(caller), "jobs", Take{1, 1h, 1});
    };
    return first.ask(start, 1min);
  }
  Reply<Answer> commit(const Reply<Answer>& turn) {
    std::string operations;
    json_in(turn)["operations"].for_each_element([&](const json::View& it) {
      operations +=
          text(operations.empty() ? "" : ",", R"({"op":1,"answer":0,"id":)", it["id"].spelling(), '}');
    });
    return call(first, &Objects::commit,
                Commit{{"key"}, 1, KeyTurn::parse(json_in(turn)["turn"].text()).value()},
                R"({"states":[1],"operations":[)" + operations + "]}");
  }
  // All but the tag's last record go, and so do their IDs.
  void outlast_ids_of(const std::string& tag) {
    second.log().release({.tag = tag, .before = tail(), .upto = tail()}, kSucceeds);
    for (int round = 0; round < 2; ++round) {
      put("0");
      trim_all(true);
    }
  }

  CallDate date{.since = 1};
};

TEST_F(LateAttempts, NoOtherCallerCommitsAnOperationWhoseIdIsGone) {
  const Apply charge{{"charge", "1"}, 1, {}, kNever, "the only one"};
  EXPECT_TRUE(commit(result_of(cluster, attempt(&Objects::apply, "key", charge))));
  outlast_ids_of("key");
  const std::array calls{apply("alone"), apply("holder"), attempt(&Objects::apply, "key", charge)};
  EXPECT_TRUE(commit(result_of(cluster, calls[0])));
  EXPECT_THAT(result_of(cluster, calls[1])->body, testing::HasSubstr("charge"));
  EXPECT_TRUE(failed_with(commit(result_of(cluster, calls[1])), ErrorCode::kConflict));
}

TEST_F(LateAttempts, AClearingSparesALaterStateAndThenGetsItsTurn) {
  EXPECT_TRUE(commit(result_of(cluster, apply("later"))));
  date.upto = 0;
  const Reply<Answer> refused = result_of(cluster, attempt(&Objects::clear, "key", "call"));
  ASSERT_TRUE(failed_with(refused, ErrorCode::kConflict));
  EXPECT_EQ(states_of({"key"}), "1");
  const auto busy = apply("busy");
  cluster.run_for(300ms);
  EXPECT_TRUE(busy.is_running());
  date.upto = refused.error().seq;
  EXPECT_TRUE(result_of(cluster, attempt(&Objects::clear, "key", "call")));
  EXPECT_EQ(states_of({"key"}), "null");
}

TEST_F(LateAttempts, AnAcquireGetsTheLockAgainOnlyWithANewDate) {
  const auto acquire = [&] {
    return result_of(cluster, attempt(&Objects::use_lock, "lock", Acquire{"call", 1h}));
  };
  EXPECT_TRUE(call(first, &Objects::use_lock, "lock", Unlock{json_in(acquire())["fence"].count()}));
  EXPECT_TRUE(failed_with(acquire(), ErrorCode::kConflict));
  outlast_ids_of("lock");
  const Reply<Answer> outdated = acquire();
  ASSERT_TRUE(failed_with(outdated, ErrorCode::kConflict));
  date.upto = outdated.error().seq;
  const Reply<Answer> too_old = acquire();
  ASSERT_TRUE(failed_with(too_old, ErrorCode::kTrimmed) && too_old.error().retry);
  date.since = too_old.error().seq;
  EXPECT_NE(json_in(acquire())["fence"].count(), 0);
}

TEST_F(LateAttempts, TheLeasesOfACrowdFitTheirRoundsAppends) {
  for (const Milliseconds delay : {400s, 200s, 100s, 50s, 0s}) {
    EXPECT_EQ(bodies_of(take(first, {1, 1h, 1}, 1s)), "");
    const std::string item = item_for("1", delay);
    const std::vector<client::Batch::Entry> items(550, {item});
    for (int half = 0; half < 2; ++half)
      second.log().append({.tag = items_of("jobs"), .entries = items}, kSucceeds);
    cluster.run_for(1s);
  }
  cluster.run_for(400s);
  std::vector<Task<Reply<Answer>>> takes;
  while (takes.size() < 3000) takes.push_back(dated_take(takes.size()));
  EXPECT_EQ(std::ranges::count_if(takes, [&](const auto& taking) { return bodies_of(taking) == "1"; }), 3000);
}

TEST_F(LateAttempts, OneRefusalAsksAllOutdatedConsumersForANewDate) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1})), "1");
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{1, 1}}));
  outlast_ids_of("jobs");
  EXPECT_EQ(bodies_of(take(first, {9, 1h, 1})), "00");
  std::vector<Task<Reply<Answer>>> takes;
  while (takes.size() < 300) takes.push_back(dated_take(takes.size()));
  cluster.run_for(1s);
  const size_t before = first.reads;
  put("2");
  for (const auto& taking : takes) EXPECT_TRUE(failed_with(result_of(cluster, taking), ErrorCode::kConflict));
  EXPECT_LT(first.reads - before, 100);
}

TEST_F(LateAttempts, NoRenewalShortensALease) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 10s, 5})), "1");
  const uint64_t fence = fence_of(acquire(first, "holder", 0s));
  cluster.run_for(2s);
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{1, 1}, Settle::Action::kExtend, 1ms}));
  EXPECT_TRUE(call(first, &Objects::use_lock, "lock", Renew{fence, 1s}));
  EXPECT_TRUE(call(first, &Objects::use_lock, "lock", Acquire{"holder", 1ms}));
  const std::array waiting{take(first, {1, 1h, 5}, 1min), acquire(first, "next", 1min)};
  cluster.run_for(7s);
  EXPECT_TRUE(waiting[0].is_running() && waiting[1].is_running());
  cluster.run_for(2s);
  EXPECT_FALSE(waiting[0].is_running() || waiting[1].is_running());
}

TEST_F(LateAttempts, ALockIsFreeAgainWhereverItsCallerGivesUp) {
  size_t unanswered = 0;
  for (Duration delay = 0us; delay < 5ms; delay += 200us) {
    const std::string name = text("lock", delay.count());
    Objects::Pending pending;
    const auto abandoned = first.ask([&](Objects& objects, const auto& caller) {
      pending = objects.use_lock(caller, name, Acquire{"gone", 1h});
    });
    ASSERT_TRUE(cluster.run_until(
        "it arrives", [&] { return !pending.expired(); }, 1s));
    cluster.run_for(delay);
    if (pending.expired() || pending.lock()->has_ended()) continue;
    pending.lock()->withdraw();
    ++unanswered;
    cluster.run_for(100ms);
    EXPECT_TRUE(json_in(call(second, &Objects::use_lock, name, InspectLock()))["fence"].is_null());
  }
  EXPECT_GT(unanswered, 1);
}

}  // namespace
}  // namespace metalog::objects
