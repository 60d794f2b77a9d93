// An attempt's timeout may be shorter than an append takes. Its call must still get what it has asked for.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

class SlowLog : public ObjectStories {
 protected:
  Reply<Answer> take_attempt(ObjectServer& server, const std::string& id, std::optional<uint64_t> upto) {
    return result_of(cluster, server.ask([=](Objects& objects, Caller caller) {
      caller.date = {.since = 1, .upto = upto};
      caller.id = id;
      objects.use_queue(std::move(caller), "jobs", Take{1, 1h, 5});
    }));
  }
  // As a client does, it takes a new date when it is asked to.
  std::string finish_take(ObjectServer& server, const std::string& id, std::optional<uint64_t>& upto) {
    Reply<Answer> taken = take_attempt(server, id, upto);
    for (int left = 3; left > 0 && failed_with(taken, ErrorCode::kConflict); --left)
      taken = take_attempt(server, id, upto = taken.error().seq);
    std::string jobs = taken ? "" : describe(taken.error());
    json_in(taken)["jobs"].for_each_element([&](const json::View& job) {
      jobs += text(job["body"].spelling(), " in attempt ", job["attempt"].count());
    });
    return jobs;
  }
};

TEST_F(SlowLog, ATakeGetsTheJobThatItsEarlierAttemptsHaveLeased) {
  put("1");
  put("2");
  ASSERT_TRUE(take_attempt(first, "call", {}));  // Its answer is lost.
  std::optional<uint64_t> upto;
  for (ObjectServer* server : {&second, &first, &second})
    EXPECT_EQ(finish_take(*server, "call", upto), "1 in attempt 1");
}

TEST_F(SlowLog, NoStrayAttemptOrOtherCallTakesAJobFromItsConsumer) {
  put("1");
  ASSERT_TRUE(take_attempt(first, "call", {}));
  std::optional<uint64_t> upto;
  ASSERT_EQ(finish_take(second, "call", upto), "1 in attempt 1");
  for (const std::optional<uint64_t> stray :
       {std::optional<uint64_t>(), std::optional(upto.value() - 1), upto})
    EXPECT_THAT(json_in(take_attempt(first, "call", stray))["jobs"].spelling(), testing::AnyOf("", "[]"));
  for (std::optional<uint64_t> other : {std::optional<uint64_t>(), std::optional(tail())})
    EXPECT_EQ(finish_take(first, "another call", other), "");
}

TEST_F(SlowLog, ATransactionThatHasMadeItsOffersOutlastsItsAttempt) {
  const auto committing = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  cluster.run_for(ObjectServer::kTimeout + 1s);
  first.host().resume();
  const Reply<Answer> committed = result_of(cluster, committing);
  ASSERT_FALSE(committed);
  EXPECT_EQ(committed.error().outcome, client::Outcome::kUnknown);
  cluster.run_for(1s);
  EXPECT_EQ(states_of({"home", "other"}), "1 1");
}

TEST_F(SlowLog, AWriterAbortsOnlyATransactionThatIsSlowerThanTheLog) {
  second.release_delay = 300ms;
  for (const Duration commit_time : {800ms, 1800ms}) {
    const std::vector<std::string> keys{text("home", commit_time.count()),
                                        text("other", commit_time.count())};
    const auto committing = set_both_to_one(first, keys);
    freeze_at_offer(first);
    const auto writing = second.ask([&](Objects& objects, const auto& caller) {
      objects.transact(caller, {keys, "w", 1});
    });
    cluster.run_for(commit_time);
    first.host().resume();
    EXPECT_TRUE(result_of(cluster, writing));
    EXPECT_EQ(result_of(cluster, committing).ok(), commit_time < 1s);
  }
}

}  // namespace
}  // namespace metalog::objects
