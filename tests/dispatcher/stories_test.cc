#include "dispatcher/stories.h"

#include "server/workflows/history/notes.h"
#include "server/workflows/history/requests.h"
#include "server/workflows/roster/retirement.h"

namespace metalog::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

TEST_F(Undispatched, AShardIndexesNotesUnderItsOwnTagAndLeavesTheirBytesAlone) {
  open_own_tags();
  const std::string notes = note_tags().at(cluster.home_of("ship/1"));
  ASSERT_EQ(cluster.home_of(notes), cluster.home_of("ship/1"));
  for (const char* id : {"input", "signal/a", "step/signal/a", "results", "workflow/start", "result"})
    append({.tag = "ship/1", .id = id});
  // These two have the tag already, and mustn't show twice.
  append({.tag = notes, .id = "signal/b"});
  const Bytes also = notes;
  const client::Batch::Entry entry{"", "signal/c", {&also, 1}};
  EXPECT_TRUE(await<client::Appended>([&](WireLog& log, auto done) {
    log.append({"ship/1", {&entry, 1}}, done);
  }));

  std::vector<std::string> seen;
  for (const client::Record& record : history(notes))
    seen.push_back(text(record.id, '+', record.also().size()));
  EXPECT_THAT(seen, ElementsAre("signal/a+0", "workflow/start+0", "result+0", "signal/b+0", "signal/c+1"));
}

TEST_F(Undispatched, ASignalAfterTheResultIsRefusedAndTheRetryOfAnEarlierOneIsADuplicate) {
  const auto first = send("ship/1", "early");
  append({.tag = "ship/1", .id = "result", .hold = client::Hold::kEndWorkflow});
  const auto late = send("ship/1", "late");
  EXPECT_EQ(late.error().code, client::ErrorCode::kEnded);
  EXPECT_EQ(late.error().outcome, client::Outcome::kNotApplied);
  EXPECT_EQ(late.error().seq, history("ship/1").back().seq);
  EXPECT_EQ(send("ship/1", "early")->seq, first->seq);

  trim_all();
  EXPECT_EQ(send("ship/1", "later").error().code, client::ErrorCode::kEnded);
  trim_all(true);
  EXPECT_TRUE(send("ship/1", "for the next of that ID"));
}

TEST_F(Undispatched, OfSignalsThatRaceAResultJustThoseBeforeItAreAcknowledged) {
  std::set<std::string> acknowledged;
  size_t answers = 0;
  for (int i = 0; i < 40; ++i) {
    if (i == 20) log().append_one({.tag = "ship/1", .id = "result"}, [](const auto& /*reply*/) {});
    dispatcher::signal_workflow(log(), {"ship/1"}, "go", "", text(i), [&, i](const auto& reply) {
      ++answers;
      if (reply) return void(acknowledged.insert(text("signal/", i)));
      EXPECT_EQ(reply.error().code, client::ErrorCode::kEnded);
    });
    cluster.run_for(100us);
  }
  cluster.run_until("all are answered", [&] { return answers == 40; });
  const std::vector<client::Record> records = history("ship/1");
  EXPECT_EQ(records.back().id, "result");
  EXPECT_THAT(acknowledged, SizeIs(records.size() - 1));
  EXPECT_THAT(acknowledged.size(), testing::AllOf(testing::Gt(0), testing::Lt(40)));
}

TEST_F(Undispatched, AWorkflowTakesSignalsAfterACheckpointsTrimButNotOnceItIsErased) {
  append({.tag = "ship/1", .id = "input", .hold = client::Hold::kHold});
  append({.tag = "ship/1", .id = "checkpoint"});
  const client::Release earlier{.tag = "ship/1", .before = history("ship/1").back().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  trim_all();
  EXPECT_TRUE(send("ship/1", "1"));
  erase("ship/1");
  EXPECT_EQ(send("ship/1", "2").error().code, client::ErrorCode::kEnded);
}

TEST_F(Undispatched, AChildsNoteHoldsNoParentThatWasForgotten) {
  append({.tag = "ship/1", .id = "workflow/child/k", .hold = client::Hold::kHoldIfNew});
  EXPECT_THAT(cluster.engine(0).held("ship/"), IsEmpty());
}

TEST_F(Dispatched, AWaitingWorkflowIsCalledOnlyWhenItIsSignalled) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  cluster.run_for(10s);
  EXPECT_THAT(list(), ElementsAre(Pair("ship/1", "waiting")));
  EXPECT_THAT(calls["ship/1"], SizeIs(1));

  signal("ship/1");
  EXPECT_TRUE(await_end("ship/1", 20ms));
  signal("ship/1");
  cluster.run_for(5s);
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
  EXPECT_THAT(list(), IsEmpty());
}

TEST_F(Dispatched, AWorkflowThatWasNotStartedIsNeverCalled) {
  append({.tag = "ship/1", .data = "{}", .id = "input"});
  signal("ship/1");
  signal("ship/2");
  start("unknown/1");
  cluster.run_for(3s);
  EXPECT_THAT(calls, IsEmpty());
  EXPECT_THAT(list(), ElementsAre(Pair("unknown/1", "running")));
  EXPECT_EQ(total("dispatcher_unrouted_total"), 1);
}

