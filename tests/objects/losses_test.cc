// Crowds, mistaken names, releases and erasures lose no value, and bring none back.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

using ObjectLosses = ObjectStories;

// A deleted queue's first round may wait for other engines.
Task<Reply<Answer>> take_patiently(ObjectServer& server) {
  const auto start = [](Objects& objects, Caller caller) {
    caller.timeout = std::exchange(caller.wait, 0s);
    objects.use_queue(std::move(caller), "jobs", Take{9, 1h, 5});
  };
  return server.ask(start, 10s);
}

TEST_F(ObjectLosses, ATakeFromABacklogReadsOnlyTheValueAndItsOwnItems) {
  const std::string item = item_for("1", 0ms);
  const std::vector<client::Batch::Entry> items(1000, {item});
  first.log().append({.tag = items_of("jobs"), .entries = items}, kSucceeds);
  cluster.run_for(100ms);
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Take{9, 1h, 5}));
  cluster.run_for(1s);
  first.log().append({.tag = items_of("jobs"), .entries = items}, kSucceeds);
  cluster.run_for(100ms);
  const size_t before = first.reads;
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Take{9, 1h, 5}));
  EXPECT_EQ(first.reads - before, 2);
}

TEST_F(ObjectLosses, NoNumberOfItsOwnNotesHidesAKey) {
  EXPECT_TRUE(result_of(cluster, set_both_to_one(first, {"home", "other"})));
  for (size_t batch = 0; batch < 11; ++batch) {
    std::vector<std::string> ids;
    while (ids.size() < 1000)
      ids.push_back(text(batch % 2 == 0 ? kPriorityKind : kFenceKind, batch, '-', ids.size()));
    std::vector<client::Batch::Entry> notes(ids.size());
    for (size_t i = 0; i < ids.size(); ++i) notes[i].id = ids[i];
    first.log().append({.tag = "home", .entries = notes}, kSucceeds);
    cluster.run_for(100ms);
  }
  EXPECT_EQ(states_of({"home"}), "1");
}

TEST_F(ObjectLosses, ACrowdAsksForPriorityOnlyAFewTimes) {
  std::vector<Task<Reply<Answer>>> calls;
  while (calls.size() < 200) {
    calls.push_back(first.ask([id = text(calls.size())](Objects& objects, const auto& caller) {
      objects.transact(caller, {{"key"}, id, 1, {}, Cell::kLossesForPriority});
    }));
  }
  for (const auto& begun : calls) EXPECT_TRUE(result_of(cluster, begun));
  EXPECT_THAT(tail(), testing::AllOf(testing::Gt(0), testing::Lt(20)));
}

TEST_F(ObjectLosses, ATagThatIsInUseIsRefusedAlsoAfterATrim) {
  first.log().append_one({.tag = "lock"}, kSucceeds);
  cluster.run_for(100ms);
  trim_all();
  first.log().append_one({.tag = "lock"}, kSucceeds);
  cluster.run_for(100ms);
  EXPECT_TRUE(failed_with(result_of(cluster, acquire(first, "holder", 0s)), ErrorCode::kInvalid));
  EXPECT_EQ(tail(), 2);
}

TEST_F(ObjectLosses, NeitherALookNorTheEndOfALeaseBringsBackADeletedLock) {
  EXPECT_NE(fence_of(acquire(first, "holder", 0s)), 0);
  release("lock");
  trim_all();
  const uint64_t before = tail();
  EXPECT_TRUE(json_in(call(second, &Objects::use_lock, "lock", InspectLock()))["fence"].is_null());
  cluster.run_for(11s);
  EXPECT_EQ(tail(), before);
}

TEST_F(ObjectLosses, AnAcknowledgementThatTimesOutInItsRoundIsInDoubt) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1})), "1");
  first.read_delays[items_of("jobs")] = 500ms;
  const auto acknowledging = first.ask([](Objects& objects, Caller caller) {
    objects.use_queue({"", 10s, [](const auto& /*reply*/) {}}, "jobs", Take{1, 1h, 1});
    caller.timeout = 200ms;
    objects.use_queue(std::move(caller), "jobs", Settle{{1, 1}});
  });
  EXPECT_EQ(result_of(cluster, acknowledging).error().outcome, client::Outcome::kUnknown);
}

