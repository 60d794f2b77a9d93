#include "sim/cluster/client.h"

#include "checker/history/missing.h"
#include "common/wire/watermark.h"

namespace metalog::sim {
namespace {

uint32_t to_ms(Duration duration) { return static_cast<uint32_t>(duration / 1ms); }

void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms, const Append& append) {
  Buffer records;
  for (const NewRecord& record : append.records) {
    const std::vector<Bytes> also(record.also.begin(), record.also.end());
    append_record(records, append.tag, record.id, also, record.data);
  }
  if (!append.since)
    return append_message(out, wire::Append{number, timeout_ms, append.if_last, records.view()});
  const wire::DatedAppend dated{number,         timeout_ms,     *append.since,
                                append.if_last, records.view(), append.hold};
  append.upto ? append_message(out, wire::ReleasingAppend{dated, *append.upto}) : append_message(out, dated);
}

void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms, const Read& read) {
  const wire::Read message{number,        timeout_ms,       read.after,      read.upto,     read.limit,
                           read.backward, to_ms(read.wait), Bytes(read.tag), Bytes(read.id)};
  if (read.prefix.empty() && read.share == Share() && !read.batches) return append_message(out, message);
  append_message(out, wire::Scan{message, Bytes(read.prefix), read.share, read.batches});
}

void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms, const Trim& trim) {
  append_message(out, wire::Trim{number, timeout_ms, trim.before, trim.forget});
}

void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms, const Release& release) {
  append_message(out, wire::Release{number, timeout_ms, Bytes(release.tag), release.upto, release.before});
}

// Inlined, g++ sees an empty buffer and a size that may wrap to zero, and warns of the write.
[[gnu::noinline]] void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms,
                                      const ListHeld& list) {
  append_message(out, wire::ListHeld{number, timeout_ms, Bytes(list.prefix), Bytes(list.cursor)});
}

void encode_request(Buffer& out, uint64_t number, uint32_t timeout_ms, const wire::Command& command) {
  append_message(out, wire::Admin{number, timeout_ms, encoded(command)});
}

Answer answer_of(const wire::Appended& reply) {
  return {.arrived = true, .seq = reply.seq, .duplicate = reply.duplicate};
}

Answer answer_of(const wire::Done& reply) { return {.arrived = true, .text = std::string(reply.result)}; }

Answer answer_of(const wire::Error& reply) {
  return {true, reply.code, reply.maybe_applied, reply.retry, std::string(reply.message), reply.seq};
}

Answer answer_of(const wire::Page& reply) {
  Answer answer{.arrived = true, .upto = reply.upto, .next = reply.next, .more = reply.more};
  for (Bytes rest = reply.items; !rest.empty();) {
    Item item;
    CHECK(take_item(rest, item));
    answer.records.push_back(
        {item.seq, std::string(item.record.tag), std::string(item.record.id), item.batch_continues});
  }
  return answer;
}

// False if the message isn't a `Sent`, or `Reply` is no answer to one.
template <class Sent, class Reply>
bool record(history::Recorder& history, const history::Call& call, const Message& message,
            const Reply& reply) {
  if constexpr (requires(const Sent& sent) { history.add(call, sent, reply); }) {
    if (const auto sent = message.as<Sent>()) {
      history.add(call, *sent, reply);
      return true;
    }
  }
  return false;
}

Message message_in(Bytes stream) {
  Message message;
  CHECK(take_message(stream, message) == Framing::kWhole);
  return message;
}

history::MissingRecords missing_in(const wire::Conflict& conflict, const Message& sent) {
  if (const auto dated = sent.as<wire::DatedAppend>()) return {*dated, conflict.error.seq, conflict.items};
  if (const auto releasing = sent.as<wire::ReleasingAppend>())
    return {releasing->append, conflict.error.seq, conflict.items};
  return {sent.as<wire::Append>().value(), conflict.error.seq, conflict.items};
}

}  // namespace

