#include "recording/recorded_session.h"

#include <algorithm>

namespace metalog::recording {
namespace {

std::optional<SeqNum> to_seq(std::optional<uint64_t> number) {
  return number ? std::optional(SeqNum(*number)) : std::nullopt;
}

wire::Appended to_wire(const client::Appended& appended, Buffer& /*items*/) {
  return {.seq = SeqNum(appended.seq), .duplicate = appended.duplicate};
}

wire::Done to_wire(const std::string& /*result*/, Buffer& /*items*/) { return {}; }

wire::Page to_wire(const client::Page& page, Buffer& items) {
  items.clear();
  for (const client::Record& record : page) {
    append_item(items, SeqNum(record.seq), record.time_ms, {});
    append_record(items, record.tag, record.id, record.also(), record.data);
  }
  return {.upto = SeqNum(page.upto),
          .next = SeqNum(page.next),
          .more = page.more,
          .items = {items.data(), items.size()}};
}

}  // namespace

uint64_t now_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

RecordedSession::RecordedSession(client::Loop& loop, const client::Options& options,
                                 history::Recorder& recorder)
    : session_(loop, options),
      recorder_(recorder),
      via_(options.endpoints.size() == 1 ? options.endpoints[0] : "") {}

template <class Request, class Value>
void RecordedSession::record(uint64_t start, const Request& request, const client::Reply<Value>& reply) {
  const history::Call call{start, std::max(start, now_ns()), via_};
  if (reply) return recorder_.add(call, request, to_wire(*reply, items_));
  const client::Error& error = reply.error();
  recorder_.add(call, request,
                wire::Error{.code = static_cast<wire::ErrorCode>(error.code),
                            .maybe_applied = error.outcome == client::Outcome::kUnknown,
                            .seq = SeqNum(error.seq)});
}

void RecordedSession::append(const AppendCall& call, client::Callback<client::Appended> done) {
  std::vector<std::vector<std::string_view>> also(call.entries.size());
  std::vector<client::Batch::Entry> entries;
  Buffer packed;
  for (const AppendCall::Entry& entry : call.entries) {
    std::vector<std::string_view>& tags = also[entries.size()];
    tags.assign(entry.also.begin(), entry.also.end());
    entries.push_back({.data = entry.data, .id = entry.id, .also = tags});
    append_record(packed, call.tag, entry.id, tags, entry.data);
  }
  session_.append(
      client::Batch{.tag = call.tag, .entries = entries, .if_last = call.if_last},
      [this, start = now_ns(), if_last = to_seq(call.if_last),
       records = std::string(packed.data(), packed.size()), done = std::move(done)](const auto& reply) {
        record(start, wire::Append{.if_last = if_last, .records = records}, reply);
        done(reply);
      });
}

void RecordedSession::read(const client::Read& read, client::Callback<client::Page> done) {
  session_.read(read, [this, start = now_ns(), read, tag = std::string(read.tag), id = std::string(read.id),
                       done = std::move(done)](const auto& reply) {
    record(start,
           wire::Read{.after = SeqNum(read.after),
                      .upto = to_seq(read.upto),
                      .limit = read.limit,
                      .backward = read.backward,
                      .tag = Bytes(tag),
                      .id = Bytes(id)},
           reply);
    done(reply);
  });
}

void RecordedSession::trim(const client::Trim& trim, client::Callback<std::string> done) {
  session_.trim(trim, [this, start = now_ns(), trim, done = std::move(done)](const auto& reply) {
    record(start, wire::Trim{.before = SeqNum(trim.before), .forget = trim.forget}, reply);
    done(reply);
  });
}

}  // namespace metalog::recording
