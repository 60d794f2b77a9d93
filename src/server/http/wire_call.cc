#include "server/http/wire_call.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "common/base/joined.h"
#include "common/base/take_out.h"
#include "common/security/token.h"
#include "common/wire/client.h"
#include "server/http/query.h"
#include "server/http/request_parser.h"

namespace metalog::http {
namespace {

constexpr size_t kMostAnswerBytes = kMaxMessageBytes - kKiB;

// In the inbox, the token and the encoded call follow it.
struct Envelope {
  Asker asker;
  Time arrived_after{};
  size_t token_bytes = 0;
  Address client{};
};

void add_seconds(std::string& query, Bytes name, uint32_t ms) {
  if (ms > 0)
    append_all(query, {query.empty() ? "" : "&", name, "=", std::min(ms, kMaxSeconds * 1000), "e-3"});
}

std::optional<Response> refuse_oversized(const wire::Call& call) {
  const size_t most_bytes = max_body_bytes(call.target.substr(0, call.target.find('?')));
  if (call.target.size() <= kMaxHeaderBytes && call.body.size() <= most_bytes) return std::nullopt;
  return failure(client::ErrorCode::kTooLarge, text("a call's target has at most ", kMaxHeaderBytes,
                                                    " bytes, and its body at most ", most_bytes));
}

void fill(Request& request, const PassedCall& passed) {
  const wire::Call& call = passed.call;
  const auto [path, query] = Target::of(call.target);
  request.method = Bytes(call.method);
  path.find('%') == Bytes::npos ? request.path = path : request.path = decoded_path(path);
  request.query = query;
  add_seconds(request.query, "timeout", call.timeout_ms);
  add_seconds(request.query, "wait", call.wait_ms);
  if (request.token != passed.token) request.token = normal_form(passed.token);
  request.idempotency_keys.resize(call.id.empty() ? 0 : 1);
  if (!call.id.empty()) request.idempotency_keys[0] = Bytes(call.id);
  request.is_call = true;
  request.connection = {static_cast<uint64_t>(passed.asker.boot), static_cast<uint64_t>(passed.client)};
  request.body = call.body;
  request.arrived_after = passed.arrived_after;
}

}  // namespace

void append_answer(Buffer& out, uint64_t number, const Response& response, bool may_have_effect) {
  if (const std::optional<client::Error>& error = response.error) {
    append_message(out, wire::Error{number, static_cast<wire::ErrorCode>(error->code),
                                    error->outcome == client::Outcome::kUnknown, error->retry,
                                    SeqNum(error->seq), Bytes(error->message).substr(0, kMostAnswerBytes)});
  } else if (response.body.size() > kMostAnswerBytes) {
    const client::Error why{.code = client::ErrorCode::kTooLarge,
                            .message = text("the answer has ", response.body.size(), " bytes; the limit is ",
                                            kMostAnswerBytes, ". Ask for less, or over HTTP")};
    append_answer(out, number, in_place_of(response, why, may_have_effect), may_have_effect);
  } else {
    append_message(out, wire::CallAnswer{number, SeqNum(response.mark.seq), IncarnationId{response.mark.life},
                                         static_cast<uint16_t>(response.status), response.body});
  }
}

std::function<void()> WireCalls::pass(const PassedCall& passed) {
  std::unique_lock lock(mutex_);
  const bool is_first = inbox_.empty();
  store(inbox_.extend(sizeof(Envelope)),
        Envelope{passed.asker, passed.arrived_after, passed.token.size(), passed.client});
  inbox_.append(passed.token);
  encode_at(inbox_.extend(encoded_size(passed.call)), passed.call);
  const uint64_t number = ++passed_;
  lock.unlock();
  if (is_first) boost::asio::post(context_, [this] { serve_inbox(); });
  return [this, number] { boost::asio::post(context_, [this, number] { withdraw(number); }); };
}

// Another loop may have yet to announce the inbox that has the call.
void WireCalls::withdraw(uint64_t number) {
  if (number > served_) serve_inbox();
  take_out(pending_, number);
}

void WireCalls::serve_inbox() {
  {
    const std::lock_guard lock(mutex_);
    std::swap(inbox_, serving_);
  }
  for (Bytes rest = serving_.view(); !rest.empty();) {
    const auto envelope = load<Envelope>(rest.data());
    PassedCall passed{{},
                      rest.substr(sizeof envelope, envelope.token_bytes),
                      envelope.arrived_after,
                      envelope.asker,
                      envelope.client};
    rest.remove_prefix(sizeof envelope + envelope.token_bytes);
    CHECK(take(rest, passed.call));
    serve(++served_, passed);
  }
  serving_.capacity() > kMiB ? void(serving_ = Buffer()) : serving_.clear();
}

void WireCalls::serve(uint64_t number, const PassedCall& passed) {
  pending_.emplace(number, Pending{passed.asker, passed.call.request, may_have_effect(passed.call.method)});
  if (const std::optional<Response> refused = refuse_oversized(passed.call)) return answer(number, *refused);
  fill(request_, passed);
  const Service::Admission admission = api_.admit(request_, false);
  if (const auto* refused = std::get_if<Response>(&admission)) return answer(number, *refused);
  Call call = api_.serve(request_, [this, number](const Response& response) { answer(number, response); });
  if (const auto waiting = pending_.find(number); waiting != pending_.end())
    waiting->second.call = std::move(call);
}

void WireCalls::answer(uint64_t number, const Response& response) {
  if (const std::optional<Pending> call = take_out(pending_, number))
    append_answer(outbox_for(call->asker), call->request, response, call->may_have_effect);
}

Buffer& WireCalls::outbox_for(Asker asker) {
  for (auto& [its_asker, outbox] : outboxes_) {
    if (its_asker == asker) return outbox;
  }
  if (outboxes_.empty()) {
    boost::asio::post(context_, [this] {
      for (auto& [to, answers] : outboxes_) (*to.take_answers)(to.boot, std::move(answers));
      outboxes_.clear();
    });
  }
  return outboxes_.emplace_back(asker, Buffer()).second;
}

}  // namespace metalog::http
