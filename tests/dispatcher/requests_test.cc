// Starts and cancels whose appends meet a crash, a trim or a refusal.
#include "dispatcher/meddler.h"
#include "dispatcher/stories.h"
#include "server/workflows/history/restart.h"

namespace metalog::sim {
namespace {

using client::ErrorCode;
using client::Hold;
using client::Outcome;
using testing::IsEmpty;

class Requests : public Undispatched {
 protected:
  client::Reply<bool> start_once(const char* id, Bytes input = "") {
    return await<bool>(
        [&](WireLog& /*log*/, auto done) { dispatcher::start_workflow(meddler, {id}, input, {}, done); });
  }
  void checkpoint_and_trim(const char* id, Bytes fields = "") {
    append({.tag = id, .data = "{}", .id = "input", .hold = Hold::kHold});
    append({.tag = id, .data = text(R"({"round":1,"workflow_format":2)", fields, '}'), .id = "checkpoint"});
    const client::Release earlier{.tag = id, .before = history(id).back().seq};
    EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
    trim_all();
  }
  std::string last_id_of(const char* id) {
    return std::string(
        await<client::Page>([&](WireLog& log, auto done) { log.read(client::Read::latest(id), done); })
            ->first()
            ->id);
  }

  Meddler meddler{log()};
};

TEST_F(Requests, ARestartWhoseNewIdIsTakenMeanwhileCanChooseAnotherOnce) {
  const auto restart_as = [&](const char* id) {
    return await<std::string>([&](WireLog& /*log*/, auto done) {
      dispatcher::restart_workflow(meddler, {"ship/1"}, {.new_id = id, .force = true}, done);
    });
  };
  const Bytes failure = R"({"error":"no","step":"label"})";
  EXPECT_TRUE(*start_once("ship/1"));
  append({.tag = "ship/1", .data = failure, .id = "step/label"});
  append({.tag = "ship/1", .data = failure, .id = "result", .hold = Hold::kEndWorkflow});
  bool has_decided = false;
  meddler.on_append = [&](Bytes tag) {
    return std::exchange(has_decided, tag == "ship/1") ? Meddler::Verdict(client::Error()) : std::nullopt;
  };
  EXPECT_EQ(restart_as("ship/2").error().outcome, Outcome::kUnknown);
  meddler.on_append = [](Bytes /*tag*/) { return Meddler::Verdict(); };
  EXPECT_THAT(restart_as("ship/3").error().message, testing::HasSubstr("already, as ship/2"));

  EXPECT_TRUE(*start_once("ship/2"));
  EXPECT_THAT(restart_as("ship/2").error().message, testing::HasSubstr("in use"));
  ASSERT_TRUE(restart_as("ship/3"));
  EXPECT_EQ(last_id_of("ship/3"), "restart");
  EXPECT_EQ(*restart_as("ship/3"), "ship/3");
  erase("ship/3");
  EXPECT_THAT(restart_as("ship/4").error().message, testing::HasSubstr("already, as ship/3"));
}

TEST_F(Requests, AForcedCancellationEndsAWorkflowWhoseRunDiedJustBeforeItsResult) {
  EXPECT_TRUE(*start_once("ship/1"));
  append({.tag = "ship/1", .data = R"({"count":1})", .id = "untaken"});
  EXPECT_TRUE(*cancel("ship/1", true));
  EXPECT_EQ(last_id_of("ship/1"), "result");
  EXPECT_THAT(cluster.engine(0).held(""), IsEmpty());
}

TEST_F(Requests, AForcedCancellationListsNoSignalThatABusyRunTakesMeanwhile) {
  EXPECT_TRUE(*start_once("ship/1"));
  for (const Bytes id : {"signal/a", "signal/b", "signal/c", "signal/d"})
    append({.tag = "ship/1", .data = R"({"event":"paid"})", .id = id});
  const auto records = history("ship/1");
  size_t claims = 0;
  // The run's claim overtakes the result, and then the note that stops the run.
  meddler.on_append = [&](Bytes tag) {
    if (claims == 2) return Meddler::Verdict();
    const std::string data = text(R"({"taken":[)", records[2 + claims].seq, "]}");
    const std::string id = text("call/0123456789abcdef/", ++claims);
    log().append_one({.tag = tag, .data = data, .id = id}, [](const auto& reply) { EXPECT_TRUE(reply); });
    return Meddler::Verdict();
  };
  EXPECT_TRUE(*await<bool>([&](WireLog& /*log*/, auto done) {
    dispatcher::cancel_workflow(meddler, {"ship/1"}, "", dispatcher::Cancel::kForce, done);
  }));
  const auto ended = history("ship/1");
  EXPECT_THAT(ended.rbegin()[1].data, testing::StartsWith(R"({"count":2,"signals":[{"id":"c")"));
  EXPECT_THAT(ended, testing::Contains(testing::Field(&client::Record::id, "workflow/ending")));
}

TEST_F(Requests, AForcedCancellationThatFailsAfterTellingTheParentIsInDoubt) {
  start_child("ship/child", "ship/parent", {});
  await_acknowledgements();
  meddler.on_append = [](Bytes tag) {
    return tag == "ship/child" ? Meddler::Verdict(client::Error()) : std::nullopt;
  };
  const auto reply = await<bool>([&](WireLog& /*log*/, auto done) {
    dispatcher::cancel_workflow(meddler, {"ship/child"}, "", dispatcher::Cancel::kForce, done);
  });
  EXPECT_EQ(reply.error().outcome, Outcome::kUnknown);
  EXPECT_TRUE(*cancel("ship/child", true));
}

TEST_F(Requests, ASummaryBeginsAgainIfACheckpointHasReleasedItsRound) {
  append({.tag = "ship/1", .data = "{}", .id = "input", .hold = Hold::kHold});
  for (int i = 0; i < 100; ++i) append({.tag = "ship/1", .data = "{}", .id = text("step/", i)});
  meddler.holds_later_page = true;
  std::optional<client::Reply<dispatcher::Summary>> summary;
  dispatcher::read_summary(meddler, "ship/1", dispatcher::Detail::kFull,
                           [&](const auto& reply) { summary = reply; });
  cluster.run_until("the second page", [&] { return meddler.resume != nullptr; });
  checkpoint_and_trim("ship/1", R"(,"value":7)");
  meddler.resume();
  cluster.run_until("the summary", [&] { return summary.has_value(); });
  ASSERT_TRUE(*summary);
  EXPECT_EQ((*summary)->input, "7");
}

TEST_F(Requests, ARetryDoesNotHandOverAWorkflowThatHasMadeACheckpoint) {
  checkpoint_and_trim("ship/1");
  EXPECT_FALSE(retry("ship/1"));
  EXPECT_EQ(last_id_of("ship/1"), "checkpoint");
  checkpoint_and_trim("ship/2", R"(,"started":true)");
  EXPECT_TRUE(*retry("ship/2"));
}

TEST_F(Requests, ACancellationThatAnEarlierRoundWasGivenIsNotRecordedAgain) {
  checkpoint_and_trim("ship/1", R"(,"was_cancelled":true)");
  EXPECT_TRUE(*cancel("ship/1", false));
  EXPECT_EQ(last_id_of("ship/1"), "checkpoint");
}

TEST_F(Requests, ACancellationThatACheckpointCarriesIsNotRecordedAgain) {
  checkpoint_and_trim("ship/1", R"(,"cancel":{"seq":1,"reason":""})");
  EXPECT_TRUE(*cancel("ship/1", false));
  EXPECT_EQ(last_id_of("ship/1"), "checkpoint");
}

TEST_F(Requests, AStartKeepsTheDoubtOfItsAppendWhenALaterRequestFails) {
  for (const ErrorCode code : {ErrorCode::kConflict, ErrorCode::kIdReused, ErrorCode::kEnded}) {
    client::Error error{code, Outcome::kUnknown};
    meddler.on_append = [&](Bytes /*tag*/) { return std::exchange(error, client::Error()); };
    meddler.read_error = client::Error();
    EXPECT_EQ(start_once("ship/1").error().outcome, Outcome::kUnknown);
  }
}

TEST_F(Requests, SteadySignalsKeepNeitherAStartNorAHandOverOut) {
  append({.tag = "ship/own", .data = R"({"workflow_format":2})", .id = "input"});
  int appends = 0;
  meddler.on_append = [&](Bytes tag) -> Meddler::Verdict {
    if (++appends > 20) return client::Error();
    const std::string id = text("signal/", appends);
    log().append_one({.tag = tag, .data = "{}", .id = id}, [](const auto& /*reply*/) {});
    return std::nullopt;
  };
  const auto first = start_once("ship/new");
  EXPECT_TRUE(first && *first);
  const auto second = start_once("ship/own");
  EXPECT_TRUE(second && !*second);
  const auto start = await<client::Page>([&](WireLog& log, auto done) {
    log.read(client::Read::by_id("ship/own", dispatcher::kStartId), done);
  });
  EXPECT_TRUE(start && !start->empty());  // The last signal may follow it.
  EXPECT_THAT(cluster.engine(0).held("ship/own"), testing::SizeIs(1));
}

TEST_F(Requests, AHandOverWithoutAConditionNeedsAWorkflowThatGoesOn) {
  append({.tag = "ship/ended", .data = "{}", .id = "input", .hold = Hold::kHold});
  append({.tag = "ship/ended", .data = "{}", .id = "result", .hold = Hold::kEndWorkflow});
  EXPECT_TRUE(send("ship/early", "payment"));
  checkpoint_and_trim("ship/own");
  const auto hand_over = [&](Bytes tag) {
    return await<client::Appended>([&](WireLog& log, auto done) {
      log.append_one({.tag = tag, .data = "{}", .id = dispatcher::kStartId, .hold = Hold::kHold}, done);
    });
  };
  for (const Bytes tag : {"ship/ended", "ship/early", "ship/unknown"}) {
    const auto reply = hand_over(tag);
    EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kEnded) << tag;
  }
  EXPECT_TRUE(hand_over("ship/own"));
}

TEST_F(Requests, APlainResultIsRefusedOnlyOnAWorkflowsTag) {
  const auto result = [&](Bytes tag, Bytes data, Hold hold = Hold::kUnchanged) {
    return await<client::Appended>([&](WireLog& log, auto done) {
      log.append_one({.tag = tag, .data = data, .id = "result", .hold = hold}, done);
    });
  };
  EXPECT_TRUE(*start_once("ship/1"));
  append({.tag = "form", .data = R"({"field":1})", .id = "input", .hold = Hold::kHold});
  append({.tag = "unheld", .data = R"({"workflow_format":5})", .id = "input"});
  const auto expect_refused = [&](Bytes tag) {
    for (const Bytes data : {R"({"lab":"passed"})", R"({"value":1})", "{}"}) {
      for (const Hold hold : {Hold::kUnchanged, Hold::kRelease}) {
        const auto plain = result(tag, data, hold);
        EXPECT_TRUE(!plain && plain.error().code == ErrorCode::kInvalid) << tag << data;
      }
    }
  };
  expect_refused("unheld");
  EXPECT_TRUE(result("unheld", "{}", Hold::kEndWorkflow));
  trim_all();
  expect_refused("ship/1");
  EXPECT_TRUE(result("form", R"({"lab":"passed"})"));
}

TEST_F(Requests, AHoldRemembersItsWorkflowOnceTheInputIsGone) {
  const auto takes_result = [&] {
    return await<client::Appended>([&](WireLog& log, auto done) {
      log.append_one({.tag = "own/1", .data = "{}", .id = "result"}, done);
    });
  };
  const auto release = [&](std::optional<uint64_t> before) {
    EXPECT_TRUE(await<std::string>(
        [&](WireLog& log, auto done) { log.release({.tag = "own/1", .before = before}, done); }));
  };
  append({.tag = "own/1", .data = R"({"workflow_format":2})", .id = "input", .hold = Hold::kHold});
  append({.tag = "own/1", .data = "", .id = "note", .hold = Hold::kHold});
  release(cluster.state().tail().value);
  trim_all();
  EXPECT_FALSE(takes_result());
  cluster.run_for(20s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  EXPECT_FALSE(takes_result());

  release({});
  append({.tag = "own/1", .data = "", .id = "anew", .hold = Hold::kHold});
  EXPECT_TRUE(takes_result());
}

TEST_F(Requests, AStartTellsItsOwnRepeatFromAnothersStart) {
  meddler.repeats_appends = true;
  EXPECT_TRUE(*start_once("ship/1"));
  EXPECT_FALSE(*start_once("ship/1"));
}

TEST_F(Requests, ASecondStartNeedsNoRightToRead) {
  meddler.read_error = client::Error{ErrorCode::kForbidden};
  EXPECT_TRUE(*start_once("ship/1", "1"));
  const auto second = start_once("ship/1", "2");
  EXPECT_TRUE(second && !*second);
}

TEST_F(Requests, AStartThatMayNotReadFollowsAnEarlySignalButNoTrimmedInput) {
  checkpoint_and_trim("ship/begun");
  EXPECT_TRUE(send("ship/1", "payment"));
  meddler.read_error = client::Error{ErrorCode::kForbidden};
  const auto first = start_once("ship/1");
  EXPECT_TRUE(first && *first);
  const auto second = start_once("ship/begun");
  EXPECT_TRUE(second && !*second);
  EXPECT_EQ(last_id_of("ship/begun"), "checkpoint");
}

TEST_F(Requests, AStartSaysThatItIsUnknownWhetherATrimmedTagHasRun) {
  append({.tag = "ship/1", .data = "placed", .id = "order"});
  trim_all();
  const auto started =
      await<bool>([](WireLog& log, auto done) { start_workflow(log, {"ship/1"}, "", {}, done); });
  ASSERT_FALSE(started);
  EXPECT_EQ(started.error().code, ErrorCode::kTrimmed);
}

TEST_F(Requests, AStartHandsOverAWorkflowWhoseFirstRoundIsTrimmedUnlessTheClusterRunsIt) {
  checkpoint_and_trim("ship/own");
  checkpoint_and_trim("ship/started", R"(,"started":true)");
  for (const char* id : {"ship/own", "ship/started"}) EXPECT_FALSE(*start_once(id));
  EXPECT_EQ(last_id_of("ship/own"), dispatcher::kStartId);
  EXPECT_EQ(last_id_of("ship/started"), "checkpoint");
}

TEST_F(Requests, ASignalThatAnSdkHasSentMayBeRepeatedInAnotherSpellingButNotChanged) {
  const auto repeat = [&](Bytes signal_id, Bytes event, Bytes value) {
    return await<client::Appended>([&](WireLog& log, auto done) {
      dispatcher::signal_workflow(log, {"ship/1"}, event, value, signal_id, done);
    });
  };
  append({.tag = "ship/1", .data = R"({"event":"paid","value":{"a":1,"b":"\u00e9"}})", .id = "signal/1"});
  append({.tag = "ship/1", .data = R"({"event":"paid","value":100000000000000000000001})", .id = "signal/2"});
  EXPECT_TRUE(repeat("1", "paid", R"({"b": "é", "a": 1})")->duplicate);
  EXPECT_TRUE(repeat("2", "paid", "100000000000000000000001")->duplicate);
  EXPECT_EQ(repeat("1", "paid", R"({"a":true,"b":"é"})").error().code, ErrorCode::kIdReused);
  EXPECT_EQ(repeat("1", "other", R"({"a":1,"b":"é"})").error().code, ErrorCode::kIdReused);
  EXPECT_EQ(repeat("2", "paid", "100000000000000000000002").error().code, ErrorCode::kIdReused);
}

TEST_F(Requests, ASignalHoldsATagThatHasOtherRecordsUnlessItsWorkflowHasBegunWithoutAHold) {
  append({.tag = "ship/early", .id = "ordered"});
  append({.tag = "ship/unheld", .data = "{}", .id = "input"});
  for (const char* id : {"ship/early", "ship/unheld"}) EXPECT_TRUE(send(id, "payment"));
  EXPECT_THAT(cluster.engine(0).held("ship/unheld"), IsEmpty());
  trim_all();
  boot_all();
  start("ship/early", {.signals = 1});
  EXPECT_TRUE(await_end("ship/early"));
}

TEST_F(Requests, ACensusEndsThoughAHeldTagThatHasLostRecordsNeverRests) {
  append({.tag = "queue", .id = "old", .hold = Hold::kHold});
  append({.tag = "queue", .id = "kept"});
  const client::Release earlier{.tag = "queue", .before = history("queue").back().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  trim_all();
  boot_all();
  start("ship/1");
  for (int jobs = 0; total("dispatcher_partitions") < 4 || !ended.contains("ship/1"); ++jobs) {
    ASSERT_LT(jobs, 5000);
    append({.tag = "queue", .id = text("job", jobs)});
  }
}

TEST(SessionLog, ItsRequestsShareOneTimeoutWhateverTheirOwn) {
  client::Loop loop;
  client::Session session(loop, {.endpoints = {"unix:/nonexistent/engine"}});
  dispatcher::SessionLog log(session, 1ms);
  std::optional<ErrorCode> error;
  log.read({.tag = "a", .timeout = 1h},
           [&](const client::Reply<client::Page>& page) { error = page.error().code; });
  for (int turns = 0; !error && turns < 60; ++turns) loop.poll(1s);
  EXPECT_EQ(error, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace metalog::sim