TEST_F(Dispatched, AWorkflowStartsOnceThoughItsHistoryIsTrimmed) {
  const auto start_now = [&] {
    return await<bool>(
        [](WireLog& log, auto done) { dispatcher::start_workflow(log, {"ship/1"}, "7", {}, done); });
  };
  signal("ship/1");
  await_acknowledgements();
  EXPECT_TRUE(*start_now());
  EXPECT_FALSE(*start_now());
  ASSERT_TRUE(await_waiting(0));
  trim_all();
  EXPECT_EQ(start_now().error().code, client::ErrorCode::kTrimmed);
  cluster.run_for(1s);
  EXPECT_THAT(calls["ship/1"], SizeIs(1));
}

TEST_F(Dispatched, ATimerOutlivesEveryDispatcherAndEndsOnTime) {
  const Time began = now();
  start("ship/1", {.sleep = 8s});
  ASSERT_TRUE(await_waiting(1));
  restart_all();
  for (DispatcherProcess& process : dispatchers) process.host().jump_wall_clock(1h);
  ASSERT_TRUE(await_end("ship/1"));
  EXPECT_GT(ended["ship/1"] - began, 8s);
  EXPECT_LT(ended["ship/1"] - began, 8s + 50ms);
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
}

TEST_F(Dispatched, WhileTheLogsClockIsAheadATimerAlsoEndsByTheWallClock) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  const uint64_t time_ms = history("ship/1").back().time_ms;
  append(
      {.tag = "ship/1",
       .data = text(R"({"until":)", time_ms + 60'000, R"(,"until_wall":)", time_ms - 3'600'000 + 5000, '}'),
       .id = "workflow/suspend/by-hand"});
  cluster.run_for(2s);
  for (DispatcherProcess& process : dispatchers) process.host().jump_wall_clock(-1h);
  cluster.run_for(2s);
  EXPECT_THAT(calls["ship/1"], SizeIs(1));
  cluster.run_for(3s);
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
}

// No clock can tell such an outage from a shorter one in which clocks that had been set back were put right.
TEST_F(Dispatched, AnOutageThatUsesUpTheLogsLeadDelaysATimerByNoMoreThanThat) {
  for (const std::chrono::seconds jump : {20s, -20s}) {
    for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->host().jump_wall_clock(jump);
    cluster.run_for(2s);
    append({.tag = "other"});
  }
  const Time began = now();
  start("ship/1", {.sleep = 60s});
  ASSERT_TRUE(await_waiting(1));
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->crash();
  cluster.run_for(40s);
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->boot();
  ASSERT_TRUE(await_end("ship/1", 60s));
  EXPECT_GT(ended["ship/1"] - began, 60s);
  EXPECT_LT(ended["ship/1"] - began, 60s + 20s + 50ms);
}

TEST_F(Dispatched, AnOutageDoesNotDelayATimerWhileTheClocksAreRight) {
  const Time began = now();
  start("ship/1", {.sleep = 60s});
  ASSERT_TRUE(await_waiting(1));
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->crash();
  cluster.run_for(40s);
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->boot();
  ASSERT_TRUE(await_end("ship/1", 60s));
  EXPECT_GT(ended["ship/1"] - began, 60s);
  EXPECT_LT(ended["ship/1"] - began, 60s + 50ms);
}

TEST_F(Dispatched, AFailingRunIsRetriedWithBackoffAndItsErrorIsRecorded) {
  fate = [](const std::string& /*id*/) { return Fate::kFails; };
  start("ship/1");
  cluster.run_for(15s);
  const std::vector<Time>& times = calls["ship/1"];
  ASSERT_THAT(times, SizeIs(8));
  for (size_t i = 2; i < times.size(); ++i) EXPECT_GT(times[i] - times[i - 1], times[i - 1] - times[i - 2]);
  const auto failure = [](int attempt) {
    return text(R"({"attempt":)", attempt, R"(,"error":"out of paper"})");
  };
  EXPECT_THAT(failures_of("ship/1"), ElementsAre(failure(1), failure(2), failure(4), failure(8)));
  EXPECT_THAT(list(), ElementsAre(Pair("ship/1", "retrying")));

  restart_all();
  EXPECT_THAT(times, SizeIs(8));
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  EXPECT_TRUE(await_end("ship/1", 15s));
}

TEST_F(Dispatched, ARunThatHangsOrRecordsNothingIsTriedAgain) {
  fate = [&](const std::string& id) {
    return calls[id].size() > 1 ? Fate::kRuns : id == "ship/1" ? Fate::kHangs : Fate::kAnswersWithoutRunning;
  };
  start("ship/1");
  start("ship/2");
  cluster.run_for(500ms);
  signal("ship/1");
  cluster.run_for(500ms);
  EXPECT_THAT(calls["ship/1"], SizeIs(1));
  ASSERT_TRUE(await_ends(2));
  EXPECT_THAT(failures_of("ship/1"), ElementsAre(HasSubstr("no answer within 2 s")));
  EXPECT_THAT(failures_of("ship/2"), ElementsAre(HasSubstr("neither suspended nor ended")));
}

