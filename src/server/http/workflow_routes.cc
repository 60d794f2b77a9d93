// The routes for workflows.
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "server/http/answer_from_afar.h"
#include "server/http/bulk_cursor.h"
#include "server/http/workflow_finder.h"
#include "server/workflows/history/requests.h"
#include "server/workflows/history/restart.h"
#include "server/workflows/history/standing.h"
#include "server/workflows/lists/rows.h"

namespace metalog::http {
namespace {

using client::Reply;
using dispatcher::BulkAction;
using dispatcher::Summary;

constexpr size_t kMostRows = 1000;
constexpr uint32_t kLongestIdleSeconds = 1'000'000'000;

auto answer_when_decided(const char* field, unsigned status) {
  return [field, status](bool decided) {
    return Response{decided ? status : 200, text("{\"", field, "\":", std::boolalpha, decided, '}')};
  };
}

// A request about a workflow may take several calls of the log, which share its timeout.
std::shared_ptr<dispatcher::Log> log_for(client::Session& session,
                                         std::optional<client::Milliseconds> timeout) {
  return std::make_shared<dispatcher::SessionLog>(session, timeout.value_or(client::Options().timeout));
}

// The request's callback keeps that log.
auto keeping(std::shared_ptr<dispatcher::Log> log, auto done) {
  return [log = std::move(log), done = std::move(done)](const auto& reply) { done(reply); };
}

dispatcher::Addressee take_addressee(Exchange& exchange) {
  return {exchange.query.take_needed("id"), exchange.take_since()};
}

dispatcher::Traits take_labels(QueryString& query) {
  dispatcher::Traits traits;
  for (const std::string& label : query.take_all("label")) {
    if (const auto mistake = traits.add_label(label)) query.fail(*mistake);
  }
  return traits;
}

dispatcher::Query take_query(QueryString& given) {
  dispatcher::Query query{.prefix = given.take("prefix").value_or(""),
                          .state = given.take("state").value_or(""),
                          .labels = take_labels(given).labels,
                          .version = take_version(given, "version"),
                          .cursor = given.take("cursor").value_or("")};
  if (const auto mistake = dispatcher::broken_prefix(query.prefix)) given.fail(*mistake);
  if (const auto idle = given.take_seconds("idle_for", kLongestIdleSeconds))
    query.idle_for_ms = idle->count();
  query.limit = std::min(given.take_number("limit").value_or(query.limit), kMostRows);
  if (query.limit == 0) given.fail("the parameter limit must be at least 1");
  if (!query.state.empty() && std::ranges::count(dispatcher::kListedStates, query.state) == 0)
    given.fail("the state must be running, waiting, retrying, halted, completed, failed, cancelled or ended");
  if (query.wants_ended() && query.cursor.find_first_not_of("0123456789") != std::string::npos)
    given.fail("the cursor is not that of a page with this state");
  return query;
}

std::string json_of(const Summary& summary, Bytes fields) {
  return text(R"({"id":)", json::quoted(summary.id), R"(,"state":")", summary.state(), R"(",)", fields, '}');
}

Response answer_with_rows(const dispatcher::Rows& rows) {
  std::string body = R"({"workflows":[)";
  for (const Summary& row : rows.workflows)
    (body += body.ends_with('[') ? "" : ",") += json_of(row, row_fields(row));
  return {200, body + R"(],"cursor":)" + (rows.cursor.empty() ? "null" : json::quoted(rows.cursor)) + '}'};
}

using Action = std::function<void(dispatcher::Log&, const Summary&, const client::Callback<bool>&)>;

// Answers with a page of rows, once it has done the action, if any, with each.
void serve_page(WorkflowFinder& finder, Exchange& exchange, const dispatcher::Query& query,
                const Action& action, const std::function<Response(const dispatcher::Rows&)>& render) {
  const auto on_found = [=, caller = std::weak_ptr(exchange.call.carrier), session = exchange.session,
                         timeout = exchange.timeout,
                         done = exchange.answer(render)](const Reply<dispatcher::Candidates>& found) {
    // The finder has a session of its own, so the caller's may be gone.
    const auto alive = caller.lock();
    if (!alive) return;
    if (!found) return done(Reply<dispatcher::Rows>(found.error()));
    const auto log = log_for(*session, timeout);
    const dispatcher::RowAction act =
        action ? std::bind_front(action, std::ref(*log)) : dispatcher::RowAction();
    read_rows(*log, query, *found, act, keeping(log, done));
  };
  finder.search(exchange, query, on_found);
}

void list_workflows(WorkflowFinder& finder, Exchange& exchange) {
  const dispatcher::Query query = take_query(exchange.query);
  if (exchange.begin() != nullptr) serve_page(finder, exchange, query, nullptr, answer_with_rows);
}

// Those that an operator has seen.
auto take_ids(Exchange& exchange) {
  auto ids = std::make_shared<std::set<std::string, std::less<>>>();
  const bool is_list = json::View::of(exchange.request.body).for_each_element([&](const json::View& id) {
    if (ids->size() <= kMostRows) ids->insert(id.text());
  });
  if (!is_list || ids->size() > kMostRows || ids->contains(""))
    exchange.query.fail(text("the body must be a JSON list of at most ", kMostRows, " IDs"));
  return ids;
}

void act_on_all(WorkflowFinder& finder, Exchange& exchange, dispatcher::Query query, BulkAction kind,
                const Action& action) {
  const bool is_dry_run = exchange.query.take_flag("dry_run");
  const std::optional<uint64_t> upto = exchange.query.take_number("upto");
  const BulkCursor cursor = BulkCursor::parse(query.cursor);
  query.cursor = cursor.after;
  query.upto = upto.value_or(query.upto);
  query.action = is_dry_run ? BulkAction::kNone : kind;
  if (exchange.request.has_body()) query.ids = take_ids(exchange);
  if (query.wants_ended())
    exchange.query.fail("a workflow that has ended can't be retried, cancelled or moved");
  if (exchange.begin_dated(is_dry_run || upto) == nullptr) return;
  if (cursor.has_only_its_error_left()) return exchange.respond(failure(cursor.error()));
  serve_page(finder, exchange, query, is_dry_run ? nullptr : action, [cursor](dispatcher::Rows rows) {
    BulkCursor next = cursor;
    next.advance(rows);
    if (next.has_only_its_error_left() && rows.workflows.empty()) return failure(next.error());
    rows.cursor = next.spelling();
    return answer_with_rows(rows);
  });
}

auto take_retry(QueryString& query) {
  return query.take_flag("abandon_claims") ? dispatcher::abandon_claims_and_retry
                                           : dispatcher::retry_workflow;
}

void retry_all(WorkflowFinder& finder, Exchange& exchange) {
  const auto action = [retry = take_retry(exchange.query), passed = exchange.take_since()](
                          dispatcher::Log& log, const Summary& row, const auto& done) {
    retry(log, {row.id, passed}, done);
  };
  dispatcher::Query query = take_query(exchange.query);
  query.wants_self_run = false;
  act_on_all(finder, exchange, query, BulkAction::kRetry, action);
}

void move_all(WorkflowFinder& finder, Exchange& exchange) {
  dispatcher::Query query = take_query(exchange.query);
  query.wants_self_run = false;
  query.move_to = take_version(exchange.query, "to");
  if (query.move_to.empty()) exchange.query.fail("the parameter to must name a version");
  const auto action = [passed = exchange.take_since()](dispatcher::Log& log, const Summary& row,
                                                       const auto& done) {
    dispatcher::move_workflow(log, {row.id, passed, row.last}, row.traits.version, done);
  };
  act_on_all(finder, exchange, query, BulkAction::kMove, action);
}

dispatcher::Cancel take_cancel(QueryString& query) {
  const bool force = query.take_flag("force");
  if (!query.take_flag("stop_steps")) return force ? dispatcher::Cancel::kForce : dispatcher::Cancel::kAsk;
  if (force) query.fail("`stop_steps` runs the undos and `force` doesn't, so give only one of them");
  return dispatcher::Cancel::kStopSteps;
}

void cancel_all(WorkflowFinder& finder, Exchange& exchange) {
  const auto action = [reason = exchange.query.take("reason").value_or(""), how = take_cancel(exchange.query),
                       passed = exchange.take_since()](dispatcher::Log& log, const Summary& row,
                                                       const auto& done) {
    // It started by `upto`, but may have made a checkpoint since.
    dispatcher::Addressee to{row.id, passed, row.last};
    to.passed->upto = row.last;
    dispatcher::cancel_workflow(log, to, reason, how, done);
  };
  const dispatcher::Query query = take_query(exchange.query);
  if (query.prefix.empty() && query.labels.empty() && query.state.empty() && query.version.empty() &&
      !query.idle_for_ms)
    exchange.query.fail("this would cancel every workflow: give a prefix, a state, a label or an idle time");
  act_on_all(finder, exchange, query, BulkAction::kCancel, action);
}

void show_workflow(WorkflowFinder& finder, Exchange& exchange) {
  const std::string id = exchange.query.take_needed("id");
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  // The dispatchers' shard may be down. That leaves only one field unknown, and must not fail the call.
  const client::Milliseconds patience = exchange.timeout.value_or(client::Options().timeout) / 2;
  const auto on_summary = [=, &finder, caller = std::weak_ptr(exchange.call.carrier),
                           respond = exchange.respond](const Reply<Summary>& reply) {
    const auto answer = [=](std::optional<bool> served) {
      const auto render = [served](const Summary& summary) {
        if (summary.last == 0) return refusal(404, "not_found", "no workflow has this ID");
        return Response{200, json_of(summary, text(full_fields(summary), R"(,"unserved":)", std::boolalpha,
                                                   served == false))};
      };
      if (const auto alive = caller.lock()) Exchange::answer_through(session, respond, render)(reply);
    };
    reply && reply->needs_function() ? finder.check_served(id, reply->traits.version, patience, answer)
                                     : answer(std::nullopt);
  };
  read_summary(*log, id, dispatcher::Detail::kFull, keeping(log, on_summary));
}

Response answer_with_verdict(const std::string& misfit) {
  return {200, misfit.empty() ? R"({"fits":true,"error":null})"
                              : text(R"({"fits":false,"error":)", json::quoted(misfit), '}')};
}

// Whoever could move the workflow to that version may ask.
void check_workflow(const ServerOptions& options, Exchange& exchange) {
  const std::string id = exchange.query.take_needed("id");
  const std::string version = take_version(exchange.query, "to");
  if (version.empty()) exchange.query.fail("the parameter to must name a version");
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  if (!exchange.rights(options).may_append(id))
    return exchange.respond(
        failure(client::ErrorCode::kForbidden, "the token may not append to this workflow"));
  client::Read latest = client::Read::latest(id);
  latest.timeout = exchange.timeout;
  // The read is for the caller's rights, quota and mark.
  session->read(latest, [=, &options, done = answer_from_afar(exchange, answer_with_verdict)](
                            const Reply<client::Page>& page) {
    if (!page && page.error().code != client::ErrorCode::kTrimmed) return done(page.error());
    if (!page || page->empty()) return done(std::string());
    DispatchersHelp* help = options.dispatchers_help();
    help != nullptr ? help->check(id, version, done) : done(no_dispatcher());
  });
}

Response answer_with_result(const client::Page& page) {
  if (page.empty()) return {202, R"({"state":"unfinished"})"};
  dispatcher::Summarizer summarizer{std::string(page.first()->tag)};
  summarizer.take(*page.first());
  return {200, json_of(summarizer.summary(), outcome_fields(summarizer.summary()))};
}

// A read by ID fails once a trim has taken an earlier round, though the workflow may be alive.
void read_result(client::Session& session, const client::Read& read,
                 const client::Callback<client::Page>& done) {
  session.read(read, [&session, read, id = std::string(read.tag), done](const Reply<client::Page>& page) {
    if (page || page.error().code != client::ErrorCode::kTrimmed) return done(page);
    const auto on_standing = [=, &session,
                              error = page.error()](const Reply<dispatcher::Standing>& standing) {
      using State = dispatcher::Standing::State;
      if (!standing) return done(standing.error());
      client::Read rest = read;
      rest.tag = id;
      rest.after = standing->state == State::kEnded ? standing->result - 1 : standing->last;
      standing->state != State::kGone&& rest.after > read.after ? read_result(session, rest, done)
                                                                : done(error);
    };
    const auto log = log_for(session, read.timeout);
    read_standing(*log, id, keeping(log, on_standing));
  });
}

void await_result(Exchange& exchange) {
  const std::string id = exchange.query.take_needed("id");
  client::Read read = client::Read::by_id(id, wire::kResultId);
  read.wait = exchange.query.take_seconds("wait").value_or(0ms);
  exchange.start_read(read, answer_with_result, read_result);
}

void retry_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = take_addressee(exchange);
  const auto retry = take_retry(exchange.query);
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  retry(*log, to, keeping(log, exchange.answer(answer_when_decided("retried", 200))));
}

void start_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = take_addressee(exchange);
  QueryString& query = exchange.query;
  dispatcher::StartOptions options{query.take("name").value_or(""), take_traits(query),
                                   query.take("key").value_or("")};
  // W3C has a receiver ignore a header that it can't read.
  std::ignore = options.traits.set_traceparent(exchange.request.traceparent);
  if (const auto given = query.take("traceparent")) {
    if (const auto mistake = options.traits.set_traceparent(*given)) query.fail(*mistake);
  }
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::start_workflow(*log, to, exchange.request.body, options,
                             keeping(log, exchange.answer(answer_when_decided("started", 201))));
}