TEST_F(ObjectLosses, AReadOfSeveralKeysSeesNoLaterErasure) {
  const std::vector<std::string> keys{"quick", "slow"};
  EXPECT_TRUE(result_of(cluster, set_both_to_one(second, keys)));
  first.read_delays["slow"] = 200ms;
  const auto reading =
      first.ask([&](Objects& objects, const auto& caller) { objects.get(caller, keys); }, 1min);
  cluster.run_for(20ms);
  result_of(cluster, set_both_to_two(second, keys));
  second.log().erase({"slow", json_in(call(second, &Objects::clear, "slow", "id"))["upto"].count()},
                     kSucceeds);
  EXPECT_THAT(result_of(cluster, reading)->body, testing::ContainsRegex(R"("state":2.*"state":null)"));
}

TEST_F(ObjectLosses, AForgottenKeyRefusesARepeatThatSaysWhenItsIdWasNew) {
  put("0");
  const Transact repeat{{"home", "other"}, "t", 1, tail()};
  EXPECT_TRUE(result_of(cluster, set_both_to_one(first, repeat.keys)));
  release("home");
  for (int round = 0; round < 2; ++round) {
    put("0");
    trim_all(true);
  }
  EXPECT_TRUE(failed_with(call(first, &Objects::transact, repeat), ErrorCode::kTrimmed));
}

TEST_F(ObjectLosses, ADeletedQueueDeliversOnlyLaterJobs) {
  put("1");
  put("2");
  EXPECT_EQ(bodies_of(take(first, {2, 1h, 5})), "12");
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{2, 1}}));
  release("jobs");
  put("3");
  trim_all();
  EXPECT_EQ(bodies_of(take_patiently(second)), "3");
}

TEST_F(ObjectLosses, TheLogsFirstRecordIsAcknowledgedOnceItsQueueIsForgotten) {
  put("1");
  ASSERT_EQ(tail(), 1);
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 5})), "1");
  release("jobs");
  release(items_of("jobs"));
  for (int round = 0; round < 2; ++round) {
    second.log().append_one({.tag = "filler"}, kSucceeds);
    cluster.run_for(50ms);
    trim_all(true);
  }
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{1, 1}}));
}

TEST_F(ObjectLosses, NoTrimmedRecordButAValueDeletesAJob) {
  for (const char* body : {"1", "2"}) {  // The queue is new, and then deleted.
    put(body);
    second.log().append_one({.tag = "jobs", .id = text("signal/", body)}, kSucceeds);
    cluster.run_for(100ms);
    trim_all();
    EXPECT_TRUE(call(first, &Objects::measure_queue, "jobs"));
    cluster.run_for(6s);
    EXPECT_TRUE(failed_with(call(second, &Objects::use_queue, "jobs", Settle{{99, 1}}), ErrorCode::kInvalid));
    cluster.run_for(11s);
    trim_all();
    EXPECT_EQ(bodies_of(take_patiently(first)), body);
    release("jobs");
  }
}

TEST_F(ObjectLosses, TheEndOfALeaseDeletesNoJobThatWasPutAfterARelease) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1s, 5})), "1");
  release("jobs");
  put("2");
  cluster.run_for(2s);
  trim_all();
  EXPECT_EQ(bodies_of(take_patiently(second)), "2");
}

TEST_F(ObjectLosses, TheEndOfALeaseDeletesNoJobThatOvertakesItsAppend) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1s, 5})), "1");
  first.before_next_append = [] {};
  CHECK(cluster.run_until(
      "the lease ends", [&] { return !first.before_next_append; }, 2s));
  second.log().release({.tag = "jobs", .upto = tail()}, kSucceeds);
  put("2");
  const uint64_t job = tail();
  CHECK(cluster.run_until(
      "the append lands", [&] { return tail() > job; }, 1s));
  first.crash();
  trim_all();
  EXPECT_THAT(bodies_of(take(second, {9, 1h, 5})), testing::EndsWith("2"));
}