Client::Client(World& world, Evidence& evidence, const State& committed, Host& engine)
    : world_(world),
      evidence_(evidence),
      committed_(committed),
      engine_(engine),
      socket_(world.add_host(engine.name() + "-user", make_address(Role::kClient, 0), nullptr,
                             {.fresh_address = true})) {
  listen();
}

void Client::listen() {
  socket_.on_receive = [this](Address from, const Message& message) {
    if (from == connected_to_) receive(message);
  };
  socket_.on_lost = [this](Address peer) {
    if (peer == connected_to_) fail_all();
  };
}

void Client::start(Request request, Duration timeout, Callback done) {
  if (std::exchange(connected_to_, engine_.address()) != engine_.address()) fail_all();
  Buffer stream;
  ++requests_;
  if (auto* append = std::get_if<Append>(&request);
      append != nullptr && append->hold != wire::HoldChange::kNone)
    append->since = append->since.value_or(committed_.trims().before);
  std::visit([&](const auto& held) { encode_request(stream, requests_, to_ms(timeout), held); }, request);
  world_.trace(socket_.name(), "#", requests_, " ", request);
  if (const auto* append = std::get_if<Append>(&request); append != nullptr && append->if_last)
    append_message(socket_.env().outbox.stream_to(connected_to_),
                   wire::Resume{.wishes = wire::Resume::kTellMissing});
  socket_.env().outbox.stream_to(connected_to_).append(stream.view());
  socket_.wake();
  calls_[requests_] = {std::move(request), std::move(done), evidence_.tick(), std::string(stream.view())};
}

Pending Client::start(Request request, Duration timeout) {
  auto pending = std::make_shared<Answer>();
  start(std::move(request), timeout, [pending](const Answer& answer) { *pending = answer; });
  return pending;
}

Answer Client::await(const Pending& pending) {
  if (!world_.run_until([&] { return pending->arrived; }, 60s)) {
    evidence_.problem(engine_.name(), " never answered: ", describe_in_flight());
  }
  return *pending;
}

Answer Client::insist(const Request& request, std::optional<wire::ErrorCode> final) {
  const Time deadline = world_.now() + 20s;
  Answer answer = call(request);
  const auto goes_on = [&] { return answer.retryable() && (!final || answer.error != final); };
  while (goes_on() && world_.now() < deadline) {
    world_.run_for(100ms);
    answer = call(request);
  }
  if (goes_on()) evidence_.problem("no progress: ", request, " -> ", answer);
  return answer;
}

Answer Client::read(std::string tag, SeqNum after) {
  const Read first{.tag = std::move(tag), .after = after};
  Answer all = call(first);
  while (all.ok() && all.more) {
    Answer page = call(next_page(first, all));
    page.records.insert(page.records.begin(), all.records.begin(), all.records.end());
    all = std::move(page);
  }
  return all;
}

std::vector<wire::HeldTag> Client::held(const std::string& prefix) {
  std::vector<wire::HeldTag> all;
  for (ListHeld list{prefix};;) {
    const wire::HeldPage page = decode<wire::HeldPage>(insist(list).text).value_or(wire::HeldPage());
    all.insert(all.end(), page.tags.begin(), page.tags.end());
    if (page.cursor.empty()) break;
    list.cursor = page.cursor;
  }
  std::ranges::sort(all, {}, &wire::HeldTag::tag);
  return all;
}

bool Client::erase(const wire::EraseCommand& command) {
  const Answer answer = insist(command);
  if (!answer.ok()) evidence_.problem("can't erase ", command.tag, ": ", answer);
  return answer.ok() && decode<wire::Completion>(answer.text)->done;
}

void Client::erase_and_wait(const wire::EraseCommand& command) {
  const Time deadline = world_.now() + 30s;
  for (Duration pause = 10ms; !erase(command) && evidence_.problems().empty(); pause += pause / 4) {
    if (world_.now() > deadline) evidence_.problem("the purge never ends: ", insist(command));
    world_.run_for(pause);
  }
}

