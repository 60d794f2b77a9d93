// The routes for the log itself.
#include <algorithm>

#include "client/answers.h"
#include "client/json/answers.h"
#include "common/wire/client.h"
#include "common/wire/hold.h"
#include "common/wire/share.h"
#include "server/http/route.h"
#include "server/runtime/system.h"

namespace metalog::http {
namespace {

// JSON takes up to six bytes for one of a tag or an ID, and the answer to a `Call` must fit in a message.
constexpr size_t kEnoughPageBytes = kMaxMessageBytes / 4 * 3;

std::string render_latest(const client::Page& page) {
  std::string body = R"({"record":)";
  if (const std::optional<client::Record> record = page.first()) {
    json::append_record(body, *record);
  } else {
    body += "null";
  }
  return body + R"(,"upto":)" + std::to_string(page.upto) + "}";
}

Response answer_with_tail(const client::Date& date) {
  return {.body = text(R"({"seq":)", date.tail, '}'), .since = std::to_string(date.trimmed_before)};
}

Response answer_when_erased(const client::Erased& erased) {
  std::string body = text(R"({"upto":)", erased.upto, R"(,"purged":)", erased.purged ? "true" : "false",
                          R"(,"waiting_for":)");
  erased.purged ? void(body += "null") : json::append_string(body, erased.waiting_for);
  return {200, body + "}"};
}

Response answer_with_held(const client::HeldPage& page) {
  const uint64_t now_ms = unix_time_ms();
  std::string body = R"({"tags":[)";
  for (const client::HeldTag& held : page.tags)
    (body += body.ends_with('[') ? "" : ",") += json::of(held, now_ms);
  body += R"(],"cursor":)";
  page.cursor.empty() ? void(body += "null") : json::append_string(body, page.cursor);
  return {200, body + "}"};
}

client::Hold take_hold(QueryString& query) {
  const bool hold = query.take_flag("hold");
  const bool release = query.take_flag("release");
  const bool if_new = query.take_flag("hold_if_new");
  const bool ends = query.take_flag("end_workflow");
  if (int{hold} + int{release} + int{if_new} + int{ends} > 1)
    query.fail("give only one of hold, hold_if_new, release and end_workflow");
  return hold      ? client::Hold::kHold
         : ends    ? client::Hold::kEndWorkflow
         : release ? client::Hold::kRelease
         : if_new  ? client::Hold::kHoldIfNew
                   : client::Hold::kUnchanged;
}

Response answer_when_forgetting(const std::string& result) {
  return {200, text(R"({"forgotten":)", std::boolalpha, !client::awaits_forgetting(result), '}')};
}

Response answer_when_done(const std::string& /*result*/) { return {200, "{}"}; }

client::Error may_be_late() {
  return {.retry = true,
          .message =
              "nothing was done, since it would have trimmed records that may be younger than the call. "
              "Send it again, best with the log's tail as the parameter upto"};
}

// Other routes' conflicts are about records that their callers never see.
Respond showing_missing(const Respond& respond) {
  return [respond](Response response) {
    if (response.error && !response.error->missing.empty())
      response.body = json::with_missing(*response.error);
    respond(std::move(response));
  };
}

void append(Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string tag = query.take_needed("tag");
  const std::vector<std::string> also = query.take_all("also");
  const std::vector<std::string_view> also_views(also.begin(), also.end());
  const std::string key = exchange.take_id();
  client::Append append{.tag = tag,
                        .data = exchange.request.body,
                        .id = key,
                        .also = also_views,
                        .if_last = query.take_number("if_last"),
                        .timeout = exchange.timeout,
                        .hold = take_hold(query)};
  Respond respond = showing_missing(exchange.respond);
  // A condition on a record can't hold a second time.
  if (append.if_last.value_or(0) == 0) respond = exchange.date_as_oldest(std::move(respond));
  append.passed = exchange.take_since();
  const bool releases = append.hold == client::Hold::kRelease || append.hold == client::Hold::kEndWorkflow;
  if (releases) append.passed->upto = query.take_number("upto");
  if (client::Session* session = exchange.begin_dated(!releases || append.if_last || append.passed->upto))
    session->append(append, Exchange::answer_through(session, respond, answer_to_append));
}

client::Share take_share(QueryString& query) {
  const std::optional<client::Share> share = client::Share::parse(query.take("share").value_or("0/1"));
  if (!share) query.fail("the parameter share must be INDEX/COUNT, such as 0/4");
  return share.value_or(client::Share());
}

void read(Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string tag = query.take("tag").value_or("");
  const std::string id = query.take("id").value_or("");
  client::Read read{.tag = tag,
                    .after = query.take_number("after").value_or(0),
                    .upto = query.take_number("upto"),
                    .backward = query.take_flag("backward"),
                    .wait = query.take_seconds("wait").value_or(0ms),
                    .id = id};
  read.limit = std::min<uint64_t>(query.take_number("limit").value_or(read.limit), wire::kMaxPageRecords);
  const std::string prefix = query.take("prefix").value_or("");
  read.prefix = prefix;
  read.share = take_share(query);
  read.batches = query.take_flag("batches");
  exchange.start_read(read, [](const client::Page& page) {
    return Response{200, json::of(page, kEnoughPageBytes)};
  });
}

void latest(Exchange& exchange) {
  const std::string tag = exchange.query.take("tag").value_or("");
  client::Read read = client::Read::latest(tag);
  read.upto = exchange.query.take_number("upto");
  exchange.start_read(read, [](const client::Page& page) { return Response{200, render_latest(page)}; });
}

void tail(Exchange& exchange) {
  if (client::Session* session = exchange.begin())
    session->date({{exchange.request.arrived_after}, exchange.timeout}, exchange.answer(answer_with_tail));
}

void trim(Exchange& exchange) {
  const std::optional<uint64_t> before = exchange.query.take_number("before");
  exchange.query.require(before.has_value(), "before");
  const client::Trim trim{before.value_or(0), exchange.query.take_flag("forget"), exchange.timeout,
                          exchange.query.take_number("upto")};
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto done = exchange.answer(trim.forget ? answer_when_forgetting : answer_when_done);
  if (trim.upto) return session->trim(trim, done);
  // A trim names its own end. Only if that was ordered just now can it lie past the tail of the call's
  // start.
  const Time deadline = monotonic_now() + trim.timeout.value_or(client::Options().timeout);
  session->date({{exchange.request.arrived_after}, trim.timeout},
                [=](const client::Reply<client::Date>& date) {
                  using Result = client::Reply<std::string>;
                  if (!date) return done(Result(date.error()));
                  if (trim.before > date->tail_before + 1 && trim.before <= date->tail + 1)
                    return done(Result(may_be_late()));
                  const auto left = std::chrono::ceil<client::Milliseconds>(deadline - monotonic_now());
                  session->trim({trim.before, trim.forget, left, date->tail}, done);
                });
}

void release(Exchange& exchange) {
  const std::string tag = exchange.query.take_needed("tag");
  const client::Release release{tag, exchange.query.take_number("before"), exchange.query.take_number("upto"),
                                exchange.timeout};
  if (client::Session* session = exchange.begin_dated(release.upto.has_value()))
    session->release(release, exchange.answer(answer_when_done));
}

void erase(Exchange& exchange) {
  const std::string tag = exchange.query.take_needed("tag");
  const client::Erase erase{tag, exchange.query.take_number("upto"), exchange.timeout};
  if (client::Session* session = exchange.begin_dated(erase.upto.has_value()))
    session->erase(erase, exchange.answer(answer_when_erased));
}

// A share is every so-manyth shard, so that a caller can list several at once.
void held(Exchange& exchange) {
  const client::Share share = take_share(exchange.query);
  if (!Share{share.index, share.count}.is_valid())
    exchange.query.fail(text("a share's index must be below its count, which is at most ", kMaxShares));
  const auto start_of = [](uint32_t shard) { return wire::HeldPlace{static_cast<ShardId>(shard)}.cursor(); };
  const std::string prefix = exchange.query.take("prefix").value_or("");
  const std::string cursor = exchange.query.take("cursor").value_or(start_of(share.index));
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  session->held({prefix, cursor, exchange.timeout},
                [=, done = exchange.answer(answer_with_held)](const client::Reply<client::HeldPage>& page) {
                  const auto place = wire::HeldPlace::of(cursor);
                  if (!place || share.count == 1) return done(page);
                  // Only this refusal shows that the share has no further shard.
                  if (!page)
                    return page.error().code == client::ErrorCode::kInvalid
                               ? done(client::Reply(client::HeldPage()))
                               : done(page);
                  const auto next = wire::HeldPlace::of(page->cursor);
                  if (!next || next->shard <= place->shard) return done(page);
                  done(client::Reply(client::HeldPage{page->tags, start_of(place->shard + share.count)}));
                });
}

}  // namespace

Routes record_routes(const RouteContext& /*context*/) {
  return {{"GET", "/v1/records", read},
          {{"POST", Late::kAdds}, "/v1/records", append, Body::kTaken},
          {"GET", "/v1/records/latest", latest},
          {"GET", "/v1/tail", tail},
          {{"POST", Late::kHasToken}, "/v1/trim", trim},
          {{"POST", Late::kHasToken}, "/v1/release", release},
          {{"POST", Late::kHasToken}, "/v1/erase", erase},
          {"GET", "/v1/held", held}};
}

}  // namespace metalog::http
