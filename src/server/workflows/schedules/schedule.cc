#include "server/workflows/schedules/schedule.h"

#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/schedules/cron.h"

namespace metalog::dispatcher {
namespace {

using Refusal = std::optional<client::Error>;

// Each start writes all of these again.
constexpr size_t kMostInputBytes = 16 * kKiB;
constexpr size_t kMostOwed = 32;
// The IDs of the scheduler's records end with this, and the number of the last record that a caller made.
constexpr Bytes kAfter = "/$after/";

uint64_t callers_change_in(const client::Record& record) {
  const size_t at = record.id.rfind(kAfter);
  return at == Bytes::npos
             ? record.seq
             : std::min(record.seq, json::View::of(record.id.substr(at + kAfter.size())).count());
}

// A started workflow's input also carries the tag. That shows the start though the workflow may be forgotten.
void read_upto(std::optional<uint64_t> upto, Log& log, const std::string& prefix,
               const Callback<StoredSchedule>& done) {
  const auto on_page = [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    const std::optional<client::Record> last = page ? page->first() : std::nullopt;
    if (!last || is_schedule(last->tag))
      return done(last ? StoredSchedule{Schedule::parse(*last), last->seq, callers_change_in(*last)}
                       : StoredSchedule());
    read_upto(last->seq - 1, log, prefix,
              [=, seq = last->seq, id = std::string(last->tag)](const Reply<StoredSchedule>& earlier) {
                if (!earlier) return done(earlier);
                MaybeSchedule schedule = earlier->schedule;
                if (schedule && scheduled_id(prefix, schedule->first().next_s) == id)
                  schedule->last_s = schedule->first().next_s;
                done(StoredSchedule{schedule, seq, earlier->changed});
              });
  };
  log.read({.tag = text(kSchedulesPrefix, prefix), .upto = upto, .limit = 1, .backward = true}, on_page);
}

// What earlier tries of a change have shown.
struct Known {
  uint64_t last = 0;  // Once the tag's last record is trimmed or erased, only a conflict tells its number.
  bool is_advance = false;
};

void change_with(Known known, Log& log, const std::string& prefix, const std::string& id,
                 const ScheduleChange& change, const Callback<MaybeSchedule>& done) {
  read_schedule(log, prefix, [=, &log](const Reply<StoredSchedule>& old) {
    if (!old) return done(old.error());
    if (const Refusal late =
            log.refuse_if_late(old->changed != 0 ? old->changed : std::max(old->seq, known.last)))
      return done(*late);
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
      change_with({reply.error().seq, known.is_advance}, log, prefix, id, change, after(reply.error(), done));
    };
    log.append_one({.tag = tag,
                    .data = schedule ? schedule->data() : "",
                    .id = text(kScheduleNotePrefix, id, known.is_advance ? text(kAfter, old->changed) : ""),
                    .if_last = old->seq != 0 ? old->seq : known.last,
                    .hold = schedule ? client::Hold::kHold : client::Hold::kRelease},
                   on_reply);
  });
}

// Call it before the schedule's expression stops naming its times.
Refusal keep_owed_times(Schedule& schedule, int64_t now_s) {
  schedule.pass(std::max(schedule.last_s, schedule.expired_s(now_s)));
  if (schedule.next_s == 0 || schedule.next_s > now_s) return {};
  if (schedule.owed.size() >= kMostOwed) {
    return client::Error{
        .code = ErrorCode::kOverloaded,
        .retry = true,
        .message = text("the schedule has yet to start times from before its last ", kMostOwed,
                        " changes: wait for those, or skip them with a shorter catch_up")};
  }
  Schedule past = schedule;
  past.owed.clear();
  past.ended_s = now_s;
  schedule.owed.push_back(std::move(past));
  return {};
}

// A later time may have had its start since `now_s` was read, or be owed.
int64_t first_time(const Cron& cron, const Schedule& schedule, int64_t now_s) {
  const int64_t owed_s = schedule.owed.empty() ? 0 : schedule.owed.back().ended_s;
  return cron.next_after(std::max({now_s, schedule.last_s, owed_s})).value_or(0);
}

int64_t seconds_in(const json::View& ms) {
  return static_cast<int64_t>(std::min(ms.count(), Workflow::kNoTime) / 1000);
}

Schedule parse_fields(const json::View& fields) {
  return {.cron = fields["cron"].text(),
          .time_zone = fields["time_zone"].text(),
          .input = std::string(fields["value"].spelling()),
          .traits = Traits::parse(fields.spelling()),
          .catch_up_s = static_cast<uint64_t>(seconds_in(fields["catch_up"])),
          .is_paused = fields["paused"].spelling() == "true",
          .next_s = seconds_in(fields[fields["owed"].exists() ? "next" : "until"]),
          .last_s = seconds_in(fields["last"]),
          .edited_s = seconds_in(fields["edited"]),
          .ended_s = seconds_in(fields["ended"]),
          .restore = fields["restore"].count()};
}

}  // namespace

