#include "server/http/route.h"

#include <iomanip>
#include <sstream>

#include "client/json/answers.h"

namespace metalog::http {
namespace {

using client::ErrorCode;

// The content of a key that is a quoted string, as in RFC 8941. Any other key is an ID as it stands.
std::optional<std::string> unquoted(const std::string& key) {
  if (!key.starts_with('"')) return std::nullopt;
  std::string content;
  std::istringstream(key) >> std::quoted(content);
  return text(std::quoted(content)) == key ? std::optional(content) : std::nullopt;
}

// Nothing but `upto` tells a request that was held up on its way from a new one.
Response refuse_undated(const client::Date& date) {
  Response refused = failure(
      ErrorCode::kInvalid,
      text("nothing was done: the parameter upto is missing, which keeps a delayed request from touching "
           "anything later. Send upto=",
           date.tail, ", the log's tail, in this and every further attempt"));
  refused.body.insert(refused.body.size() - 1, text(R"(,"tail":)", date.tail));
  return refused;
}

}  // namespace

client::Session* Exchange::begin() {
  if (!has_sound_parameters()) return nullptr;
  const Sessions::Held held = mark ? sessions.connect(token, *mark) : sessions.for_call(token);
  call.carrier = held;
  return session = held.get();
}

client::Session* Exchange::begin_dated(bool has_date) {
  if (begin() == nullptr || has_date) return session;
  session->date({{request.arrived_after}, timeout}, answer(refuse_undated));
  return nullptr;
}

client::Session* Exchange::begin_as_dispatcher(const ServerOptions& options) {
  if (!has_sound_parameters()) return nullptr;
  const Sessions::Held held = sessions.for_call(options.dispatchers_password);
  call.carrier = held;
  return session = held.get();
}

Rights Exchange::rights(const ServerOptions& options) const {
  if (options.security == nullptr) return Rights::all();
  const Result<Rights> checked = check_token(options.security->secrets(), token, unix_time_ms());
  return checked ? *checked : Rights();
}

bool Exchange::has_sound_parameters() {
  std::optional<std::string> mistake = query.finish();
  if (mistake) respond(failure(ErrorCode::kInvalid, std::move(*mistake)));
  return !mistake;
}

void Exchange::start_read(client::Read read, Response (*render)(const client::Page&), const Reader& reader) {
  read.timeout = timeout;
  auto send = [respond = respond, render, reader](client::Session& through, const client::Read& sent) {
    reader(through, sent, answer_through(&through, respond, render));
  };
  call.blocking = read.wait > 0ms;
  if (call.blocking && !mark) {
    if (has_sound_parameters()) call.carrier = blocking_reads.start(token, read, std::move(send));
  } else if (begin() != nullptr) {
    send(*session, read);
  }
}

std::optional<client::Milliseconds> Exchange::take_timeout() {
  const std::optional<client::Milliseconds> given = query.take_seconds("timeout");
  const auto waited = std::chrono::floor<client::Milliseconds>(request.waited);
  if (waited == 0ms) return given;
  return std::max(given.value_or(client::Options().timeout) - waited, client::Milliseconds(1));
}

// If a fault made it send several attempts, the oldest date can't tell what became of them.
static bool hides_its_outcome(const client::Error& error) {
  return error.code == ErrorCode::kTrimmed && !error.retry && error.outcome == client::Outcome::kUnknown;
}

// The caller is then where a lost answer would leave it.
client::Error as_undated(const client::Error& error) {
  if (!hides_its_outcome(error)) return error;
  return {.outcome = client::Outcome::kUnknown,
          .retry = true,
          .message = "a fault interrupted the request, which has no date; send it again"};
}

// A request without a date may have been held up for any time. If its tag may have lost a record, it is sent
// on to the same URL with a date, and only a caller that still waits can follow that.
Respond Exchange::date_as_oldest(Respond wrapped, bool has_ids_in_body) {
  if (date.since || request.is_call || (request.idempotency_keys.empty() && !has_ids_in_body)) return wrapped;
  date.since = 1;
  is_undated = true;
  return [wrapped = std::move(wrapped), asked = request.query, has_ids_in_body](Response response) {
    if (response.error && response.error->code == ErrorCode::kTrimmed && response.error->retry) {
      client::Error why = *response.error;
      why.message = text(
          "the request has no date, and may repeat a record that is trimmed. Follow the redirect, "
          "or send it again with since=",
          why.seq);
      response.status = 307;
      response.body = json::of(why);
      response.since = std::to_string(why.seq);
      response.location = text('?', asked, "&since=", why.seq);
    } else if (response.error && !has_ids_in_body && hides_its_outcome(*response.error)) {
      response = failure(as_undated(*response.error));
    }
    wrapped(std::move(response));
  };
}

std::string Exchange::take_id() {
  if (request.idempotency_keys.empty()) return {};
  const std::string& key = request.idempotency_keys.front();
  std::string id = request.is_call ? key : unquoted(key).value_or(key);
  if (id.empty() || request.idempotency_keys.size() > 1)
    query.fail("Idempotency-Key must be given once, and not be empty");
  return id;
}

Response answer_to_append(const client::Appended& appended) {
  return {appended.duplicate ? 200U : 201U, json::of(appended)};
}

}  // namespace metalog::http
