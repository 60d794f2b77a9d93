#include "server/workflows/base/log_time.h"

#include "common/base/buffer.h"

namespace metalog::dispatcher {
namespace {

constexpr Bytes kClockTag = "$workflows/clock";
// This bounds what a token that may only read can have an engine append.
constexpr client::Milliseconds kWaitForARecord{100};
// A session tries a full shard again until its timeout, which a listing can't wait for.
constexpr client::Milliseconds kWaitForRoom{1000};

// If a trim has taken every record, there is no time to be had.
void read_time_of_last(Log& log, Bytes tag, const Callback<uint64_t>& done) {
  log.read({.tag = tag, .limit = 1, .backward = true}, [done](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    if (const std::optional<client::Record> last = page ? page->first() : std::nullopt)
      return done(last->time_ms);
    done(client::Error{.retry = true, .message = "no record is left that shows the log's time"});
  });
}

}  // namespace

void read_log_time(Log& log, const Callback<uint64_t>& done) {
  log.append_one({.tag = kClockTag}, [=, &log](const Reply<client::Appended>& appended) {
    if (appended) return read_time_of_last(log, kClockTag, done);
    client::Error error = appended.error();
    error.outcome = client::Outcome::kNotApplied;  // That is about the caller's own work.
    done(error);
  });
}

void read_time_after(Log& log, std::optional<uint64_t> date, const Callback<uint64_t>& done) {
  if (!date) {
    return log.read(client::Read::tail(), [=, &log](const Reply<client::Page>& tail) {
      tail ? read_time_after(log, tail->upto, done) : done(tail.error());
    });
  }
  const auto on_page = [=, &log](const Reply<client::Page>& page) {
    if (!page) {
      const bool was_trimmed = page.error().code == ErrorCode::kTrimmed && page.error().seq > *date + 1;
      return was_trimmed ? read_time_after(log, page.error().seq - 1, done) : done(page.error());
    }
    if (const std::optional<client::Record> next = page->first()) return done(next->time_ms);
    log.append_one({.tag = kClockTag, .timeout = kWaitForRoom},
                   [=, &log](const Reply<client::Appended>& appended) {
                     if (appended) return read_time_of_last(log, kClockTag, done);
                     // Reads must go on while the disks are full, and the log's time then stands at its last
                     // record.
                     appended.error().code == ErrorCode::kDiskFull ? read_time_of_last(log, "", done)
                                                                   : read_log_time(log, done);
                   });
  };
  log.read({.after = *date, .limit = 1, .wait = kWaitForARecord}, on_page);
}

}  // namespace metalog::dispatcher