std::optional<Schedule> Schedule::parse(const client::Record& record) {
  const auto fields = json::View::of(record.data);
  if (!is_schedule(record.tag) || !record.id.starts_with(kScheduleNotePrefix) || !fields.is_object())
    return {};
  Schedule schedule = parse_fields(fields);
  fields["owed"].for_each_element([&](const json::View& it) { schedule.owed.push_back(parse_fields(it)); });
  return schedule;
}

std::string Schedule::data() const {
  std::string out =
      text(R"({"value":)", input, field("cron", cron), field("time_zone", time_zone), traits.fields(),
           R"(,"catch_up":)", catch_up_s * 1000, R"(,"paused":)", std::boolalpha, is_paused, R"(,"until":)",
           due_s() == 0 ? "null" : text(due_s() * 1000), R"(,"last":)", last_s * 1000, R"(,"edited":)",
           edited_s * 1000);
  if (ended_s != 0) out += text(R"(,"ended":)", ended_s * 1000);
  if (restore != 0) out += text(R"(,"restore":)", restore);
  if (owed.empty()) return out + '}';
  out += text(R"(,"next":)", next_s * 1000, R"(,"owed":)");
  for (const Schedule& past : owed) out += (&past == owed.data() ? "[" : ",") + past.data();
  return out + "]}";
}

void Schedule::pass(int64_t time_s) {
  for (Schedule& past : owed) past.pass(time_s);
  std::erase_if(owed, [](const Schedule& it) { return it.next_s == 0 || it.next_s > it.ended_s; });
  if (next_s == 0 || next_s > time_s) return;
  if (const Result<Cron> times = Cron::parse(cron, time_zone))
    next_s = times->next_after(std::max(time_s, edited_s)).value_or(0);
}

int64_t Schedule::expired_s(int64_t now_s) const {
  return catch_up_s == 0 ? 0 : now_s - static_cast<int64_t>(catch_up_s) - 1;
}

std::string scheduled_id(Bytes prefix, int64_t time_s) { return text(prefix, utc_text(time_s)); }

void read_schedule(Log& log, Bytes prefix, const Callback<StoredSchedule>& done) {
  read_upto({}, log, std::string(prefix), done);
}

void change_schedule(Log& log, const std::string& prefix, const std::string& id, const ScheduleChange& change,
                     const Callback<MaybeSchedule>& done) {
  change_with({}, log, prefix, id, change, done);
}

void advance_schedule(Log& log, const std::string& prefix, const std::string& id,
                      const ScheduleChange& change, const Callback<MaybeSchedule>& done) {
  change_with({.is_advance = true}, log, prefix, id, change, done);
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
    if (!schedule) schedule.emplace();
    schedule->catch_up_s = settings.catch_up_s;
    if (schedule->cron == settings.cron && schedule->time_zone == settings.time_zone &&
        schedule->input == input && schedule->traits.fields() == settings.traits.fields() &&
        schedule->next_s <= now_s)
      return Refusal();
    if (Refusal refusal = keep_owed_times(*schedule, now_s)) return refusal;
    std::tie(schedule->cron, schedule->time_zone, schedule->input, schedule->traits) =
        std::tie(settings.cron, settings.time_zone, input, settings.traits);
    schedule->edited_s = now_s;
    schedule->next_s = schedule->is_paused ? 0 : first_time(cron, *schedule, now_s);
    return Refusal();
  });
}

ScheduleChange pause_of(bool is_paused, int64_t now_s) {
  return [=](MaybeSchedule& schedule) -> Refusal {
    if (!schedule) return invalid("no schedule has this prefix");
    if (schedule->is_paused == is_paused) return {};
    if (Refusal refusal = keep_owed_times(*schedule, now_s)) return refusal;
    schedule->is_paused = is_paused;
    schedule->next_s = 0;
    if (is_paused) return {};
    const Result<Cron> cron = Cron::parse(schedule->cron, schedule->time_zone);
    if (!cron) return invalid(cron.failure().message);
    schedule->next_s = first_time(*cron, *schedule, now_s);
    return {};
  };
}

}  // namespace metalog::dispatcher
