#include "checker/history/recorder.h"

#include <cerrno>
#include <charconv>
#include <cstring>
#include <fstream>

#include "common/base/hash.h"
#include "common/base/text.h"

namespace metalog::history {
namespace {

bool needs_escape(unsigned char byte) {
  return byte <= ' ' || byte >= 0x7f || byte == '%' || byte == ',' || byte == '=';
}

void append_number(std::string& out, uint64_t number, int base) {
  char digits[20];
  out.append(digits, std::to_chars(digits, digits + sizeof digits, number, base).ptr);
}

}  // namespace

Recorder::Recorder() : text_(kHeader) { text_ += '\n'; }

void Recorder::add(const Call& call, const wire::DatedAppend& request, const wire::Appended& answer) {
  put_request(call, request);
  put_answer(answer);
}

void Recorder::add(const Call& call, const wire::DatedAppend& request, const wire::Error& answer) {
  put_request(call, request);
  put_error(answer.maybe_applied ? kNoAnswer : answer);
}

void Recorder::add(const Call& call, const wire::ReleasingAppend& request, const wire::Appended& answer) {
  put_request(call, request.append, request.upto);
  put_answer(answer);
}

void Recorder::add(const Call& call, const wire::ReleasingAppend& request, const wire::Error& answer) {
  put_request(call, request.append, request.upto);
  put_error(answer.maybe_applied ? kNoAnswer : answer);
}

void Recorder::add(const Call& call, const wire::Read& request, const wire::Page& answer) {
  add(call, wire::Scan{request}, answer);
}

void Recorder::add(const Call& call, const wire::Scan& request, const wire::Page& answer) {
  put_request(call, request);
  put(" -> page ", answer.upto.value);
  put(" ", answer.next.value);
  text_ += answer.more ? " more" : " end";
  Item item;
  for (Bytes rest = answer.items; take_item(rest, item);) {
    put(" ", item.seq.value);
    if (item.batch_continues) text_ += '+';
    put(",", item.time_ms);
    put_name(",", item.record.tag);
    text_ += ',';
    put_record(item.record);
  }
  text_ += '\n';
}

void Recorder::add(const Call& call, const wire::Read& request, const wire::Error& answer) {
  add(call, wire::Scan{request}, answer);
}

void Recorder::add(const Call& call, const wire::Scan& request, const wire::Error& answer) {
  put_request(call, request);
  put_error(answer);
}

void Recorder::add(const Call& call, const wire::Trim& request, const wire::Done& answer) {
  put_request(call, request);
  if (const auto completion = decode<wire::Completion>(answer.result); completion && !completion->done)
    text_ += " later";
  text_ += " -> done\n";
}

void Recorder::add(const Call& call, const wire::Trim& request, const wire::Error& answer) {
  put_request(call, request);
  put_error(answer.maybe_applied ? kNoAnswer : answer);
}

void Recorder::add(const Call& call, const wire::Release& request, const wire::Done& /*answer*/) {
  put_request(call, request);
  text_ += " -> done\n";
}

void Recorder::add(const Call& call, const wire::Release& request, const wire::Error& answer) {
  put_request(call, request);
  if (answer.code == wire::ErrorCode::kConflict && !answer.maybe_applied && !request.upto)
    return void(text_ += " -> not_applied\n");
  put_error(answer.maybe_applied ? kNoAnswer : answer);
}

void Recorder::add(const Call& call, const wire::EraseCommand& request, const wire::Done& /*answer*/) {
  put_request(call, request);
  text_ += " -> done\n";
}

void Recorder::add(const Call& call, const wire::EraseCommand& request, const wire::Error& answer) {
  put_request(call, request);
  if (answer.code == wire::ErrorCode::kConflict && !answer.maybe_applied)
    return void(text_ += " -> not_applied\n");
  put_error(answer.maybe_applied ? kNoAnswer : answer);
}

void Recorder::cut_off(const Call& period) {
  begin("cutoff", period);
  text_ += '\n';
}

void Recorder::partial() { text_ += "partial\n"; }

void Recorder::clock_error(uint64_t bound) {
  put("clock_error ", bound);
  text_ += '\n';
}

void Recorder::comment(std::string_view line) { text_ += metalog::text("# ", line, "\n"); }

Status Recorder::move_to(const std::string& path) {
  std::ofstream file(path, std::ios::binary | std::ios::app);
  file << text_;
  file.close();
  if (!file) return Failure{metalog::text("can't write ", path, ": ", std::strerror(errno)), errno};
  text_.clear();
  return {};
}

void Recorder::begin(std::string_view verb, const Call& call) {
  text_ += verb;
  put(" ", call.start);
  put(" ", call.end);
  put_name(" ", call.via.empty() ? "-" : call.via);
}

void Recorder::put_request(const Call& call, const wire::DatedAppend& request, std::optional<SeqNum> upto) {
  begin("append", call);
  if (request.since != SeqNum()) put(" since=", request.since.value);
  if (upto) put(" upto=", upto->value);
  if (request.if_last) put(" if_last=", request.if_last->value);
  if (request.hold == wire::HoldChange::kHold) text_ += " hold";
  if (request.hold == wire::HoldChange::kHoldIfNew) text_ += " hold_if_new";
  if (releases(request.hold)) text_ += " release";
  RecordView record;
  bool first = true;
  for (Bytes rest = request.records; take_record(rest, record); first = false) {
    if (first) put_name(" tag=", record.tag);
    text_ += ' ';
    put_record(record);
  }
}

void Recorder::put_request(const Call& call, const wire::Scan& scan) {
  const wire::Read& request = scan.read;
  begin("read", call);
  if (!request.tag.empty()) put_name(" tag=", request.tag);
  if (!request.id.empty()) put_name(" id=", request.id);
  if (request.after.value != 0) put(" after=", request.after.value);
  if (request.upto) put(" upto=", request.upto->value);
  put(" limit=", request.limit);
  if (request.backward) text_ += " backward";
  if (!scan.prefix.empty()) put_name(" prefix=", scan.prefix);
  if (scan.share.count != 1) {
    put(" share=", scan.share.index);
    put("/", scan.share.count);
  }
  if (scan.batches) text_ += " batches";
}

void Recorder::put_request(const Call& call, const wire::Trim& request) {
  begin("trim", call);
  put(" before=", request.before.value);
  if (request.forget) text_ += " forget";
}

void Recorder::put_request(const Call& call, const wire::Release& request) {
  begin("release", call);
  put_name(" tag=", request.tag);
  if (request.upto) put(" upto=", request.upto->value);
  if (request.before) put(" before=", request.before->value);
}

void Recorder::put_request(const Call& call, const wire::EraseCommand& request) {
  begin("erase", call);
  put_name(" tag=", request.tag);
  put(" upto=", request.upto.value);
}

void Recorder::put_answer(const wire::Appended& answer) {
  put(answer.duplicate ? " -> duplicate " : " -> ok ", answer.seq.value);
  text_ += '\n';
}

void Recorder::put_error(const wire::Error& error) {
  switch (error.code) {
    case wire::ErrorCode::kConflict:
      put(" -> conflict ", error.seq.value);
      break;
    case wire::ErrorCode::kIdReused:
      put(" -> id_reused ", error.seq.value);
      break;
    case wire::ErrorCode::kTrimmed:
      put(" -> trimmed ", error.seq.value);
      break;
    case wire::ErrorCode::kBeyondTail:
      put(" -> beyond_tail ", error.seq.value);
      break;
    default:
      text_ += error.maybe_applied ? " -> unknown" : " -> not_applied";
  }
  text_ += '\n';
}

void Recorder::put_record(const RecordView& record) {
  put_name("", record.id);
  text_ += ',';
  append_number(text_, hash64(record.data), 16);
  record.for_each_also([&](Bytes tag) { put_name(",", tag); });
}

void Recorder::put(std::string_view prefix, uint64_t number) {
  text_ += prefix;
  append_number(text_, number, 10);
}

void Recorder::put_name(std::string_view prefix, std::string_view name) {
  static constexpr std::string_view kHex = "0123456789ABCDEF";
  text_ += prefix;
  for (const unsigned char byte : name) {
    if (needs_escape(byte)) {
      text_ += {'%', kHex[byte >> 4], kHex[byte & 15]};
    } else {
      text_ += static_cast<char>(byte);
    }
  }
}

}  // namespace metalog::history