void signal_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = take_addressee(exchange);
  const std::string event = exchange.query.take("event").value_or("");
  const std::string key = exchange.take_id();
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::signal_workflow(*log, to, event, exchange.request.body, key,
                              keeping(log, exchange.answer(answer_to_append)));
}

// For a call that must spare a later workflow with the same ID. Null if the call has been answered.
auto begin_upto(Exchange& exchange, dispatcher::Addressee& to) {
  to.upto = to.passed->upto = exchange.query.take_number("upto");
  client::Session* session = exchange.begin_dated(to.upto.has_value());
  return session == nullptr ? nullptr : log_for(*session, exchange.timeout);
}

void cancel_workflow(Exchange& exchange) {
  dispatcher::Addressee to = take_addressee(exchange);
  const std::string reason = exchange.query.take("reason").value_or("");
  const dispatcher::Cancel how = take_cancel(exchange.query);
  if (const auto log = begin_upto(exchange, to))
    dispatcher::cancel_workflow(*log, to, reason, how,
                                keeping(log, exchange.answer(answer_when_decided("cancelled", 200))));
}

void close_signals(Exchange& exchange) {
  dispatcher::Addressee to = take_addressee(exchange);
  if (const auto log = begin_upto(exchange, to))
    dispatcher::close_signals(*log, to, keeping(log, exchange.answer(answer_when_decided("closed", 200))));
}

