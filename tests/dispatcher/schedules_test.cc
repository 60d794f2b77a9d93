// A schedule starts one workflow for each of its times.
#include "dispatcher/meddler.h"
#include "dispatcher/stories.h"
#include "server/ordering/incarnations.h"
#include "server/workflows/roster/retirement.h"
#include "server/workflows/tables/scheduler.h"

namespace metalog::sim {
namespace {

using dispatcher::MaybeSchedule;

// It tells of a restore, and is otherwise the log that it is given.
class RestoredLog final : public dispatcher::Log {
 public:
  explicit RestoredLog(Log& log) : log_(log) {}

  void erasures(uint64_t after, client::Callback<std::string> done) override {
    log_.erasures(after, [done](const auto& /*reply*/) {
      done(encoded(wire::ErasedTags{.last_restore = id_for_restore(kPausingRestoreBits)}));
    });
  }
  void append(const client::Batch& batch, client::Callback<client::Appended> done) override {
    log_.append(batch, done);
  }
  void read(const client::Read& read, client::Callback<client::Page> done) override { log_.read(read, done); }
  void release(const client::Release& release, client::Callback<std::string> done) override {
    log_.release(release, done);
  }
  void held(const client::ListHeld& list, client::Callback<client::HeldPage> done) override {
    log_.held(list, done);
  }
  void partitions(client::Callback<std::string> done) override { log_.partitions(done); }
  void admin(Bytes command, client::Callback<std::string> done) override { log_.admin(command, done); }

 private:
  Log& log_;
};

class Schedules : public Dispatched {
 protected:
  int64_t now_s() { return static_cast<int64_t>(cluster.engine(0).host().env().wall_clock_ms() / 1000); }
  MaybeSchedule change(const dispatcher::ScheduleChange& how) {
    return *await<MaybeSchedule>(
        [&](WireLog& log, auto done) { change_schedule(log, "ship/", text(++changes_), how, done); });
  }
  // Gives its first time.
  int64_t set(const char* cron, uint64_t catch_up_s = 0) {
    return change(*dispatcher::edit_of({.cron = cron, .time_zone = "UTC", .catch_up_s = catch_up_s}, now_s()))
        .value()
        .next_s;
  }
  void pause(bool is_paused) { change(dispatcher::pause_of(is_paused, now_s())); }
  void run_to(int64_t time_s) {
    while (now_s() < time_s) cluster.run_for(100ms);
  }
  void crash_all() {
    for (DispatcherProcess& process : dispatchers) process.crash();
  }
  void expect_starts(int64_t first_s, const std::vector<int64_t>& offsets_s) {
    std::map<std::string, size_t> expected;
    for (const int64_t offset_s : offsets_s)
      expected[dispatcher::scheduled_id("ship/", first_s + offset_s)] = 1;
    std::map<std::string, size_t> called;
    for (const auto& [id, times] : calls) called[id] = times.size();
    EXPECT_EQ(called, expected);
  }

 private:
  void SetUp() override {
    open_own_tags();
    Dispatched::SetUp();
  }