TEST_F(Undispatched, AFunctionThatHangsGetsItsBoundOfCallsAndHoldsUpNoOther) {
  options.functions.push_back({.prefix = "ship/slow/", .concurrency = 5, .timeout = 60s});
  fate = [](const std::string& id) { return id.starts_with("ship/slow/") ? Fate::kHangs : Fate::kRuns; };
  boot_all();
  await_seats();
  start_many("ship/slow/", 100);
  await_acknowledgements();
  start_many("ship/", 100);
  EXPECT_TRUE(await_ends(100, 500ms));
  EXPECT_EQ(open_calls("ship/slow/"), 5);
}

TEST_F(Dispatched, AFunctionThatIsDownGetsCallsOnlySoFast) {
  fate = [](const std::string& /*id*/) { return Fate::kFails; };
  start_many("ship/", 500);
  cluster.run_for(1s);
  EXPECT_LE(total("dispatcher_calls_total"), 8 * 11);
}

TEST_F(Dispatched, AnotherDispatcherTakesOverFromOneThatDied) {
  start_many("ship/", 40, {.signals = 1});
  ASSERT_TRUE(await_waiting(40));
  dispatchers[0].crash();
  signal_many("ship/", 40);
  EXPECT_TRUE(await_ends(40, 3s));
  EXPECT_EQ(std::ranges::count_if(calls, [](const auto& of) { return of.second.size() == 2; }), 40);
}

TEST_F(Dispatched, AnIdleClusterTakesOverInTimeWheneverOneDies) {
  for (int round = 0; round < 8; ++round) {
    start_many(text("ship/", round, '/'), 20, {.signals = 1});
    cluster.run_for(5s + round * 130ms);
    dispatchers[0].crash();
    signal_many(text("ship/", round, '/'), 20);
    ASSERT_TRUE(await_ends(ended.size() + 20, 2800ms)) << round;
    dispatchers[0].boot();
  }
}

TEST_F(Dispatched, AnOverdueDispatchersTablesAreLoadedAheadAndLetGoIfItReturns) {
  start_many("ship/", 40, {.signals = 1});
  ASSERT_TRUE(await_waiting(40));
  const auto loading = [&] { return dispatchers[1].metric("dispatcher_loading_partitions"); };
  dispatchers[0].host().pause();
  signal_many("ship/", 40);
  ASSERT_TRUE(cluster.world().run_until([&] { return loading() == 2; }, 3s));
  cluster.run_for(200ms);
  EXPECT_EQ(loading(), 2);
  EXPECT_LT(ended.size(), 40);
  dispatchers[0].host().resume();
  EXPECT_TRUE(await_ends(40));
  EXPECT_TRUE(cluster.world().run_until([&] { return loading() == 0; }, 3s));
  EXPECT_EQ(dispatchers[1].metric("dispatcher_partitions"), 2);
  EXPECT_EQ(std::ranges::count_if(calls, [](const auto& of) { return of.second.size() == 2; }), 40);
}

TEST_F(Dispatched, ADispatcherThatStopsHandsOverAtOnce) {
  start_many("ship/", 40, {.signals = 1});
  ASSERT_TRUE(await_waiting(40));
  dispatchers[0].stop();
  signal_many("ship/", 40);
  EXPECT_TRUE(await_ends(40, 300ms));
}