TEST_F(ObjectLosses, TheEndOfALeaseAloneBringsBackNoDeletedQueue) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1s, 5})), "1");
  release("jobs");
  cluster.run_for(2s);
  trim_all();
  EXPECT_EQ(bodies_of(take_patiently(second)), "");
}

TEST_F(ObjectLosses, AForgettingBringsBackNoJobOfADeletedQueue) {
  put("1");
  put("2");
  EXPECT_EQ(bodies_of(take(first, {2, 1h, 5})), "12");
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{2, 1}}));
  release("jobs");
  put("3");
  trim_all(true);
  EXPECT_EQ(bodies_of(take(second, {9, 1h, 5})), "3");
}

TEST_F(ObjectLosses, AForgettingBringsBackNoJobOfAQueueThatWasNeverMeasured) {
  put("1");
  put("2");
  EXPECT_EQ(bodies_of(take(second, {2, 1h, 5})), "12");
  second.crash();
  second.boot();
  first.before_next_append = [&] { first.read_delays["jobs"] = 1h; };
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{2, 1}}));
  release("jobs");
  put("3");
  trim_all(true);
  first.read_delays.clear();
  EXPECT_EQ(bodies_of(take(first, {9, 1h, 5})), "3");
}

// No engine remembers the value, and the items have the notes of up to three releases.
TEST_F(ObjectLosses, ADeletedQueueDeliversOnlyLaterJobsAfterEveryEngineHasStopped) {
  for (const bool forgets : {false, true, false}) {
    put("1");
    put("2");
    const uint64_t done = tail();
    EXPECT_THAT(bodies_of(take(first, {2, 1h, 5})), "12");
    release("jobs");
    EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{done, 1}}));
    first.crash();
    second.log().append_one({.tag = "jobs", .id = text("signal/", done)}, kSucceeds);
    cluster.run_for(50ms);
    release("jobs");
    put("3");
    const uint64_t later = tail();
    trim_all(forgets);
    first.boot();
    EXPECT_EQ(bodies_of(take(first, {9, 1h, 5})), "3");
    EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{later, 1}}));
  }
}

TEST_F(ObjectLosses, AWaitingTakeUndoesNoReleaseAndStillGetsTheNextJob) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 5})), "1");
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{1, 1}}));
  const auto waiting = take(first, {1, 1h, 5}, 3s);
  cluster.run_for(500ms);
  const uint64_t before = tail();
  const size_t reads = first.reads;
  release("jobs");
  cluster.run_for(500ms);
  EXPECT_EQ(tail(), before + 1);  // That is the note.
  EXPECT_LT(first.reads - reads, 20);
  put("2");
  EXPECT_FALSE(waiting.is_running());
  EXPECT_EQ(bodies_of(waiting), "2");
}

TEST_F(ObjectLosses, ANoteKeepsNoReleasedItemsThatATrimHasPassed) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 5})), "1");
  put("2");
  trim_all();
  release("jobs");
  release(items_of("jobs"));
  put("3");
  EXPECT_EQ(bodies_of(take_patiently(second)), "3");
}

TEST_F(ObjectLosses, AReleaseThatAUseUndoesCostsNoJobAndAddsNone) {
  put("1");
  put("2");
  EXPECT_EQ(bodies_of(take(first, {1, 1s, 5})), "1");
  release("jobs");
  put("3");
  EXPECT_EQ(bodies_of(take(first, {1, 1s, 5})), "2");
  first.crash();
  trim_all(true);
  EXPECT_EQ(json_in(call(second, &Objects::measure_queue, "jobs"))["depth"].count(), 3);
  EXPECT_EQ(bodies_of(take(second, {9, 1h, 5})), "3");
  cluster.run_for(2s);
  EXPECT_EQ(bodies_of(take(second, {9, 1h, 5})), "12");
}

