#include "client/json/answers.h"

#include <algorithm>
#include <boost/beast/core/detail/base64.hpp>
#include <nlohmann/json.hpp>

#include "common/base/text.h"

namespace metalog::json {
namespace {

bool needs_no_escape(char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; }

void append_base64(std::string& out, std::string_view data) {
  namespace base64 = boost::beast::detail::base64;
  const size_t start = out.size();
  out.resize(start + base64::encoded_size(data.size()));
  base64::encode(out.data() + start, data.data(), data.size());
}

const char* literal(bool value) { return value ? "true" : "false"; }

// What an error's sequence number is called, or null if it has none.
const char* seq_field(client::ErrorCode code) {
  switch (code) {
    case client::ErrorCode::kConflict:
      return "last";
    case client::ErrorCode::kIdReused:
      return "seq";
    case client::ErrorCode::kTrimmed:
      return "trimmed_before";
    case client::ErrorCode::kBeyondTail:
      return "tail";
    default:
      return nullptr;
  }
}

// It stops once it is past `enough_bytes`. If that leaves records out, it gives the `next` that leads to
// them.
std::optional<uint64_t> append_records(std::string& out, const client::Page& page,
                                       size_t enough_bytes = SIZE_MAX) {
  out += '[';
  std::optional<uint64_t> next;
  uint64_t last = 0;
  for (const client::Record& record : page) {
    if (last != 0 && out.size() > enough_bytes) {
      next = record.seq > last ? last : last - 1;
      break;
    }
    if (out.back() != '[') out += ',';
    append_record(out, record);
    last = record.seq;
  }
  out += ']';
  return next;
}

}  // namespace

void append_string(std::string& out, std::string_view text) {
  if (std::ranges::all_of(text, needs_no_escape)) {
    out.append(1, '"').append(text).append(1, '"');
  } else {
    out += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
}

void append_record(std::string& out, const client::Record& record) {
  out.append(R"({"seq":)").append(std::to_string(record.seq)).append(R"(,"tag":)");
  append_string(out, record.tag);
  out += R"(,"also":[)";
  for (const std::string_view tag : record.also()) {
    if (out.back() != '[') out += ',';
    append_string(out, tag);
  }
  out += R"(],"id":)";
  append_string(out, record.id);
  out.append(R"(,"time":)").append(std::to_string(record.time_ms)).append(R"(,"data":")");
  append_base64(out, record.data);
  out += record.batch_continues ? R"(","batch_continues":true})" : R"("})";
}

std::string of(const client::Page& page, size_t enough_bytes) {
  std::string out = R"({"records":)";
  const std::optional<uint64_t> next = append_records(out, page, enough_bytes);
  out.append(R"(,"upto":)").append(std::to_string(page.upto));
  out.append(R"(,"next":)").append(std::to_string(next.value_or(page.next)));
  out.append(R"(,"more":)").append(literal(page.more || next)).append("}");
  return out;
}

std::string of(const client::Appended& appended) {
  return R"({"seq":)" + std::to_string(appended.seq) + R"(,"duplicate":)" + literal(appended.duplicate) + "}";
}

uint64_t age_ms(const client::HeldTag& held, uint64_t now_ms) {
  return held.records == 0 ? 0 : now_ms - std::min(now_ms, held.time_ms);
}

std::string of(const client::HeldTag& held, uint64_t now_ms) {
  std::string out = R"({"tag":)";
  append_string(out, held.tag);
  return out + text(R"(,"first":)", held.first, R"(,"time":)", held.time_ms, R"(,"age_ms":)",
                    age_ms(held, now_ms), R"(,"records":)", held.records, R"(,"bytes":)", held.bytes, "}");
}

std::string of(const client::Error& error) {
  std::string out = R"({"error":)";
  append_string(out, client::name_of(error.code));
  if (const char* field = seq_field(error.code)) {
    out.append(",\"").append(field).append("\":").append(std::to_string(error.seq));
  }
  out += R"(,"message":)";
  append_string(out, error.message);
  out += R"(,"outcome":)";
  append_string(out, client::name_of(error.outcome));
  out.append(R"(,"retry":)").append(literal(error.retry)).append("}");
  return out;
}

std::string with_missing(const client::Error& error) {
  std::string out = of(error);
  out.back() = ',';
  append_records(out += R"("missing":)", error.missing);
  return out + '}';
}

}  // namespace metalog::json