TEST_F(Dispatched, AnOutageOfTheLogMovesNoPartition) {
  const double before = dispatchers[0].metric("dispatcher_partitions");
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->pause();
  cluster.run_for(10s);
  for (Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->resume();
  EXPECT_FALSE(cluster.world().run_until(
      [&] { return dispatchers[0].metric("dispatcher_partitions") != before; }, 5s));
}

TEST_F(Undispatched, DispatchersBeyondTheSeatsStandByAndTakeOver) {
  options.most_seats = 1;
  boot_all();
  cluster.run_for(3s);
  EXPECT_EQ(dispatchers[0].metric("dispatcher_partitions"), 4);
  EXPECT_EQ(dispatchers[1].metric("dispatcher_partitions"), 0);
  dispatchers[0].crash();
  start("ship/1");
  EXPECT_TRUE(await_end("ship/1", 6s));
}

TEST_F(Undispatched, SavedTablesLetOldNotesGoAndLoseNothing) {
  options.least_unsaved_bytes = 200;
  options.piece_bytes = 100;
  boot_all();
  await_seats();
  start_many("ship/", 40, {.signals = 4});
  start("ship/asleep", {.sleep = 15s});
  for (int round = 0; round < 3; ++round) {
    signal_many("ship/", 40);
    ASSERT_TRUE(await_waiting(41));
    cluster.run_for(2s);
    trim_all(true);
  }
  uint64_t held_notes = 0;
  for (const wire::HeldTag& held : cluster.engine(0).held("$workflows/")) held_notes += held.records;
  EXPECT_LT(held_notes, 60);

  const size_t calls_before = calls["ship/0"].size();
  restart_all();
  ASSERT_TRUE(await_waiting(41));
  EXPECT_THAT(calls["ship/0"], SizeIs(calls_before));
  signal_many("ship/", 40);
  EXPECT_TRUE(await_ends(41, 15s));
}

TEST_F(Undispatched, TwinsThatSaveATableAtOnceLeaveOneOfThemWhole) {
  struct NoCalls : dispatcher::Caller {
    void forget(const std::string& /*prefix*/) override {}
    void call(const dispatcher::Call& /*call*/,
              std::function<void(const dispatcher::Answer&)> /*done*/) override {}
    void cancel(uint64_t /*number*/) override {}
    void probe(const dispatcher::Function& /*function*/, std::function<void(bool)> /*done*/) override {}
  } caller;
  open_own_tags();
  options.piece_bytes = 60;
  dispatcher::Context context({log(), caller, [&] { return now(); }}, options);
  const std::string notes = note_tags().at(0);
  for (const char* id : {"1", "2"}) append({.tag = "other", .id = id});
  std::array<dispatcher::Table, 2> tables;
  for (size_t i = 0; i < 20; ++i) tables.at(i % 2).add(text(i % 2, '/', i));
  const auto save = [&](const std::vector<uint64_t>& positions) {
    dispatcher::OutcomeIndex index(context, {}, "");
    const dispatcher::Departures departures;
    std::deque<dispatcher::TableSaver> savers;
    size_t done = 0;
    for (const uint64_t as_of : positions)
      savers.emplace_back(context, tables.at(as_of - 1), departures, index, notes, as_of, 0,
                          [&](bool /*saved*/) { ++done; });
    cluster.run_until("they are done", [&] { return done == positions.size(); });
    std::string owners;
    for (const auto& [id, state] : list()) owners += id[0];
    return owners;
  };
  EXPECT_THAT(save({1, 2}), testing::AnyOf("0000000000", "1111111111"));
  EXPECT_EQ(save({2}), "1111111111");
  EXPECT_EQ(save({1}), "1111111111");
}

TEST_F(Dispatched, NotesAreHeldWhileNoDispatcherRuns) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  for (DispatcherProcess& process : dispatchers) process.crash();
  signal("ship/1");
  await_acknowledgements();
  trim_all(true);
  boot_all();
  EXPECT_TRUE(await_end("ship/1"));
}

TEST_F(Undispatched, AStartThatWasTrimmedBeforeAnyDispatcherRanIsFound) {
  for (const bool forget : {true, false}) {
    start_many(text("ship/", forget, '/'), 10);
    append({.tag = text("ship/held-only/", forget), .hold = client::Hold::kHold});
    await_acknowledgements();
    trim_all(forget);
  }
  boot_all();
  EXPECT_TRUE(await_ends(20));
  cluster.run_for(1s);
  EXPECT_THAT(calls, SizeIs(20));
}