TEST_F(ObjectLosses, AMeasurementGivesUpTheJobsOfADeletedQueueThatNoEngineRemembers) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 5})), "1");
  first.crash();
  release("jobs");
  trim_all();
  put("2");
  EXPECT_TRUE(call(second, &Objects::measure_queue, "jobs"));
  cluster.run_for(6s);
  EXPECT_EQ(json_in(call(second, &Objects::measure_queue, "jobs"))["depth"].count(), 1);
}

TEST_F(ObjectLosses, AnEngineThatHasOnlyMeasuredADeletedQueueGivesUpItsJobsForAll) {
  put("1");
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 5})), "1");
  first.crash();
  release("jobs");
  put("2");
  EXPECT_TRUE(call(second, &Objects::measure_queue, "jobs"));
  trim_all();
  put("3");
  trim_all(true);
  first.boot();
  EXPECT_EQ(bodies_of(take(first, {9, 1h, 5})), "23");
}

TEST_F(ObjectLosses, NoAcknowledgementOfADeadLetterSucceeds) {
  const auto acknowledge = [&](uint64_t job) {
    return call(first, &Objects::use_queue, "jobs", Settle{{job, 1}});
  };
  const auto let_die = [&](uint64_t job) {
    EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{job, 1}, Settle::Action::kRetry}));
    cluster.run_for(3s);
  };
  for (const char* body : {"1", "2", "3", "4"}) put(body);
  EXPECT_EQ(bodies_of(take(first, {4, 1h, 1})), "1234");
  let_die(1);  // It is buried.
  first.full_tags.insert(items_of(dead_letters_of("jobs")));
  let_die(2);  // It moves.
  first.full_tags.insert(items_of("jobs"));
  let_die(3);  // It stays.
  for (uint64_t job = 1; job <= 3; ++job)
    EXPECT_TRUE(failed_with(acknowledge(job), ErrorCode::kConflict)) << job;
  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_EQ(acknowledge(4)->status, 200);
}

TEST_F(ObjectLosses, NorDoesOneOfALetterThatIsTrimmed) {
  const auto acknowledge = [&](const std::string& queue, uint64_t job) {
    return call(first, &Objects::use_queue, queue, Settle{{job, 1}});
  };
  const std::string letters = dead_letters_of("jobs");
  for (const char* body : {"1", "2", "3"}) put(body);
  EXPECT_EQ(bodies_of(take(first, {3, 10ms, 1})), "123");
  put("4");
  cluster.run_for(3s);
  std::vector<std::pair<std::string, uint64_t>> taken;
  json_in(call(first, &Objects::use_queue, letters, Take{9, 1h, 5}))["jobs"].for_each_element(
      [&](const json::View& job) {
        taken.emplace_back(job["id"].text(), Receipt::parse(job["receipt"].text()).value().seq);
      });
  ASSERT_THAT(taken, testing::SizeIs(3));
  const auto fourth = take(first, {1, 1h, 1});
  EXPECT_EQ(bodies_of(fourth), "4");
  uint64_t done = 0;
  json_in(result_of(cluster, fourth))["jobs"].for_each_element(
      [&](const json::View& job) { done = Receipt::parse(job["receipt"].text()).value().seq; });
  EXPECT_TRUE(acknowledge("jobs", done));
  const Error trimmed{.code = ErrorCode::kTrimmed};
  EXPECT_TRUE(call(first, &Objects::put_back, RepeatedPut{"jobs", taken[0].first, "1", 0ms, trimmed}));
  for (const auto& [id, letter] : taken) EXPECT_TRUE(acknowledge(letters, letter));
  cluster.run_for(5s);
  trim_all();
  for (uint64_t job = 1; job <= 3; ++job)
    EXPECT_TRUE(failed_with(acknowledge("jobs", job), ErrorCode::kConflict)) << job;
  EXPECT_TRUE(acknowledge("jobs", done));

  for (int round = 0; round < 2; ++round) {  // The letters' IDs go, and the job that was put back stays.
    put("5");
    trim_all(true);
  }
  EXPECT_TRUE(failed_with(acknowledge("jobs", 1), ErrorCode::kConflict));
  EXPECT_TRUE(acknowledge("jobs", done));
}