void restart_workflow(Exchange& exchange) {
  const dispatcher::Addressee failed = take_addressee(exchange);
  QueryString& query = exchange.query;
  const dispatcher::RestartOptions options{query.take("from_step").value_or(""),
                                           query.take("new_id").value_or(""), query.take_flag("force")};
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  const auto render = [](const std::string& id) {
    return Response{200, text(R"({"id":)", json::quoted(id), '}')};
  };
  dispatcher::restart_workflow(*log, failed, options, keeping(log, exchange.answer(render)));
}

}  // namespace

std::string take_version(QueryString& query, Bytes parameter) {
  const std::optional<std::string> version = query.take(parameter);
  if (const auto mistake = version ? dispatcher::broken_version(*version) : std::nullopt)
    query.fail(*mistake);
  return version.value_or("");
}

dispatcher::Traits take_traits(QueryString& query) {
  dispatcher::Traits traits = take_labels(query);
  if (const auto mistake = traits.set_fair_key(query.take("fair_key").value_or(""))) query.fail(*mistake);
  return traits;
}

Routes workflow_routes(const RouteContext& context) {
  const auto finder = std::make_shared<WorkflowFinder>(context);
  const auto finding = [finder](auto handle) {
    return [finder, handle](Exchange& exchange) { handle(*finder, exchange); };
  };
  Routes routes{{"GET", "/v1/workflows", finding(list_workflows), Body::kRefused, WorkflowFinder::kAffinity},
                {{"POST", Late::kHasToken},
                 "/v1/workflows/retry-all",
                 finding(retry_all),
                 Body::kTaken,
                 WorkflowFinder::kAffinity},
                {{"POST", Late::kHasToken},
                 "/v1/workflows/cancel-all",
                 finding(cancel_all),
                 Body::kTaken,
                 WorkflowFinder::kAffinity},
                {{"POST", Late::kHasToken},
                 "/v1/workflows/move-all",
                 finding(move_all),
                 Body::kTaken,
                 WorkflowFinder::kAffinity},
                {"GET", "/v1/workflows/show", finding(show_workflow)},
                {"GET", "/v1/workflows/check", std::bind_front(check_workflow, std::cref(context.options))},
                {"GET", "/v1/workflows/result", await_result},
                {{"POST", Late::kAdds}, "/v1/workflows/retry", retry_workflow},
                {{"POST", Late::kAdds}, "/v1/workflows/start", start_workflow, Body::kTaken},
                {{"POST", Late::kAdds}, "/v1/workflows/signal", signal_workflow, Body::kTaken},
                {{"POST", Late::kHasToken}, "/v1/workflows/cancel", cancel_workflow},
                {{"POST", Late::kHasToken}, "/v1/workflows/close-signals", close_signals},
                {{"POST", Late::kAdds}, "/v1/workflows/restart", restart_workflow}};
  std::ranges::copy(schedule_routes(context.options, finder), std::back_inserter(routes));
  std::ranges::copy(function_routes(context.options, finder), std::back_inserter(routes));
  return routes;
}

}  // namespace metalog::http
