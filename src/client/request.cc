#include "client/request.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/base/check.h"
#include "common/base/text.h"
#include "common/wire/admin.h"
#include "common/wire/call.h"
#include "common/wire/date.h"
#include "common/wire/hold.h"
#include "common/wire/scan.h"
#include "common/wire/workflow.h"

namespace metalog::client {
namespace {

// Longer times are cut to this, so that two of them add up within the wire's 32 bits.
constexpr Milliseconds kLongestTime{INT32_MAX};

Milliseconds clamped(Milliseconds time) { return std::clamp(time, Milliseconds::zero(), kLongestTime); }

[[gnu::noinline]] Error invalid(std::string message) {
  return {.code = ErrorCode::kInvalid, .message = std::move(message)};
}
[[gnu::noinline]] Error too_large(std::string message) {
  return {.code = ErrorCode::kTooLarge, .message = std::move(message)};
}
[[gnu::noinline]] Error error_of(const BrokenLimit& broken) {
  return broken.too_large ? too_large(broken.message) : invalid(broken.message);
}

[[gnu::noinline]] Error no_randomness() {
  return {.retry = true, .message = "the OS gave no randomness for a request ID"};
}

using DrawnId = std::array<char, 32>;

// Asks the OS each time: a generator in memory would repeat itself in a forked or snapshotted process.
bool draw_id(DrawnId& id) {
  std::array<uint8_t, 16> random{};
  if (getentropy(random.data(), random.size()) != 0) return false;
  for (size_t i = 0; i < id.size(); ++i) id[i] = "0123456789abcdef"[(random[i / 2] >> (i % 2 * 4)) & 0xf];
  return true;
}

std::optional<Error> repeated_id(std::span<const Batch::Entry> entries) {
  if (entries.size() == 1) return std::nullopt;
  std::vector<Bytes> ids;
  for (const Batch::Entry& entry : entries) {
    if (!entry.id.empty()) ids.push_back(entry.id);
  }
  std::sort(ids.begin(), ids.end());
  if (std::adjacent_find(ids.begin(), ids.end()) == ids.end()) return std::nullopt;
  return invalid("two records of the batch have the same request ID");
}

std::optional<Error> add_record(Buffer& out, Bytes tag, const Batch::Entry& entry) {
  DrawnId drawn;
  Bytes id = entry.id;
  if (id.empty()) {
    if (!draw_id(drawn)) return no_randomness();
    id = Bytes(drawn.data(), drawn.size());
  }
  if (const auto broken = broken_limit(tag, id, entry.also, entry.data)) return error_of(*broken);
  append_record(out, tag, id, entry.also, entry.data);
  return std::nullopt;
}

std::optional<SeqNum> as_seq(std::optional<uint64_t> number) {
  return number ? std::optional(SeqNum(*number)) : std::nullopt;
}

template <class WireMessage>
void fill(Request& request, const WireMessage& message, std::optional<Milliseconds> timeout) {
  request.message.clear();
  append_message(request.message, message);
  request.timeout = timeout ? std::optional(clamped(*timeout)) : std::nullopt;
  request.wait = {};
  request.upto = request.least_upto = {};
  request.upto_at = 0;
  request.needs_tail = false;
  request.paged = false;
  request.is_call = WireMessage::kType == wire::Call::kType;
  request.needs_date =
      WireMessage::kType == wire::DatedAppend::kType || WireMessage::kType == wire::ReleasingAppend::kType;
  request.is_passed = WireMessage::kType == wire::PassedAppend::kType;
  request.changes_log = WireMessage::kType != wire::Read::kType && WireMessage::kType != wire::Scan::kType &&
                        WireMessage::kType != wire::Follow::kType &&
                        WireMessage::kType != wire::ListHeld::kType;
  request.needs_quorum = true;
  request.needs_storage = request.needs_date || request.is_passed;
}

// Every message that appends has its records, so far none, before its last `bytes_behind`. They are encoded
// in place, since a buffer kept for each thread would be gone when a destructor appends at the thread's end.
std::optional<Error> insert_records(const Batch& batch, Buffer& message, size_t bytes_behind) {
  const size_t start = message.size() - bytes_behind;
  const std::string behind(message.view().substr(start));
  CHECK(load<uint32_t>(message.data() + start - sizeof(uint32_t)) == 0);
  message.shrink_to(start);
  for (const Batch::Entry& entry : batch.entries) {
    if (auto error = add_record(message, batch.tag, entry)) return error;
    if (message.size() - start > kMaxAppendBytes) {
      return too_large(text("the batch has more bytes than the limit of ", kMaxAppendBytes));
    }
  }
  store(message.data() + start - sizeof(uint32_t), static_cast<uint32_t>(message.size() - start));
  message.append(behind);
  store(message.data(), static_cast<uint32_t>(message.size() - sizeof(uint32_t)));
  return std::nullopt;
}

// For a message that has its `upto` in front of its last `bytes_behind`.
void leave_room_for_upto(Request& request, size_t bytes_behind = 0) {
  request.upto_at = static_cast<uint32_t>(request.message.size() - bytes_behind - sizeof(SeqNum));
}

std::optional<Error> date_by(std::optional<uint64_t> upto, Request& request) {
  request.needs_tail = true;
  return upto ? request.set_upto(SeqNum(*upto)) : std::nullopt;
}

std::optional<Error> prepare_batch(const Batch& batch, Request& request) {
  if (batch.entries.empty()) return invalid("the batch is empty");
  if (batch.entries.size() > kMaxAppendRecords) {
    return too_large(
        text("the batch has ", batch.entries.size(), " records; the limit is ", kMaxAppendRecords));
  }
  if (auto error = repeated_id(batch.entries)) return error;
  const std::optional<SeqNum> if_last = as_seq(batch.if_last);
  const auto hold = batch.hold == Hold::kEndWorkflow ? wire::HoldChange::kEndWorkflow
                                                     : static_cast<wire::HoldChange>(batch.hold);
  if (const std::optional<Passed>& passed = batch.passed) {
    fill(request,
         wire::PassedAppend{0,
                            0,
                            passed->arrived_after.time_since_epoch() / 1ns,
                            as_seq(passed->since),
                            as_seq(passed->upto),
                            if_last,
                            {},
                            hold},
         batch.timeout);
    return insert_records(batch, request.message, sizeof(hold));
  }
  const wire::DatedAppend append{.if_last = if_last, .hold = hold};
  // A condition names the tag's newest record, so no hold can be younger than it.
  if (!releases(hold) || if_last) {
    fill(request, append, batch.timeout);
    return insert_records(batch, request.message, sizeof(hold));
  }
  fill(request, wire::ReleasingAppend{append}, batch.timeout);
  if (auto error = insert_records(batch, request.message, sizeof(hold) + sizeof(SeqNum))) return error;
  leave_room_for_upto(request);
  return date_by(std::nullopt, request);
}

void append_with_wait(Buffer& out, Bytes message, Milliseconds wait) {
  Bytes body = message.substr(kMessageHeaderBytes);
  wire::Read head;
  CHECK(take(body, head));
  head.wait_ms = static_cast<uint32_t>(wait.count());
  out.append(message);
  encode_at(out.data() + out.size() - message.size() + kMessageHeaderBytes, head);
}

wire::Call call_in(const Request& request) {
  Bytes body = request.message.view().substr(kMessageHeaderBytes);
  wire::Call call;
  CHECK(take(body, call));
  return call;
}

bool has_parameter(Bytes target, Bytes name) {
  return std::ranges::any_of(Bytes("?&"),
                             [&](char start) { return target.find(text(start, name, '=')) != Bytes::npos; });
}

void append_call(Buffer& out, const Request& request, Milliseconds wait, SeqNum since) {
  wire::Call call = call_in(request);
  std::string target(call.target);
  const auto add = [&](Bytes name, SeqNum value) {
    if (!has_parameter(target, name))
      target += text(target.find('?') == Bytes::npos ? '?' : '&', name, '=', value);
  };
  if (request.needs_date) add("since", since);
  if (request.needs_date && request.call_upto) add("upto", *request.call_upto);
  call.target = target;
  call.wait_ms = static_cast<uint32_t>(wait.count());
  append_message(out, call);
}

}  // namespace

bool Request::take_new_upto(SeqNum tail) {
  if (has_parameter(call_in(*this).target, "upto")) return false;
  call_upto = tail;
  return true;
}

std::optional<Error> Request::set_upto(SeqNum tail) {
  if (tail < least_upto) {
    return Error{.code = ErrorCode::kBeyondTail,
                 .seq = tail.value,
                 .message = text("`before` is ", least_upto + 1, ", but the log ends at ", tail)};
  }
  needs_tail = false;
  upto = tail;
  if (upto_at != 0) encode_at(message.data() + upto_at, upto);
  return std::nullopt;
}

void Request::write_attempt(Buffer& out, uint64_t number, Milliseconds attempt_timeout,
                            Milliseconds wait_left, SeqNum since) const {
  const size_t start = out.size();
  if (needs_tail) {
    append_message(out, wire::Read{});
  } else if (needs_date && since == SeqNum()) {
    append_message(out, wire::DatedAppend{});
  } else if (is_call) {
    append_call(out, *this, wait_left, since);
  } else if (wait_left == wait) {
    out.append(message.view());
  } else {
    append_with_wait(out, message.view(), wait_left);  // A Scan and a Follow begin with one too.
  }
  // Every request begins with two fields, and a date comes third.
  char* field = encode_at(out.data() + start + kMessageHeaderBytes, number);
  field = encode_at(field, static_cast<uint32_t>(clamped(attempt_timeout).count()));
  if (needs_date && !needs_tail && !is_call) encode_at(field, since);
}

[[gnu::flatten]] std::optional<Error> prepare(const Append& append, Request& request) {
  const Batch::Entry entry{append.data, append.id, append.also};
  return prepare_batch({append.tag, {&entry, 1}, append.if_last, append.timeout, append.hold, append.passed},
                       request);
}

std::optional<Error> prepare(const Batch& batch, Request& request) { return prepare_batch(batch, request); }

[[gnu::flatten]] std::optional<Error> prepare(const Read& read, Request& request) {
  if (!read.tag.empty()) {
    if (const auto broken = broken_tag_limit(read.tag)) return error_of(*broken);
  }
  if (!read.id.empty() || read.needs_id) {
    if (read.tag.empty()) return invalid("a read by request ID needs the record's home tag");
    if (const auto broken = broken_id_limit(read.id)) return error_of(*broken);
  }
  const Milliseconds wait = clamped(read.wait);
  if (read.upto && wait.count() > 0) return invalid("a read with `upto` can't wait");
  const wire::Read message{.after = SeqNum(read.after),
                           .upto = as_seq(read.upto),
                           .limit = std::min(read.limit, wire::kMaxPageRecords),
                           .backward = read.backward,
                           .wait_ms = static_cast<uint32_t>(wait.count()),
                           .tag = read.tag,
                           // An engine ignores the limit of a read by ID.
                           .id = read.limit == 0 ? Bytes() : read.id};
  if (read.is_scan()) {
    const metalog::Share share{read.share.index, read.share.count};
    if (const auto broken = broken_limit(message, read.prefix, share)) return error_of(*broken);
    fill(request, wire::Scan{message, read.prefix, share, read.batches}, read.timeout);
  } else if (read.follows && !read.tag.empty() && read.id.empty()) {
    fill(request, wire::Follow{message}, read.timeout);
  } else {
    fill(request, message, read.timeout);
  }
  request.wait = wait;
  request.paged = read.paged;
  request.needs_quorum = !read.upto;
  request.needs_storage = !read.upto && !read.tag.empty();
  return std::nullopt;
}

// A trim's point is its own date, once that is known not to lie past the tail.
std::optional<Error> prepare(const Trim& trim, Request& request) {
  fill(request, wire::Trim{.before = SeqNum(trim.before), .forget = trim.forget}, trim.timeout);
  request.least_upto = SeqNum(std::max<uint64_t>(trim.before, 1) - 1);
  return date_by(trim.upto, request);
}

std::optional<Error> prepare(const Release& release, Request& request) {
  if (const auto broken = broken_tag_limit(release.tag)) return error_of(*broken);
  const wire::Release message{0, 0, release.tag, SeqNum(), as_seq(release.before)};
  fill(request, message, release.timeout);
  leave_room_for_upto(request, encoded_size(message.before));
  return date_by(release.upto, request);
}

std::optional<Error> prepare(const Erase& erase, Request& request) {
  if (const auto broken = broken_tag_limit(erase.tag)) return error_of(*broken);
  const wire::Command command = wire::EraseCommand{std::string(erase.tag), SeqNum()};
  fill(request, wire::Admin{.command = encoded(command)}, erase.timeout);
  leave_room_for_upto(request);
  return date_by(erase.upto, request);
}

std::optional<Error> prepare(const AskDate& ask, Request& request) {
  fill(request, wire::AskDate{0, 0, ask.passed.arrived_after.time_since_epoch() / 1ns}, ask.timeout);
  request.changes_log = false;
  return std::nullopt;
}

std::optional<Error> prepare(const ListHeld& list, Request& request) {
  if (list.prefix.size() > kMaxTagBytes)
    return too_large(text("the prefix has more bytes than a tag's limit of ", kMaxTagBytes));
  if (list.cursor.size() > UINT8_MAX) return invalid("the cursor isn't one that a page gave");
  fill(request, wire::ListHeld{0, 0, list.prefix, list.cursor}, list.timeout);
  return std::nullopt;
}

std::optional<Error> prepare(const ListErasures& list, Request& request) {
  fill(request, wire::ListErasures{.after = list.after}, std::nullopt);
  return std::nullopt;
}

std::optional<Error> prepare(const ListPartitions& /*list*/, Request& request) {
  fill(request, wire::ListPartitions{}, std::nullopt);
  request.changes_log = request.needs_quorum = false;
  return std::nullopt;
}

std::optional<Error> prepare(const ApiCall& call, Request& request) {
  if (call.method.size() > UINT8_MAX) return invalid("that is no HTTP method");
  if (const auto broken = call.id.empty() ? std::nullopt : broken_id_limit(call.id)) return error_of(*broken);
  if (call.target.size() + call.body.size() > ApiCall::kMaxCommitBytes)
    return too_large(text("the call has more bytes than the limit of ", kMaxDataBytes));
  const Milliseconds wait = clamped(call.wait);
  const bool is_dated = call.method != "GET" && call.method != "HEAD" && !call.is_passed;
  DrawnId drawn;
  Bytes id = call.id;
  if (is_dated && id.empty()) {
    if (!draw_id(drawn)) return no_randomness();
    id = Bytes(drawn.data(), drawn.size());
  }
  fill(request,
       wire::Call{.wait_ms = static_cast<uint32_t>(wait.count()),
                  .method = call.method,
                  .target = call.target,
                  .id = id,
                  .body = call.body},
       call.timeout);
  request.wait = wait;
  request.needs_date = is_dated;
  request.call_upto.reset();
  request.changes_log = call.method != "GET";
  request.needs_quorum = false;  // Its answer doesn't prove that this engine's trim point is fresh.
  return std::nullopt;
}

std::optional<Error> prepare(const Command& command, Request& request) {
  if (command.encoded.size() > kMaxAppendBytes) {
    return too_large(text("the command has more bytes than the limit of ", kMaxAppendBytes));
  }
  fill(request, wire::Admin{.command = command.encoded}, command.timeout);
  return std::nullopt;
}

}  // namespace metalog::client
