#include "server/workflows/schedules/cron.h"

#include <gmock/gmock.h>

#include <iomanip>

namespace metalog::dispatcher {
namespace {

using testing::ElementsAre;

// In UTC, to the minute.
std::vector<std::string> times(Bytes expression, Bytes zone, const char* after, size_t count = 3) {
  tm parts{};
  std::istringstream(after) >> std::get_time(&parts, "%Y-%m-%dT%H:%M");
  const Cron cron = *Cron::parse(expression, zone);
  std::vector<std::string> found;
  for (auto time_s = cron.next_after(timegm(&parts)); time_s && found.size() < count;
       time_s = cron.next_after(*time_s))
    found.push_back(utc_text(*time_s).substr(0, 16));
  return found;
}

TEST(Cron, ReadsListsRangesStepsAndNames) {
  EXPECT_THAT(times("10-50/20,7 9 * * *", "UTC", "2027-01-08T09:07"),
              ElementsAre("2027-01-08T09:10", "2027-01-08T09:30", "2027-01-08T09:50"));
  EXPECT_THAT(times(" 0  2 * JAN sat-sun", "Asia/Kolkata", "2027-01-29T00:00"),
              ElementsAre("2027-01-29T20:30", "2027-01-30T20:30", "2027-12-31T20:30"));
  for (const char* sundays : {"@weekly", "0 0 * * sun-sun"})
    EXPECT_THAT(times(sundays, "UTC", "2027-01-08T00:00", 1), ElementsAre("2027-01-10T00:00"));
  EXPECT_THAT(times("*/30 * * * * *", "UTC", "2027-01-08T00:00"),
              ElementsAre("2027-01-08T00:00", "2027-01-08T00:01", "2027-01-08T00:01"));
  EXPECT_THAT(times("0 0 29 2 *", "UTC", "2097-01-01T00:00", 1), ElementsAre("2104-02-29T00:00"));
  EXPECT_THAT(times("0 0 30 2 *", "Europe/London", "2027-01-01T00:00"), ElementsAre());
}

TEST(Cron, EitherTheDayOrTheWeekdayWillDo) {
  EXPECT_THAT(times("0 0 13 * fri", "UTC", "2027-01-07T00:00"),
              ElementsAre("2027-01-08T00:00", "2027-01-13T00:00", "2027-01-15T00:00"));
  EXPECT_THAT(times("0 0 */10 * fri", "UTC", "2027-01-07T00:00"),
              ElementsAre("2027-01-08T00:00", "2027-01-11T00:00", "2027-01-15T00:00"));
  EXPECT_THAT(times("0 0 */1 * fri", "UTC", "2027-01-08T00:00", 1), ElementsAre("2027-01-15T00:00"));
}

TEST(Cron, ATimeThatIsSkippedComesAtTheChange) {
  EXPECT_THAT(times("15,30 2 * * *", "America/New_York", "2027-03-13T07:20"),
              ElementsAre("2027-03-13T07:30", "2027-03-14T07:00", "2027-03-15T06:15"));
  EXPECT_THAT(times("30 1 * * *", "Europe/London", "2051-03-25T12:00", 2),
              ElementsAre("2051-03-26T01:00", "2051-03-27T00:30"));
}

TEST(Cron, ATimeThatIsRepeatedComesOnce) {
  EXPECT_THAT(times("0,30 1 * * *", "America/New_York", "2027-11-07T00:00"),
              ElementsAre("2027-11-07T05:00", "2027-11-07T05:30", "2027-11-08T06:00"));
}

TEST(Cron, OneForEveryHourKeepsToRealTime) {
  EXPECT_THAT(times("30 * * * *", "America/New_York", "2027-11-07T05:00"),
              ElementsAre("2027-11-07T05:30", "2027-11-07T06:30", "2027-11-07T07:30"));
  EXPECT_THAT(times("30 * * * *", "America/New_York", "2027-03-14T06:00"),
              ElementsAre("2027-03-14T06:30", "2027-03-14T07:30", "2027-03-14T08:30"));
}

TEST(Cron, ADailyOneComesOnEachDayOfTheYearInOddZones) {
  for (const Bytes zone :
       {"Australia/Lord_Howe", "America/Santiago", "Africa/Casablanca", "Antarctica/Troll"}) {
    for (const Bytes expression : {"0 0 * * *", "45 1 * * *", "15 2 * * *", "59 23 * * *"}) {
      const std::vector<std::string> all = times(expression, zone, "2027-07-01T00:00", 367);
      EXPECT_EQ(all.back(), "2028" + all.front().substr(4)) << zone << expression;
    }
  }
}

TEST(Cron, RefusesWhatItCantRead) {
  for (const Bytes expression :
       {"", "* * * *", "* * * * * * *", "60 * * * *", "*/0 * * * *", "5-1 * * * *", "1, * * * *", "* * 0 * *",
        "* * * sun *", "1-sun * * * *", "-1 * * * *", "*-5 * * * *", "* * L * *", "@often"})
    EXPECT_FALSE(Cron::parse(expression, "UTC")) << expression;
  for (const Bytes zone :
       {"", "Mars/Olympus", "/etc/passwd", "Europe/../UTC", "Europe", "localtime", "Europe//London"})
    EXPECT_FALSE(Cron::parse("@daily", zone)) << zone;
}

}  // namespace
}  // namespace metalog::dispatcher
