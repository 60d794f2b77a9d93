#include "server/http/wire_call.h"

#include <iomanip>

#include "common/security/token.h"
#include "common/wire/client.h"
#include "server/http/query.h"
#include "server/http/request_parser.h"

namespace metalog::http {
namespace {

constexpr size_t kMostAnswerBytes = kMaxMessageBytes - kKiB;

void add_seconds(std::string& query, Bytes name, uint32_t ms) {
  ms = std::min(ms, kMaxSeconds * 1000);
  if (ms > 0) query.append(query.empty() ? "" : "&").append(name).append("=" + std::to_string(ms) + "e-3");
}

}  // namespace

std::optional<Response> refuse_oversized(const wire::Call& call) {
  const size_t most_bytes = max_body_bytes(call.target.substr(0, call.target.find('?')));
  if (call.target.size() <= kMaxHeaderBytes && call.body.size() <= most_bytes) return std::nullopt;
  return failure(client::ErrorCode::kTooLarge, text("a call's target has at most ", kMaxHeaderBytes,
                                                    " bytes, and its body at most ", most_bytes));
}

Request request_of(const PassedCall& passed) {
  const wire::Call& call = passed.call;
  const size_t question_mark = call.target.find('?');
  Request request{.method = std::string(call.method),
                  .path = decoded_path(call.target.substr(0, question_mark)),
                  .token = normal_form(passed.token),
                  .is_call = true,
                  .body = std::string(call.body),
                  .arrived_after = passed.arrived_after};
  if (question_mark != Bytes::npos) request.query = call.target.substr(question_mark + 1);
  add_seconds(request.query, "timeout", call.timeout_ms);
  add_seconds(request.query, "wait", call.wait_ms);
  if (!call.id.empty()) request.idempotency_keys.push_back(text(std::quoted(Bytes(call.id))));
  return request;
}

Buffer answer_of(uint64_t number, const Response& response, bool may_have_effect) {
  if (!response.error && response.body.size() > kMostAnswerBytes) {
    const client::Error why{.code = client::ErrorCode::kTooLarge,
                            .message = text("the answer has ", response.body.size(), " bytes; the limit is ",
                                            kMostAnswerBytes, ". Ask for less, or over HTTP")};
    return answer_of(number, in_place_of(response, why, may_have_effect), may_have_effect);
  }
  Buffer message;
  if (const std::optional<client::Error>& error = response.error) {
    append_message(message,
                   wire::Error{number, static_cast<wire::ErrorCode>(error->code),
                               error->outcome == client::Outcome::kUnknown, error->retry, SeqNum(error->seq),
                               Bytes(error->message).substr(0, kMostAnswerBytes)});
  } else {
    append_message(message,
                   wire::CallAnswer{number, SeqNum(response.mark.seq), IncarnationId{response.mark.life},
                                    static_cast<uint16_t>(response.status), response.body});
  }
  return message;
}

}  // namespace metalog::http