// A forgetting makes the search for its letter fail, and the letter is written before its ID is probed.
TEST_F(ObjectLosses, APutThatIsRepeatedAsItsJobDiesIsADuplicate) {
  put("1");
  const uint64_t job = tail();
  second.log().append_one({.tag = "filler"}, kSucceeds);
  cluster.run_for(50ms);
  trim_all(true);
  first.before_next_append = [&] {
    second.log().append_one({.tag = items_of(dead_letters_of("jobs")),
                             .data = item_for("1", 0ms, "job"),
                             .id = id_of_letter(job),
                             .hold = client::Hold::kHold},
                            kSucceeds);
  };
  const RepeatedPut repeat{"jobs", "job", "1", 0ms, client::Appended{job, true}};
  const Reply<Answer> answer = call(first, &Objects::put_back, repeat);
  EXPECT_FALSE(first.before_next_append);
  EXPECT_TRUE(answer && answer->status == 200);
}

TEST_F(ObjectLosses, RepeatedPutsReadEachTakenLetterOnce) {
  const std::string letters = dead_letters_of("jobs");
  for (int job = 0; job < 50; ++job) put("1");
  EXPECT_THAT(bodies_of(take(first, {50, 10ms, 1})), testing::SizeIs(50));
  cluster.run_for(3s);
  std::string last_id;
  json_in(call(second, &Objects::use_queue, letters, Take{50, 1h, 5}))["jobs"].for_each_element(
      [&](const json::View& job) { last_id = job["id"].text(); });
  const Error trimmed{.code = ErrorCode::kTrimmed};
  const size_t before = first.reads;
  for (int repeat = 0; repeat < 50; ++repeat)
    EXPECT_FALSE(call(first, &Objects::put_back, RepeatedPut{"jobs", text(repeat), "1", 0ms, trimmed}));
  EXPECT_LT(first.reads - before, 500);
  EXPECT_TRUE(call(first, &Objects::put_back, RepeatedPut{"jobs", last_id, "2", 0ms, trimmed}));
  EXPECT_EQ(bodies_of(take(first, {9, 1h, 1})), "2");
}

TEST_F(ObjectLosses, ADeadLetterWithoutRoomStopsNeitherJobsNorTrims) {
  const std::string dead_letters = dead_letters_of("jobs");
  first.full_tags = {items_of(dead_letters)};
  put("1");
  put("2");
  EXPECT_EQ(bodies_of(take(first, {1, 10ms, 1})), "1");
  cluster.run_for(1s);
  EXPECT_EQ(bodies_of(take(first, {9, 1h, 1})), "2");
  EXPECT_TRUE(call(first, &Objects::use_queue, "jobs", Settle{{2, 1}}));
  cluster.run_for(5s);
  trim_all();
  second.log().read({.tag = items_of("jobs"), .after = 1},
                    [](const auto& page) { EXPECT_TRUE(failed_with(page, ErrorCode::kTrimmed)); });
  cluster.run_for(1s);
  first.full_tags.clear();
  cluster.run_for(5s);
  EXPECT_EQ(bodies_of(second.ask([&](Objects& objects, const auto& caller) {
              objects.use_queue(caller, dead_letters, Take{9, 1h, 1});
            })),
            "1");
}

TEST_F(ObjectLosses, ADelayEndsThoughTheLogsTimeIsAhead) {
  first.host().jump_wall_clock(-24h);
  put("1", 1s);
  const Time began = now();
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1}, 5s)), "1");
  EXPECT_GT(now(), began + 990ms);
}

TEST(ObjectValues, AreComparedWithAllTheirDigits) {
  EXPECT_FALSE(is_same_value("[100000000000000000001]", "[100000000000000005000]"));
  EXPECT_FALSE(is_same_value("-1", "18446744073709551615"));
  EXPECT_TRUE(is_same_value(R"({"a":100000000000000000001,"\"100000000000000000001":[true,1e0]})",
                            R"({"\"100000000000000000001": [true, 1], "a": 100000000000000000001})"));
}

}  // namespace
}  // namespace metalog::objects
