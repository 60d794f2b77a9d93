#include "server/workflows/schedule.h"

#include "common/base/json_view.h"
#include "server/workflows/cron.h"
#include "server/workflows/notes.h"
#include "server/workflows/request_parts.h"

namespace metalog::dispatcher {
namespace {

using Refusal = std::optional<client::Error>;

// Each start writes it again.
constexpr size_t kMostInputBytes = 16 * kKiB;

// A started workflow's input also carries the tag. That shows the start though the workflow may be forgotten.
void read_upto(std::optional<uint64_t> upto, Log& log, const std::string& prefix,
               const Callback<StoredSchedule>& done) {
  const auto on_page = [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    const std::optional<client::Record> last = page ? page->first() : std::nullopt;
    if (!last || is_schedule(last->tag))
      return done(last ? StoredSchedule{Schedule::parse(*last), last->seq} : StoredSchedule());
    read_upto(last->seq - 1, log, prefix,
              [=, seq = last->seq, id = std::string(last->tag)](const Reply<StoredSchedule>& earlier) {
                if (!earlier) return done(earlier);
                MaybeSchedule schedule = earlier->schedule;
                if (schedule && scheduled_id(prefix, schedule->next_s) == id)
                  schedule->last_s = schedule->next_s;
                done(StoredSchedule{schedule, seq});
              });
  };
  log.read({.tag = text(kSchedulesPrefix, prefix), .upto = upto, .limit = 1, .backward = true}, on_page);
}

// Once the tag's last record is trimmed or erased, only a conflict tells its number.
void change_after(uint64_t unreadable, Log& log, const std::string& prefix, const std::string& id,
                  const ScheduleChange& change, const Callback<MaybeSchedule>& done) {
  read_schedule(log, prefix, [=, &log](const Reply<StoredSchedule>& old) {
    if (!old) return done(old.error());
    MaybeSchedule schedule = old->schedule;
    if (const Refusal refusal = change(schedule)) return done(*refusal);
    const std::string tag = text(kSchedulesPrefix, prefix);
    const auto on_reply = [=, &log](const Reply<client::Appended>& reply) {
      // If this fails, the next change releases those records.
      if (reply && schedule)
        return log.release({.tag = tag, .before = reply->seq},
                           [=](const auto& /*reply*/) { done(schedule); });
      if (reply) return done(schedule);
      if (reply.error().code == ErrorCode::kIdReused) return done(old->schedule);
      if (reply.error().code != ErrorCode::kConflict) return done(reply.error());
      change_after(reply.error().seq, log, prefix, id, change, after(reply.error(), done));
    };
    log.append_one({.tag = tag,
                    .data = schedule ? schedule->data() : "",
                    .id = text(kScheduleNotePrefix, id),
                    .if_last = old->seq != 0 ? old->seq : unreadable,
                    .hold = schedule ? client::Hold::kHold : client::Hold::kRelease},
                   on_reply);
  });
}

// This engine's clock may be behind a time that has had its start.
int64_t first_time(const Cron& cron, const Schedule& schedule, int64_t now_s) {
  return cron.next_after(std::max(now_s, schedule.last_s)).value_or(0);
}

}  // namespace

std::optional<Schedule> Schedule::parse(const client::Record& record) {
  const auto fields = json::View::of(record.data);
  if (!is_schedule(record.tag) || !record.id.starts_with(kScheduleNotePrefix) || !fields.is_object())
    return {};
  const auto seconds = [&](Bytes name) {
    return static_cast<int64_t>(std::min(fields[name].count(), Workflow::kNoTime) / 1000);
  };
  return Schedule{.cron = fields["cron"].text(),
                  .time_zone = fields["time_zone"].text(),
                  .input = std::string(fields["value"].spelling()),
                  .traits = Traits::parse(record.data),
                  .catch_up_s = static_cast<uint64_t>(seconds("catch_up")),
                  .is_paused = fields["paused"].spelling() == "true",
                  .next_s = seconds("until"),
                  .last_s = seconds("last"),
                  .edited_s = seconds("edited")};
}

std::string Schedule::data() const {
  return text(R"({"value":)", input, field("cron", cron), field("time_zone", time_zone), traits.fields(),
              R"(,"catch_up":)", catch_up_s * 1000, R"(,"paused":)", std::boolalpha, is_paused,
              R"(,"until":)", next_s == 0 ? "null" : text(next_s * 1000), R"(,"last":)", last_s * 1000,
              R"(,"edited":)", edited_s * 1000, '}');
}

std::string scheduled_id(Bytes prefix, int64_t time_s) { return text(prefix, utc_text(time_s)); }

void read_schedule(Log& log, Bytes prefix, const Callback<StoredSchedule>& done) {
  read_upto({}, log, std::string(prefix), done);
}

void change_schedule(Log& log, const std::string& prefix, const std::string& id, const ScheduleChange& change,
                     const Callback<MaybeSchedule>& done) {
  change_after(0, log, prefix, id, change, done);
}

Reply<ScheduleChange> edit_of(const Schedule& settings, int64_t now_s) {
  const Result<Cron> parsed = Cron::parse(settings.cron, settings.time_zone);
  if (!parsed) return invalid(parsed.failure().message);
  if (!parsed->next_after(now_s)) return invalid("the cron expression names no day that exists");
  if (settings.input.size() > kMostInputBytes) {
    return client::Error{.code = ErrorCode::kTooLarge,
                         .message = text("a schedule's input has at most ", kMostInputBytes, " bytes")};
  }
  const Reply<Bytes> input = checked_value(settings.input);
  if (!input) return input.error();
  return ScheduleChange([=, cron = *parsed, input = std::string(*input)](MaybeSchedule& schedule) {
    const Schedule old = schedule.value_or(Schedule());
    schedule = settings;
    schedule->input = input;
    schedule->is_paused = old.is_paused;
    schedule->last_s = old.last_s;
    const bool has_same_times = old.cron == settings.cron && old.time_zone == settings.time_zone;
    const bool is_due = old.next_s != 0 && old.next_s <= now_s;
    schedule->edited_s = has_same_times ? old.edited_s : now_s;
    schedule->next_s = has_same_times || is_due || old.is_paused ? old.next_s : first_time(cron, old, now_s);
    return Refusal();
  });
}

ScheduleChange pause_of(bool is_paused, int64_t now_s) {
  return [=](MaybeSchedule& schedule) -> Refusal {
    if (!schedule) return invalid("no schedule has this prefix");
    if (std::exchange(schedule->is_paused, is_paused) == is_paused) return {};
    schedule->next_s = 0;
    if (is_paused) return {};
    const Result<Cron> cron = Cron::parse(schedule->cron, schedule->time_zone);
    if (!cron) return invalid(cron.failure().message);
    schedule->next_s = first_time(*cron, *schedule, now_s);
    return {};
  };
}

}  // namespace metalog::dispatcher