  size_t changes_ = 0;
};

TEST_F(Schedules, OutlastTrimsAndIdleDeathsAndMakeUpForAnOutage) {
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 12);
  trim_all(true);
  dispatchers[0].crash();
  run_to(first_s + 32);
  dispatchers[0].boot();
  dispatchers[1].crash();
  run_to(first_s + 52);
  expect_starts(first_s, {0, 20, 40});
  crash_all();
  run_to(first_s + 101);
  boot_all();
  run_to(first_s + 115);
  expect_starts(first_s, {0, 20, 40, 60, 80, 100});
  EXPECT_THAT(find({}), testing::IsEmpty());
  EXPECT_EQ(total("dispatcher_waiting_workflows"), 0);
}

TEST_F(Schedules, MarkOnlyTheTimesThatARestoreMayHaveLost) {
  const int64_t first_s = set("*/20 * * * * *");
  crash_all();
  RestoredLog restored(log());
  NoCaller caller;
  const auto wall_clock_ms = [this] { return cluster.engine(0).host().env().wall_clock_ms(); };
  dispatcher::Context context({restored, caller, [this] { return cluster.world().now(); }, wall_clock_ms},
                              {});
  context.set_log_time(wall_clock_ms());
  const auto marks_next = [&](dispatcher::Scheduler& scheduler, int64_t offset_s) {
    scheduler.wake("$workflows/schedules/ship/");
    CHECK(cluster.world().run_until([&] { return !scheduler.is_busy(); }, 10s));
    const std::string id = dispatcher::scheduled_id("ship/", first_s + offset_s);
    const auto input = await<client::Page>(
        [&](WireLog& log, auto done) { log.read(client::Read::by_id(id, "input"), done); });
    return input->first().value().data.find(R"("restored":true)") != Bytes::npos;
  };
  run_to(first_s + 20);
  dispatcher::Scheduler after_the_restore(context);
  cluster.run_for(1s);
  EXPECT_TRUE(marks_next(after_the_restore, 0));
  EXPECT_TRUE(marks_next(after_the_restore, 20));
  run_to(first_s + 41);
  EXPECT_FALSE(marks_next(after_the_restore, 40));
  run_to(first_s + 65);
  dispatcher::Scheduler after_an_outage(context);
  EXPECT_FALSE(marks_next(after_an_outage, 60));
}

TEST_F(Schedules, OneThatCannotStartIsOverdueUntilItHasCaughtUp) {
  const auto move_to = [&](const char* zone) {
    change([=](MaybeSchedule& schedule) {
      schedule->time_zone = zone;
      return std::nullopt;
    });
  };
  const auto overdue = [&] {
    const client::Read beats{.tag = dispatcher::kRosterTag, .limit = 64, .backward = true};
    return dispatcher::Overview::of(
               *await<client::Page>([&](WireLog& log, auto done) { log.read(beats, done); }))
        .value()
        .overdue;
  };
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 18);
  EXPECT_EQ(overdue().late_ms, 0);
  move_to("Asia/Gone");
  run_to(first_s + 50);
  EXPECT_EQ(overdue().prefix, "ship/");
  EXPECT_THAT(overdue().cause, testing::HasSubstr("time zone"));
  EXPECT_NEAR(total("dispatcher_schedule_delay_seconds"), 30, 2);
  move_to("UTC");
  run_to(first_s + 95);
  EXPECT_EQ(overdue().late_ms, 0);
  EXPECT_EQ(total("dispatcher_schedule_delay_seconds"), 0);
  expect_starts(first_s, {0, 20, 40, 60, 80});
}

TEST_F(Schedules, AStartIsNotRepeatedThoughItsDispatcherDiedAndItWasForgotten) {
  const int64_t first_s = set("*/20 * * * * *");
  crash_all();
  run_to(first_s);
  const std::string id = dispatcher::scheduled_id("ship/", first_s);
  EXPECT_TRUE(*await<bool>([&](WireLog& log, auto done) {
    dispatcher::start_workflow(log, {id}, "", {.witness = "$workflows/schedules/ship/"}, done);
  }));
  EXPECT_TRUE(*cancel(id.c_str(), true));
  set("*/20 * * * * *");
  trim_all(true);
  run_to(first_s + 15);
  boot_all();
  run_to(first_s + 25);
  expect_starts(first_s, {20});
}

TEST_F(Schedules, OutlastTheErasureOfAWorkflowAndEndWithTheirOwn) {
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 2);
  erase(dispatcher::scheduled_id("ship/", first_s));
  run_to(first_s + 25);
  erase("$workflows/schedules/ship/");
  run_to(first_s + 45);
  EXPECT_FALSE(list().contains("$workflows/schedules/ship/"));
  set("*/20 * * * * *");
  run_to(first_s + 85);
  expect_starts(first_s, {0, 20, 60, 80});
}

TEST_F(Schedules, SkipWhatTheyHaveMissedForTooLong) {
  const int64_t first_s = set("*/20 * * * * *", 30);
  run_to(first_s + 2);
  crash_all();
  run_to(first_s + 101);
  boot_all();
  run_to(first_s + 115);
  expect_starts(first_s, {0, 80, 100});
}

TEST_F(Schedules, APauseSkipsItsTimesAndOutlastsAnEdit) {
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 2);
  pause(true);
  EXPECT_EQ(set("*/10 * * * * *"), 0);
  run_to(first_s + 42);
  pause(false);
  run_to(first_s + 62);
  change([](MaybeSchedule& schedule) {
    schedule.reset();
    return std::nullopt;
  });
  run_to(first_s + 90);
  expect_starts(first_s, {0, 50, 60});
  EXPECT_THAT(list(), testing::IsEmpty());
}

TEST_F(Schedules, AnEditLosesNoTimeThatHasComeAndAddsNoneFromThePast) {
  crash_all();
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 12);
  set("*/5 * * * * *");
  boot_all();
  run_to(first_s + 23);
  expect_starts(first_s, {0, 15, 20});
}

