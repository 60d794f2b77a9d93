// The routes for schedules. Only the dispatchers may use their tags, so these check the caller's rights to
// the workflows that a schedule starts.
#include <boost/algorithm/string/join.hpp>

#include "client/json/answers.h"
#include "server/http/dating.h"
#include "server/http/workflow_finder.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/base/log_time.h"
#include "server/workflows/schedules/schedule_watch.h"

namespace metalog::http {
namespace {

using client::Reply;
using dispatcher::MaybeSchedule;
using dispatcher::Schedule;

constexpr size_t kMostPrefixBytes = 200;
constexpr size_t kMostRows = 50;
constexpr uint32_t kLongestCatchUpSeconds = 1'000'000'000;

// The scheduler goes by the log's time, so a change must too.
using ChangeAt = std::function<Reply<dispatcher::ScheduleChange>(int64_t now_s)>;

std::string json_of(Bytes prefix, const Schedule& schedule) {
  const auto or_null = [](auto number) { return number > 0 ? text(number) : "null"; };
  const std::string& fair_key = schedule.traits.fair_key;
  return text(R"({"prefix":)", json::quoted(prefix), R"(,"cron":)", json::quoted(schedule.cron),
              R"(,"time_zone":)", json::quoted(schedule.time_zone), R"(,"input":)", schedule.input,
              R"(,"labels":)", dispatcher::json_of(schedule.traits.labels), R"(,"fair_key":)",
              fair_key.empty() ? "null" : json::quoted(fair_key), R"(,"catch_up":)",
              or_null(schedule.catch_up_s), R"(,"paused":)", std::boolalpha, schedule.is_paused,
              R"(,"next":)", or_null(schedule.due_s() * 1000), R"(,"last":)", or_null(schedule.last_s * 1000),
              '}');
}

std::shared_ptr<dispatcher::Log> begin_log(const ServerOptions& options, Exchange& exchange) {
  client::Session* session = exchange.begin_as_dispatcher(options);
  if (session == nullptr) return nullptr;
  return dated_log(*session, exchange);
}

void change(const ServerOptions& options, Exchange& exchange, const ChangeAt& change_at) {
  const std::string prefix = exchange.query.take_needed("prefix");
  if (prefix.size() > kMostPrefixBytes || prefix.starts_with('$') || broken_tag_limit(prefix + '.'))
    exchange.query.fail(text("a schedule's prefix is a tag of at most ", kMostPrefixBytes,
                             " bytes, which doesn't begin with $"));
  const std::string key = exchange.take_id();
  const auto log = begin_log(options, exchange);
  if (!log) return;
  const Rights rights = exchange.rights(options);
  if (!rights.may_append(prefix) || !rights.may_read(prefix))
    return exchange.respond(
        failure(client::ErrorCode::kForbidden, "the token may not read and append under this prefix"));
  // Only a named tenant can have a quota, and none counts what the dispatchers write.
  if (!rights.admin && tenant_name_of(exchange.token))
    return exchange.respond(
        failure(client::ErrorCode::kForbidden,
                "a token that names a tenant needs the admin right to change a schedule"));
  const client::Callback<MaybeSchedule> done = exchange.answer([log, prefix](const MaybeSchedule& schedule) {
    return Response{200, schedule ? json_of(prefix, *schedule) : "{}"};
  });
  read_log_time(*log, [=](const Reply<uint64_t>& now_ms) {
    if (!now_ms) return done(now_ms.error());
    const Reply<dispatcher::ScheduleChange> how = change_at(static_cast<int64_t>(*now_ms / 1000));
    if (!how) return done(how.error());
    change_schedule(*log, prefix, key.empty() ? text(random_id()) : key, *how,
                    announcing(*log, text(random_id()), done));
  });
}

void set_schedule(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  Schedule settings{query.take_needed("cron"), query.take("time_zone").value_or("UTC"), exchange.request.body,
                    take_traits(query)};
  if (const auto catch_up = query.take_seconds("catch_up", kLongestCatchUpSeconds)) {
    settings.catch_up_s = *catch_up / 1s;
    if (settings.catch_up_s == 0) query.fail("catch_up must be at least 1 s");
  }
  change(options, exchange, std::bind_front(dispatcher::edit_of, std::move(settings)));
}

void remove_schedule(const ServerOptions& options, Exchange& exchange) {
  change(options, exchange, [](int64_t /*now_s*/) {
    return dispatcher::ScheduleChange([](MaybeSchedule& schedule) {
      schedule.reset();
      return std::nullopt;
    });
  });
}

void pause_schedule(const ServerOptions& options, Exchange& exchange) {
  change(options, exchange, std::bind_front(dispatcher::pause_of, true));
}

void resume_schedule(const ServerOptions& options, Exchange& exchange) {
  change(options, exchange, std::bind_front(dispatcher::pause_of, false));
}

void read_rows(const std::shared_ptr<dispatcher::Log>& log, const dispatcher::Candidates& page,
               const client::Callback<std::string>& done) {
  const auto rows = std::make_shared<std::vector<std::string>>(page.found.size());
  const auto read_row = [=](size_t index, const dispatcher::FanOut::Finish& finish) {
    const std::string prefix = page.found[index].id.substr(dispatcher::kSchedulesPrefix.size());
    read_schedule(*log, prefix, [=](const Reply<dispatcher::StoredSchedule>& stored) {
      if (stored && stored->schedule) rows->at(index) = json_of(prefix, *stored->schedule);
      finish(stored ? std::nullopt : std::optional(stored.error()));
    });
  };
  dispatcher::FanOut::run(rows->size(), read_row, [=](const std::optional<client::Error>& error) {
    if (error) return done(*error);
    std::erase(*rows, "");
    done(text(R"({"schedules":[)", boost::join(*rows, ","), R"(],"cursor":)",
              page.cursor.empty() ? "null" : json::quoted(page.cursor), '}'));
  });
}

void list_schedules(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder,
                    Exchange& exchange) {
  const dispatcher::Query query{
      .prefix = text(dispatcher::kSchedulesPrefix,
                     exchange.query.take("prefix").value_or("").substr(0, kMostPrefixBytes + 1)),
      .wants_schedules = true,
      .limit = kMostRows,
      .cursor = exchange.query.take("cursor").value_or("")};
  if (const auto mistake = dispatcher::broken_prefix(query.prefix)) exchange.query.fail(*mistake);
  const auto log = begin_log(options, exchange);
  if (!log) return;
  const client::Callback<std::string> done = exchange.answer([](const std::string& body) {
    return Response{200, body};
  });
  finder->search(
      exchange, query,
      [=, caller = std::weak_ptr(exchange.call.carrier)](const Reply<dispatcher::Candidates>& page) {
        // The finder has a session of its own, so the caller's may be gone.
        if (const auto alive = caller.lock()) page ? read_rows(log, *page, done) : done(page.error());
      });
}

}  // namespace

Routes schedule_routes(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder) {
  const auto with_options = [&](auto handle) { return std::bind_front(handle, std::cref(options)); };
  return {{"GET", "/v1/schedules", std::bind_front(list_schedules, std::cref(options), finder),
           Body::kRefused, WorkflowFinder::kAffinity},
          {{"PUT", Late::kReplaces}, "/v1/schedules", with_options(set_schedule), Body::kTaken},
          {{"DELETE", Late::kReplaces}, "/v1/schedules", with_options(remove_schedule)},
          {{"POST", Late::kReplaces}, "/v1/schedules/pause", with_options(pause_schedule)},
          {{"POST", Late::kReplaces}, "/v1/schedules/resume", with_options(resume_schedule)}};
}

}  // namespace metalog::http
