#include "server/http/call_headers.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <ctime>

#include "common/base/text.h"

namespace metalog::http {
namespace {

constexpr size_t kMostHeaderBytes = 32 * kKiB;
constexpr int64_t kLongestSeconds = 365 * 86'400;
// The call's framing and its meaning depend on these.
constexpr Bytes kOwnHeaders[] = {"Connection", "Content-Encoding",  "Content-Length",    "Content-Type",
                                 "Expect",     "Metalog-Signature", "Transfer-Encoding", "Upgrade"};

size_t count_named(const Headers& headers, Bytes name) {
  return std::ranges::count_if(headers,
                               [&](const auto& header) { return boost::iequals(header.first, name); });
}

bool is_token(Bytes name) {
  return !name.empty() && std::ranges::all_of(name, [](char letter) {
    return letter > ' ' && letter <= '~' && Bytes(R"("(),/:;<=>?@[\]{})").find(letter) == Bytes::npos;
  });
}

bool is_control(unsigned char letter) { return (letter < ' ' && letter != '\t') || letter == 0x7f; }

// In Unix seconds. RFC 9110 has three forms, of which two are obsolete.
std::optional<int64_t> parse_http_date(Bytes http_date) {
  for (const char* form : {"%a, %d %b %Y %T GMT", "%a, %d-%b-%y %T GMT", "%a %b %d %T %Y"}) {
    tm parts{};
    if (strptime(std::string(http_date).c_str(), form, &parts) != nullptr) return timegm(&parts);
  }
  return std::nullopt;
}

}  // namespace

Status check_headers(const Headers& configured) {
  for (const auto& [name, value] : configured) {
    if (!is_token(name)) return Failure{"a header's name has only letters, digits and the likes of - and _"};
    if (std::ranges::any_of(value, is_control))
      return Failure{text("the header ", name, " has a line break or another control character")};
    if (count_named(configured, name) > 1) return Failure{text("the header ", name, " is given twice")};
  }
  for (const Bytes name : kOwnHeaders) {
    if (count_named(configured, name) > 0) return Failure{text("the header ", name, " can't be set")};
  }
  if (header_lines("", configured).size() <= kMostHeaderBytes) return {};
  return Failure{text("the headers are past the limit of ", kMostHeaderBytes, " bytes")};
}

std::string header_lines(Bytes authority, const Headers& configured) {
  const std::pair<Bytes, Bytes> usual[] = {{"Host", authority},
                                           {"User-Agent", "metalog"},
                                           {"Accept", "*/*"},
                                           {"Accept-Encoding", "identity"},
                                           {"Content-Type", "application/json"}};
  std::string lines;
  for (const auto& [name, value] : usual) {
    if (count_named(configured, name) == 0) lines += text(name, ": ", value, "\r\n");
  }
  for (const auto& [name, value] : configured) lines += text(name, ": ", value, "\r\n");
  return lines;
}

Duration retry_after(Bytes value, Bytes http_date, uint64_t now_ms) {
  int64_t seconds = 0;
  if (const std::optional<int64_t> until = parse_http_date(value)) {
    // The two machines' clocks may differ.
    seconds = *until - parse_http_date(http_date).value_or(now_ms / 1000);
  } else if (std::from_chars(value.begin(), value.end(), seconds).ec == std::errc::result_out_of_range) {
    seconds = value.starts_with('-') ? 0 : kLongestSeconds;
  }
  return std::chrono::seconds(std::clamp<int64_t>(seconds, 0, kLongestSeconds));
}

}  // namespace metalog::http