TEST(Schedule, MissedTimesStayOwedThroughEveryShortRowOfChanges) {
  // A number's digits are the changes: a resumption, a pause and two edits.
  for (int row = 0; row < 4 * 4 * 4; ++row) {
    SCOPED_TRACE(row);
    MaybeSchedule schedule;
    const auto apply = [&](const dispatcher::ScheduleChange& how) {
      EXPECT_FALSE(how(schedule));
      const std::string data = schedule.value().data();
      schedule = dispatcher::Schedule::parse(
          {.tag = "$workflows/schedules/ship/", .id = "workflow/schedule/1", .data = data});
    };
    int period_s = 2;
    bool is_paused = false;
    const auto edit = [&](int64_t at_s) {
      apply(*dispatcher::edit_of({text("*/", period_s, " * * * * *"), "UTC", text(period_s)}, at_s));
    };
    edit(600);
    std::vector<std::pair<int64_t, std::string>> expected;
    for (int64_t time_s = 601, left = row; time_s <= 650; ++time_s) {
      if (!is_paused && time_s % period_s == 0) expected.emplace_back(time_s, text(period_s));
      if (time_s % 10 != 0) continue;
      const int64_t kind = std::exchange(left, left / 4) % 4;
      kind < 2 ? void(is_paused = kind == 1) : void(period_s = static_cast<int>(kind));
      kind < 2 ? apply(dispatcher::pause_of(is_paused, time_s)) : edit(time_s);
    }
    std::vector<std::pair<int64_t, std::string>> starts;
    for (dispatcher::Schedule rest = schedule.value(); rest.due_s() <= 650; rest.pass(rest.due_s()))
      starts.emplace_back(rest.due_s(), rest.first().input);
    EXPECT_EQ(starts, expected);
  }
}

TEST_F(Schedules, WhatAPauseFindsOwedStartsAfterIt) {
  crash_all();
  const int64_t first_s = set("*/5 * * * * *");
  run_to(first_s + 12);
  pause(true);
  boot_all();
  run_to(first_s + 22);
  expect_starts(first_s, {});
  pause(false);
  run_to(first_s + 27);
  expect_starts(first_s, {0, 5, 10, 25});
}

TEST_F(Schedules, ATimeThatNewRulesHavePutOffStartsOnce) {
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 2);
  change([](MaybeSchedule& schedule) {
    schedule.value().next_s -= 5;
    return std::nullopt;
  });
  run_to(first_s + 25);
  expect_starts(first_s, {0, 20});
}

TEST(Schedule, IsNotHeldUpByAFloodUnderAnotherPrefix) {
  std::set<std::string> due{"t/", "t/shop/poll/"};
  for (int i = 0; i < 5000; ++i) due.insert(text("t/acme/", i));
  Random random(1);
  for (int turn = 0; !due.empty(); ++turn) {
    const std::string next = dispatcher::draw_fairly(due, random);
    EXPECT_TRUE(next.starts_with("t/acme/") || turn < 20) << next;
    due.erase(next);
  }
}

TEST_F(Schedules, AreFoundAfterATimeWithoutFunctions) {
  const int64_t first_s = set("*/20 * * * * *");
  run_to(first_s + 2);
  crash_all();
  for (DispatcherProcess& process : dispatchers)
    EXPECT_TRUE(await<dispatcher::Retired>(
        [&](WireLog& log, auto done) { dispatcher::retire(log, process.host().name(), done); }));
  trim_all(true);
  dispatcher::Catalog catalog(log());
  const auto page = await<dispatcher::Candidates>(
      [&](WireLog& /*log*/, auto done) { catalog.search(0, {.wants_schedules = true}, done); });
  EXPECT_EQ(page->found.size(), 1);
  boot_all();
  run_to(first_s + 45);
  expect_starts(first_s, {0, 20, 40});
}

TEST_F(Schedules, ItsOwnStartsMakeNoCallersAttemptALateOne) {
  const auto stored = [&] {
    return *await<dispatcher::StoredSchedule>(
        [](WireLog& log, auto done) { read_schedule(log, "ship/", done); });
  };
  const int64_t first_s = set("* * * * *");
  const uint64_t edit = stored().seq;
  run_to(first_s + 65);
  EXPECT_GT(stored().seq, edit);
  EXPECT_EQ(stored().changed, edit);
  pause(true);
  EXPECT_EQ(stored().changed, stored().seq);
}

}  // namespace
}  // namespace metalog::sim