TEST_F(Dispatched, TheirOwnTagsReleasedAndTrimmedDispatchersFindTheWorkflowsAgain) {
  start("ship/1", {.signals = 1});
  start("ship/2", {.signals = 2});
  ASSERT_TRUE(await_waiting(2));
  cluster.run_for(3s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  signal("ship/1");
  await_acknowledgements();
  for (const wire::HeldTag& held : cluster.engine(0).held("$workflows/")) release(held.tag);
  trim_all();
  boot_all();
  EXPECT_TRUE(await_end("ship/1"));
  cluster.run_for(5s);
  EXPECT_THAT(cluster.engine(0).held("$workflows/"), SizeIs(8));
  EXPECT_THAT(list(), ElementsAre(Pair("ship/2", "waiting")));
}

TEST_F(Undispatched, ATableThatIsForgottenWhileItIsReadIsNotTakenForWhole) {
  options.save_within = 1s;
  options.piece_bytes = 30;
  boot_all();
  start_many("ship/", 400, {.signals = 1});
  ASSERT_TRUE(await_waiting(400));
  cluster.run_for(5s);
  const std::string notes = note_tags().at(0);
  trim_all(true);
  dispatcher::NoteReader reader(log(), TagHasher(), notes);
  bool loaded = false;
  reader.load([&](const client::Reply<bool>& reply) { loaded = reply.ok(); });
  cluster.run_until("it has read a piece", [&] { return reader.table().size() > 0; });
  release(dispatcher::table_tag_for(notes));
  cluster.run_until("it has loaded", [&] { return loaded; });
  EXPECT_FALSE(reader.is_whole());
}

// The parameter is whether the dispatcher is only paused meanwhile.
class ForgottenNotes : public Undispatched, public testing::WithParamInterface<bool> {};

TEST_P(ForgottenNotes, ATableThatOutlivesThemIsNotBelieved) {
  options.save_within = 1s;
  dispatchers[0].boot();
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  cluster.run_for(5s);
  GetParam() ? dispatchers[0].host().pause() : dispatchers[0].crash();
  cluster.run_for(3s);
  signal("ship/1");
  start("ship/2");
  await_acknowledgements();
  for (const std::string& tag : note_tags()) release(tag);
  trim_all(true);
  dispatchers[0].boot();
  dispatchers[0].host().resume();
  EXPECT_TRUE(await_ends(2));
}

INSTANTIATE_TEST_SUITE_P(Paused, ForgottenNotes, testing::Bool());

TEST_F(Dispatched, AWorkflowWhoseNotesWereErasedUnreadIsForgotten) {
  start("ship/1", {.signals = 2});
  start("ship/2", {.signals = 2});
  ASSERT_TRUE(await_waiting(2));
  cluster.run_for(3s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  signal("ship/1");
  await_acknowledgements();
  cluster.engine(0).erase_and_wait({"ship/1", cluster.state().tail()});
  boot_all();
  cluster.run_for(10s);
  EXPECT_THAT(list(), ElementsAre(Pair("ship/2", "waiting")));
}

TEST_F(Dispatched, AWorkflowWhoseHistoryIsGoneIsForgotten) {
  start("ship/1", {.signals = 2});
  ASSERT_TRUE(await_waiting(1));
  release("ship/1");
  trim_all();
  append({.tag = "ship/1", .id = "workflow/retry/1"});
  cluster.run_for(3s);
  EXPECT_THAT(list(), IsEmpty());
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
}

TEST_F(Undispatched, AnErasedWorkflowHoldsUpNoOther) {
  options.save_within = 1s;
  boot_all();
  start_many("ship/", 20, {.signals = 1});
  ASSERT_TRUE(await_waiting(20));
  cluster.run_for(5s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  signal("ship/0");
  await_acknowledgements();
  for (const char* id : {"ship/0", "ship/1"})
    EXPECT_TRUE(cluster.engine(0).insist(wire::EraseCommand{id, cluster.state().tail()}).ok());
  boot_all();
  await_seats();
  ASSERT_TRUE(await_waiting(18));
  signal_many("ship/", 20);
  EXPECT_TRUE(await_ends(18));
}

TEST_F(Dispatched, ACancellationWakesAndAForcedOneEnds) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  EXPECT_TRUE(*cancel("ship/1", false));
  ASSERT_TRUE(await_waiting(1));
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
  EXPECT_TRUE(*cancel("ship/1", true));
  EXPECT_THAT(list(), IsEmpty());
  EXPECT_FALSE(*cancel("ship/1", false));
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
  EXPECT_THAT(cancel("ship/2", false).error().message, HasSubstr("no workflow"));
}

TEST_F(Undispatched, AForcedCancellationTellsTheParentFirst) {
  start_child("ship/child", "ship/1", {});
  await_acknowledgements();
  EXPECT_TRUE(*await<bool>([](WireLog& log, auto done) {
    dispatcher::cancel_workflow(log, {"ship/child"}, "lost", dispatcher::Cancel::kForce, done);
  }));
  const std::vector<client::Record> records = history("ship/child");
  ASSERT_THAT(records, SizeIs(5));
  EXPECT_EQ(text(records[2].tag, ' ', records[2].id), "ship/1 workflow/child/k");
  EXPECT_EQ(records[4].id, "result");
  EXPECT_EQ(records[2].data,
            R"({"classes":["ChildCancelled"],"error":"lost","own":{"classes":["Cancelled"]}})");
  EXPECT_EQ(records[4].data, R"({"classes":["Cancelled"],"error":"lost"})");
}

TEST_F(Undispatched, AForcedCancellationEndsAsTheParentWasToldOrWithoutAParentThatHasEnded) {
  for (const char* number : {"1", "2"}) start_child(text("ship/child", number), text("ship/", number), {});
  await_acknowledgements();
  append({.tag = "ship/1",
          .data = R"({"classes":["A"],"error":"e","own":{"classes":["B"]}})",
          .id = "workflow/child/k"});
  append({.tag = "ship/2", .id = "result"});
  EXPECT_TRUE(*cancel("ship/child1", true));
  EXPECT_EQ(history("ship/child1").back().data, R"({"classes":["B"],"error":"e"})");
  EXPECT_TRUE(*cancel("ship/child2", true));
  EXPECT_EQ(history("ship/2").back().id, "result");
}

TEST_F(Dispatched, AStartHandsOverAWorkflowThatItsOwnProcessBeganUnlessThatHasEnded) {
  for (const char* id : {"ship/waiting", "ship/ended"}) append({.tag = id, .data = "{}", .id = "input"});
  append({.tag = "ship/ended", .id = "result"});
  start("ship/waiting", {.signals = 1});
  start("ship/ended");
  ASSERT_TRUE(await_waiting(1));
  EXPECT_THAT(cluster.engine(0).held("ship/"), SizeIs(1));
  signal("ship/waiting");
  EXPECT_TRUE(await_end("ship/waiting"));
  EXPECT_THAT(calls, SizeIs(1));
}

TEST_F(Dispatched, AFunctionThatUsesAnotherClusterMakesThisOneDropNothing) {
  fate = [](const std::string& /*id*/) { return Fate::kSaysGone; };
  start("ship/1");
  cluster.run_for(3s);
  EXPECT_THAT(failures_of("ship/1"), testing::Contains(HasSubstr("this cluster")));
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  EXPECT_TRUE(await_end("ship/1"));
}

TEST_F(Dispatched, TheRunOfACallThatWasGivenUpBringsNoCallBesideAnOpenOne) {
  fate = [&](const std::string& id) { return calls[id].size() == 1 ? Fate::kHangs : Fate::kRuns; };
  start("ship/1");
  cluster.run_for(100ms);
  append({.tag = "ship/1", .data = R"({"until":0})", .id = "workflow/suspend/of-a-twin"});
  cluster.run_for(1s);
  EXPECT_THAT(calls["ship/1"], SizeIs(1));
  EXPECT_TRUE(await_end("ship/1", 1s));
}

TEST_F(Dispatched, RetriesLeaveRoomForWorkflowsThatAreWellAndGetTheirTurn) {
  fate = [&](const std::string& id) {
    return !id.starts_with("ship/bad") ? Fate::kRuns : calls[id].size() == 1 ? Fate::kFails : Fate::kHangs;
  };
  start_many("ship/bad", 200);
  cluster.run_until(
      "all have failed", [&] { return calls.size() == 200; }, 60s);
  cluster.run_for(1s);
  start_many("ship/", 10);
  EXPECT_TRUE(await_ends(10, 100ms));
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  EXPECT_TRUE(await_ends(210));
}

TEST_F(Undispatched, AFunctionThatAsksForAPauseGetsItUnlessAnOperatorRetries) {
  dispatchers[0].boot();
  await_seats();
  fate = [](const std::string& /*id*/) { return Fate::kThrottled; };
  start("ship/1");
  cluster.run_for(1s);
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  start("ship/2");
  EXPECT_FALSE(await_ends(1, 28s));
  EXPECT_TRUE(await_ends(2, 2s));

  fate = [](const std::string& /*id*/) { return Fate::kThrottled; };
  start("ship/3");
  cluster.run_for(1s);
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  EXPECT_TRUE(*retry("ship/3"));
  EXPECT_TRUE(await_end("ship/3", 20ms));
  cluster.run_for(20ms);
  EXPECT_FALSE(*retry("ship/3"));
  EXPECT_THAT(retry("ship/4").error().message, HasSubstr("no workflow"));
}

TEST_F(Dispatched, ErrorsThatAlwaysDifferAreRecordedEverMoreSeldom) {
  fate = [](const std::string& /*id*/) { return Fate::kFails; };
  error = [&] { return text("HTTP 502: request ", calls["ship/1"].size()); };
  start("ship/1");
  cluster.run_until(
      "it has failed 10 times", [&] { return calls["ship/1"].size() == 11; }, 200s);
  EXPECT_THAT(failures_of("ship/1"), SizeIs(4));
  error = [&] { return std::string(calls["ship/1"].size(), 'x'); };
  cluster.run_until(
      "it has failed 14 times", [&] { return calls["ship/1"].size() == 15; }, 400s);
  EXPECT_THAT(failures_of("ship/1"), SizeIs(7));
}

TEST_F(Dispatched, WhileAllWorkflowsWaitTheLogDoesNotGrow) {
  start("ship/1", {.signals = 1});
  start("ship/2", {.sleep = 1h});
  ASSERT_TRUE(await_waiting(2));
  cluster.run_for(10s);
  const SeqNum tail = cluster.state().tail();
  for (int i = 0; i < 30; ++i) {
    append({.tag = "other"});
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.state().tail(), tail + 30);
}

TEST_F(Dispatched, BeatsThatATrimHasTakenAreRepeated) {
  cluster.run_for(10s);
  for (const bool forget : {false, true}) {
    trim_all(forget);
    cluster.run_for(5s);
    const auto last = await<client::Page>(
        [](WireLog& log, auto done) { log.read(client::Read::latest(dispatcher::kRosterTag), done); });
    EXPECT_THAT(dispatcher::Overview::of(*last).value().dispatchers, SizeIs(2));
  }
}

TEST_F(Dispatched, TheLastToRetireReleasesTheirTagsAndALaterOneFindsTheWorkflows) {
  open_own_tags();
  const auto retire = [&](const char* name) {
    return await<dispatcher::Retired>([&](WireLog& log, auto done) { dispatcher::retire(log, name, done); })
        ->released_tags;
  };
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  cluster.run_for(10s);
  EXPECT_EQ(retire("an engine that never had functions"), 0);
  dispatchers[0].crash();
  EXPECT_EQ(retire("dispatcher0"), 0);
  cluster.run_for(10s);
  dispatchers[1].crash();
  EXPECT_EQ(retire("dispatcher0"), 0);
  EXPECT_EQ(retire("dispatcher1"), 8);
  EXPECT_THAT(cluster.engine(0).held("$workflows/"), IsEmpty());
  signal("ship/1");
  await_acknowledgements();
  trim_all(true);
  boot_all();
  EXPECT_TRUE(await_end("ship/1"));
}

// The parameter is the number of seats. With one, the second dispatcher stands by.
class DeadWhileIdle : public Undispatched, public testing::WithParamInterface<size_t> {
 protected:
  void idle_and_crash(size_t waiting) {
    options.most_seats = GetParam();
    boot_all();
    ASSERT_TRUE(await_waiting(waiting));
    cluster.run_for(10s);
    dispatchers[0].crash();
    cluster.run_for(10s);
  }
  // One whose partition is the first dispatcher's.
  std::string its_id() {
    const auto owners = dispatcher::assign_partitions(4, {"dispatcher0", "dispatcher1"});
    for (int i = 0;; ++i) {
      if (std::string id = text("ship/", i); owners.at(cluster.home_of(id)) == 0) return id;
    }
  }
};

TEST_P(DeadWhileIdle, ANoteBringsATakeover) {
  idle_and_crash(0);
  start(its_id());
  EXPECT_TRUE(await_ends(1, 6s));
}

TEST_P(DeadWhileIdle, ATimerBringsATakeover) {
  start(its_id(), {.sleep = 30s});
  idle_and_crash(1);
  EXPECT_TRUE(await_ends(1, 16s));
}

TEST_P(DeadWhileIdle, AnErasureBringsATakeover) {
  start(its_id(), {.signals = 1});
  idle_and_crash(1);
  erase(its_id());
  cluster.run_for(10s);
  EXPECT_THAT(list(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seats, DeadWhileIdle, testing::Values(1, 8));

TEST_F(Family, TheParentOfAnErasedChildIsToldAndTheChildIsEndedAndReleased) {
  begin();
  start_child();
  ASSERT_TRUE(await_waiting(2));
  erase("ship/child");
  expect_both_to_go();
  EXPECT_THAT(history("ship/parent"),
              testing::Contains(
                  testing::Field(&client::Record::data, R"({"child":"ship/child","workflow_format":3})")));
  EXPECT_THAT(cluster.engine(0).held("ship/"), IsEmpty());
  EXPECT_THAT(calls["ship/child"], SizeIs(1));
}

TEST_F(Family, ItIsToldThoughOnlyASavedTableKnewIt) {
  options.save_within = 1s;
  begin();
  start_child();
  cluster.run_for(5s);
  crash_all();
  trim_all();
  erase("ship/child");
  boot_all();
  expect_both_to_go();
}

TEST_F(Family, ItIsToldThoughNoDispatcherSawTheStartAndNoOtherTagIsWrittenTo) {
  begin();
  crash_all();
  const Bytes also = "orders";
  const client::Batch::Entry early{"", "signal/early", {&also, 1}};
  EXPECT_TRUE(await<client::Appended>([&](WireLog& log, auto done) {
    log.append({"ship/child", {&early, 1}}, done);
  }));
  start_child();
  erase("ship/child");
  boot_all();
  expect_both_to_go();
  EXPECT_THAT(history("orders"), SizeIs(1));
}

TEST_F(Family, ItIsToldThoughAForcedCancellationEndsTheErasedChildFirst) {
  begin();
  start_child();
  ASSERT_TRUE(await_waiting(2));
  erase("ship/child");
  EXPECT_EQ(cancel("ship/child", false).error().code, client::ErrorCode::kTrimmed);
  EXPECT_TRUE(*cancel("ship/child", true));
  expect_both_to_go();
}

TEST_F(Family, ItIsToldWhenAChildWhoseHistoryWasTrimmedIsWoken) {
  begin();
  start_child();
  ASSERT_TRUE(await_waiting(2));
  release("ship/child");
  trim_all();
  append({.tag = "ship/child", .id = "workflow/retry/1"});
  expect_both_to_go();
}

// Nobody holds the notes of the child's partition, and a trim takes them unread. The parameter is whether it
// forgets.
class FamilyWithLostNotes : public Family, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NE(cluster.home_of("ship/parent"), cluster.home_of("ship/child"));
    begin();
    cluster.run_for(3s);
    crash_all();
    start_child();
    const std::string notes = note_tags().at(cluster.home_of("ship/child"));
    open_own_tags();
    append({.tag = notes, .id = "last"});
    for (const std::string& tag : {notes, dispatcher::table_tag_for(notes)}) release(tag);
  }
  void lose_the_notes_and_boot() {
    append({.tag = "other"});
    trim_all(GetParam());
    boot_all();
  }
};

TEST_P(FamilyWithLostNotes, AParentWhoseOwnTableIsWholeIsToldOfAnErasure) {
  erase("ship/child");
  lose_the_notes_and_boot();
  expect_both_to_go();
  EXPECT_THAT(cluster.engine(0).held("ship/"), IsEmpty());
}

TEST_P(FamilyWithLostNotes, ItIsToldThoughTheChildIsNoLongerHeld) {
  erase("ship/child");
  EXPECT_TRUE(*cancel("ship/child", true));
  lose_the_notes_and_boot();
  expect_both_to_go();
}

TEST_P(FamilyWithLostNotes, ItIsToldOfAChildThatWasReleasedAndTrimmed) {
  release("ship/child");
  lose_the_notes_and_boot();
  expect_both_to_go();
}

TEST_P(FamilyWithLostNotes, ItIsToldOfALiveChildOnlyOnceThatIsErased) {
  lose_the_notes_and_boot();
  ASSERT_TRUE(await_waiting(2));
  EXPECT_FALSE(await_end("ship/parent"));
  erase("ship/child");
  expect_both_to_go();
}

TEST_P(FamilyWithLostNotes, ItIsNotToldOfAChildThatItHasHeardFrom) {
  const Bytes also = "ship/child";
  const client::Batch::Entry outcome{"{}", "workflow/child/k", {&also, 1}};
  EXPECT_TRUE(await<client::Appended>([&](WireLog& log, auto done) {
    log.append({"ship/parent", {&outcome, 1}}, done);
  }));
  append({.tag = "ship/child", .id = "result", .hold = client::Hold::kEndWorkflow});
  lose_the_notes_and_boot();
  EXPECT_FALSE(await_end("ship/parent"));
}

INSTANTIATE_TEST_SUITE_P(Forgetting, FamilyWithLostNotes, testing::Bool());

TEST_F(Dispatched, AWorkflowThatWasErasedUnreadIsReleasedAndATagThatHadNoStartIsLeftAlone) {
  for (DispatcherProcess& process : dispatchers) process.crash();
  start("ship/1");
  await_acknowledgements();
  append({.tag = "ship/plain", .id = "signal/1", .hold = client::Hold::kHold});
  for (const char* id : {"ship/1", "ship/plain"}) erase(id);
  boot_all();
  cluster.run_for(10s);
  EXPECT_THAT(cluster.engine(0).held("ship/"),
              ElementsAre(testing::AllOf(testing::Field(&wire::HeldTag::tag, "ship/plain"),
                                         testing::Field(&wire::HeldTag::records, 1))));
  EXPECT_THAT(list(), IsEmpty());
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(Undispatched, AWorkflowThatHadEndedIsNotListedAgainOnceItIsErased) {
  options.save_within = 1s;
  boot_all();
  start("ship/1", {.signals = 1});
  cluster.run_for(5s);
  signal("ship/1");
  ASSERT_TRUE(await_end("ship/1"));
  cluster.run_for(20ms);
  for (DispatcherProcess& process : dispatchers) process.crash();
  erase("ship/1");
  EXPECT_THAT(list(), ElementsAre(Pair("ship/1", "lost")));
  boot_all();
  cluster.run_for(5s);
  EXPECT_THAT(list(), IsEmpty());
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
}

TEST_F(Dispatched, AnOldErasureLeavesALaterWorkflowOfThatIdAlone) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  erase("ship/1");
  cluster.run_for(5s);
  trim_all(true);
  start("ship/1", {.signals = 1, .key = "second"});
  ASSERT_TRUE(await_waiting(1));
  restart_all();
  cluster.run_for(5s);
  EXPECT_THAT(list(), ElementsAre(Pair("ship/1", "waiting")));
}

TEST_F(Undispatched, ACensusFindsAWorkflowThatHasJustBegunARoundUnlessItsOwnProcessRunsIt) {
  for (const auto& [id, checkpoint] :
       {std::pair{"ship/1", R"({"round":1,"started":true})"}, {"ship/own", R"({"round":1})"}}) {
    append({.tag = id, .id = "input", .hold = client::Hold::kHold});
    append({.tag = id, .data = checkpoint, .id = "checkpoint"});
    const client::Release earlier{.tag = id, .before = history(id).back().seq};
    EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  }
  trim_all();
  fate = [](const std::string& /*id*/) { return Fate::kHangs; };
  boot_all();
  cluster.run_for(1s);
  EXPECT_THAT(calls, ElementsAre(testing::Key("ship/1")));
}

TEST_F(Undispatched, ACensusFindsAWorkflowWhoseStartWentWithItsFirstRound) {
  start("ship/1");
  await_acknowledgements();
  append({.tag = "ship/1", .data = R"({"round":1})", .id = "checkpoint"});
  const client::Release earlier{.tag = "ship/1", .before = history("ship/1").back().seq};
  append({.tag = "ship/1", .data = "{}", .id = "workflow/suspend/1"});
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  trim_all();
  fate = [](const std::string& /*id*/) { return Fate::kHangs; };
  boot_all();
  cluster.run_for(1s);
  EXPECT_THAT(calls, SizeIs(1));
}

}  // namespace
}  // namespace metalog::sim