void Client::forget(SeqNum before) {
  const Time deadline = world_.now() + 5min;
  for (Duration pause = 10ms; evidence_.problems().empty(); pause += pause / 4) {
    const Answer answer = insist(Trim{before, true});
    if (answer.ok() && decode<wire::Completion>(answer.text)->done) return;
    if (!answer.ok() || world_.now() > deadline) evidence_.problem("the tags are never forgotten: ", answer);
    world_.run_for(pause);
  }
}

void Client::disconnect() {
  socket_.crash();
  socket_.boot();
  listen();
  fail_all();
}

std::string Client::describe_in_flight() const {
  std::string all;
  for (const auto& [number, call] : calls_) all += text("#", number, " ", call.request, "; ");
  return all;
}

void Client::receive(const Message& message) {
  if (const auto appended = message.as<wire::Appended>()) return take(*appended);
  if (const auto dated = message.as<wire::DatedAppended>())
    return take(wire::Appended{dated->request, dated->seq, dated->duplicate});
  if (const auto page = message.as<wire::Page>()) return take(*page);
  if (const auto done = message.as<wire::Done>()) return take(*done);
  if (const auto error = message.as<wire::Error>()) return take(*error);
  if (message.type == wire::Incarnation::kType) return;
  if (const auto conflict = message.as<wire::Conflict>();
      conflict && calls_.contains(conflict->error.request)) {
    Call& call = calls_[conflict->error.request];
    const history::MissingRecords missing = missing_in(*conflict, message_in(call.message));
    evidence_.history.add({call.started, evidence_.tick(), engine_.name()}, missing.read, missing.page);
    call.done = [done = call.done, records = answer_of(missing.page).records](Answer answer) {
      answer.records = records;
      done(answer);
    };
    return take(conflict->error);
  }
  evidence_.problem(engine_.name(), " sent a client a message of type ", int{message.type});
}

void Client::fail_all() {
  for (const auto& [number, call] : std::exchange(calls_, {})) {
    finish(call, wire::Error{number, wire::ErrorCode::kUnavailable, true, true, {}, "the connection broke"});
  }
}

template <class Reply>
void Client::take(const Reply& reply) {
  const auto node = calls_.extract(reply.request);
  if (!node) return evidence_.problem(engine_.name(), " answered #", reply.request, ", which wasn't waiting");
  finish(node.mapped(), reply);
}

template <class Reply>
void Client::finish(const Call& call, const Reply& reply) {
  Answer answer = answer_of(reply);
  world_.trace(socket_.name(), "#", reply.request, " -> ", answer);
  const history::Call period{call.started, evidence_.tick(), engine_.name()};
  const Message sent = message_in(call.message);
  const bool fits = record<wire::Append>(evidence_.history, period, sent, reply) ||
                    record<wire::Read>(evidence_.history, period, sent, reply) ||
                    record<wire::Scan>(evidence_.history, period, sent, reply) ||
                    record<wire::Trim>(evidence_.history, period, sent, reply) ||
                    record<wire::DatedAppend>(evidence_.history, period, sent, reply) ||
                    record<wire::ReleasingAppend>(evidence_.history, period, sent, reply) ||
                    record<wire::Release>(evidence_.history, period, sent, reply) ||
                    sent.type == wire::Admin::kType || sent.type == wire::ListHeld::kType;
  if constexpr (requires { evidence_.history.add(period, wire::EraseCommand(), reply); }) {
    if (const auto* erase = std::get_if<wire::EraseCommand>(std::get_if<wire::Command>(&call.request)))
      evidence_.history.add(period, *erase, reply);
  }
  if (!fits) evidence_.problem(call.request, " got an answer of type ", int{Reply::kType});
  world_.scheduler().after(0s, [done = call.done, answer = std::move(answer)] { done(answer); });
}

}  // namespace metalog::sim
