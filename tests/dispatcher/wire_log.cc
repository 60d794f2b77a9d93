#include "dispatcher/wire_log.h"

#include "client/answers.h"
#include "client/engines.h"

namespace metalog::sim {
namespace {

constexpr client::Milliseconds kTimeout = 1s;

}  // namespace

WireLog::WireLog(SimCluster& cluster, Host& socket, Host& engine)
    : cluster_(cluster), socket_(socket), engine_(engine) {
  socket.on_receive = [this](Address /*from*/, const Message& answer) {
    if (const auto node = waiting_.extract(load<uint64_t>(answer.body.data())))
      node.mapped().on_answer(answer);
  };
}

template <class T>
void WireLog::send(const auto& operation, client::Callback<T> done) {
  client::Request request;
  CHECK(!client::prepare(operation, request));
  if (request.needs_tail) CHECK(!request.set_upto(cluster_.state().tail()));
  Env& env = socket_.env();
  request.write_attempt(env.outbox.stream_to(engine_.address()), ++requests_, kTimeout, request.wait,
                        cluster_.state().trims().before);
  socket_.wake();
  const auto on_answer = [done = std::move(done)](const Message& answer) {
    if (const auto error = answer.as<wire::Error>()) return done(client::error_of(*error));
    if constexpr (std::is_same_v<T, client::Appended>) {
      if (const auto passed = answer.as<wire::Appended>())
        return done(client::Appended{passed->seq.value, passed->duplicate});
      const auto appended = answer.as<wire::DatedAppended>().value();
      done(client::Appended{appended.seq.value, appended.duplicate});
    } else if constexpr (std::is_same_v<T, client::Page>) {
      done(client::page_of(answer).value());
    } else if constexpr (std::is_same_v<T, client::HeldPage>) {
      done(client::held_page_of(answer).value());
    } else {
      done(client::result_of(answer).value());
    }
  };
  waiting_[requests_] = {env.now + request.wait + kTimeout + 200ms, on_answer};
}

void WireLog::append(const client::Batch& batch, client::Callback<client::Appended> done) {
  // A real dispatcher shares its engine's monotonic clock.
  client::Batch sent = batch;
  if (sent.passed && engine_.up()) sent.passed->arrived_after += engine_.env().now - socket_.env().now;
  send(sent, std::move(done));
}
void WireLog::read(const client::Read& read, client::Callback<client::Page> done) {
  send(read, std::move(done));
}
void WireLog::release(const client::Release& release, client::Callback<std::string> done) {
  send(release, std::move(done));
}
void WireLog::held(const client::ListHeld& list, client::Callback<client::HeldPage> done) {
  send(list, std::move(done));
}
void WireLog::partitions(client::Callback<std::string> done) {
  send(client::ListPartitions(), std::move(done));
}
void WireLog::erasures(uint64_t after, client::Callback<std::string> done) {
  send(client::ListErasures{after}, std::move(done));
}
void WireLog::admin(Bytes command, client::Callback<std::string> done) {
  send(client::Command{command}, std::move(done));
}
void WireLog::erase(const client::Erase& erase, client::Callback<std::string> done) {
  send(erase, std::move(done));
}
void WireLog::trim(const client::Trim& trim, client::Callback<std::string> done) {
  send(trim, std::move(done));
}

Time WireLog::poll() {
  const Time now = socket_.env().now;
  std::vector<uint64_t> late;
  for (const auto& [number, waiting] : waiting_) {
    if (waiting.deadline <= now) late.push_back(number);
  }
  for (const uint64_t number : late) fail(number);
  return now + 100ms;
}

void WireLog::fail(uint64_t number) {
  const std::string error =
      encoded(wire::Error{number, wire::ErrorCode::kUnavailable, true, true, {}, "no answer"});
  waiting_.extract(number).mapped().on_answer({wire::Error::kType, error});
}

}  // namespace metalog::sim
