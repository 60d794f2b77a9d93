// An engine without functions finds out whether there is a schedule.
#include "server/workflows/schedules/schedule_watch.h"

#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

class ScheduleWatch : public Undispatched {
 protected:
  bool finds_one() {
    return await<dispatcher::KnownSchedules>(
               [](WireLog& log, auto done) { dispatcher::look_for_schedules(log, std::nullopt, done); })
        ->exist;
  }

  void set_one() {
    open_own_tags();
    const auto now_s = static_cast<int64_t>(cluster.engine(0).host().env().wall_clock_ms() / 1000);
    const auto edit = *dispatcher::edit_of({.cron = "0 0 1 1 *", .time_zone = "UTC"}, now_s);
    ASSERT_TRUE(await<dispatcher::MaybeSchedule>([&](WireLog& log, auto done) {
      change_schedule(log, "ship/", "set", edit, dispatcher::announcing(log, "set", done));
    }));
  }

  void trim_all(bool forget) {
    ASSERT_TRUE(await<std::string>([&](WireLog& log, auto done) {
      log.trim({cluster.state().tail().value + 1, forget}, done);
    }));
    cluster.run_for(5s);
  }
};

TEST_F(ScheduleWatch, WalksThroughNoHeldTagsWhereNobodyHasDispatched) {
  size_t pages = 0;
  const size_t filter =
      cluster.network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
        pages += message.type == wire::ListHeld::kType ? 1 : 0;
        return Treatment::kDeliver;
      });
  EXPECT_FALSE(finds_one());
  EXPECT_EQ(pages, 1);
  cluster.network().remove_filter(filter);
}

TEST_F(ScheduleWatch, FindsOneWhoseAnnouncementWasTrimmedUnseen) {
  set_one();
  trim_all(false);
  EXPECT_TRUE(finds_one());
}

TEST_F(ScheduleWatch, FindsOneAfterAForgettingThatCameBeforeAnyLook) {
  set_one();
  trim_all(true);
  EXPECT_TRUE(finds_one());
}

TEST_F(ScheduleWatch, FindsOneWhoseAnnouncementAndBeatsAreForgotten) {
  boot_all();
  set_one();
  cluster.run_for(5s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  trim_all(true);
  EXPECT_TRUE(finds_one());
}

}  // namespace
}  // namespace metalog::sim
