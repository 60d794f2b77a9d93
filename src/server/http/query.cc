#include "server/http/query.h"

#include <boost/url/parse_query.hpp>
#include <boost/url/src.hpp>
#include <charconv>
#include <cmath>

#include "common/base/text.h"

namespace metalog::http {
namespace {

template <class T>
bool parse(const std::string& digits, T& value) {
  const char* end = digits.data() + digits.size();
  const std::from_chars_result result = std::from_chars(digits.data(), end, value);
  return result.ec == std::errc() && result.ptr == end;
}

// Queries are written as forms are, with '+' for a space.
std::string decoded(boost::urls::pct_string_view encoded) {
  return encoded.decode(boost::urls::encoding_opts(/*space_as_plus_=*/true));
}

}  // namespace

std::string decoded_path(std::string_view path) {
  const auto encoded = boost::urls::make_pct_string_view(path);
  return encoded && encoded->decoded_size() < path.size() ? encoded->decode() : std::string(path);
}

QueryString::QueryString(std::string_view query) {
  const auto parsed = boost::urls::parse_query(query);
  if (!parsed) {
    fail("the URL is malformed: percent-encode its parameters");
    return;
  }
  for (const auto parameter : *parsed) {
    if (!parameter.key.empty() || parameter.has_value) {
      parameters_.emplace_back(decoded(parameter.key), decoded(parameter.value));
    }
  }
}

std::vector<std::string> QueryString::take_all(std::string_view name) {
  std::vector<std::string> values;
  std::erase_if(parameters_, [&](const auto& parameter) {
    if (parameter.first != name) return false;
    if (parameter.second.empty()) fail(text("the parameter ", name, " is empty"));
    values.push_back(parameter.second);
    return true;
  });
  return values;
}

std::optional<std::string> QueryString::take(std::string_view name) {
  std::vector<std::string> values = take_all(name);
  if (values.empty()) return std::nullopt;
  if (values.size() > 1) fail(text("the parameter ", name, " is given more than once"));
  return std::move(values.front());
}

std::string QueryString::take_needed(std::string_view name) {
  const std::optional<std::string> value = take(name);
  require(value.has_value(), name);
  return value.value_or("");
}

std::optional<uint64_t> QueryString::take_number(std::string_view name) {
  const std::optional<std::string> digits = take(name);
  if (!digits) return std::nullopt;
  uint64_t number = 0;
  if (!parse(*digits, number)) fail(text("the parameter ", name, " must be a whole number, 0 or more"));
  return number;
}

std::optional<std::chrono::milliseconds> QueryString::take_seconds(std::string_view name, uint32_t most) {
  const std::optional<std::string> digits = take(name);
  if (!digits) return std::nullopt;
  double seconds = 0;
  if (!parse(*digits, seconds) || std::isnan(seconds) || seconds < 0 || seconds > most) {
    fail(text("the parameter ", name, " must be a number of seconds from 0 to ", most));
    return std::nullopt;
  }
  return std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
}

std::string text_of(client::Mark mark) { return std::to_string(mark.life) + "-" + std::to_string(mark.seq); }

std::optional<client::Mark> QueryString::take_mark(std::string_view name) {
  const std::optional<std::string> given = take(name);
  if (!given) return std::nullopt;
  client::Mark mark;
  const char* const end = given->data() + given->size();
  const char* const dash = std::from_chars(given->data(), end, mark.life).ptr;
  if (dash != end) std::from_chars(dash + 1, end, mark.seq);
  if (text_of(mark) == *given && mark.life != 0) return mark;
  fail(std::string(name) + " must be a value of the header Metalog-Mark");
  return std::nullopt;
}

bool QueryString::take_flag(std::string_view name) {
  const std::optional<std::string> word = take(name);
  if (word && word != "true" && word != "false") fail(text("the parameter ", name, " must be true or false"));
  return word == "true";
}

void QueryString::require(bool given, std::string_view name) {
  if (!given) missing_ = name;
}

void QueryString::fail(std::string message) {
  if (!mistake_) mistake_ = std::move(message);
}

std::optional<std::string> QueryString::finish() {
  if (!mistake_ && !parameters_.empty()) fail(text("unknown parameter \"", parameters_.front().first, "\""));
  if (!missing_.empty()) fail(text("the parameter ", missing_, " is missing"));
  return mistake_;
}

}  // namespace metalog::http
