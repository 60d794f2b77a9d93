#include "server/http/query.h"

#include <algorithm>
#include <boost/url/src.hpp>
#include <charconv>
#include <cmath>

#include "common/base/joined.h"
#include "common/base/text.h"

namespace metalog::http {
namespace {

template <class T>
bool parse(const std::string& digits, T& value) {
  const char* end = digits.data() + digits.size();
  const std::from_chars_result result = std::from_chars(digits.data(), end, value);
  return result.ec == std::errc() && result.ptr == end;
}

constexpr auto kUnescaped = boost::urls::pchars + "/?";

bool is_escape(char letter) { return letter == '%' || letter == '+'; }

// Queries are written as forms are, with '+' for a space. It has been checked.
std::string decoded(std::string_view encoded) {
  if (std::ranges::none_of(encoded, is_escape)) return std::string(encoded);
  return boost::urls::pct_string_view(encoded).decode(boost::urls::encoding_opts(/*space_as_plus_=*/true));
}

bool is_well_formed(std::string_view query) {
  for (size_t at = 0; at < query.size(); ++at) {
    if (kUnescaped(query[at])) continue;
    const auto is_digit = boost::urls::grammar::hexdig_chars;
    if (query[at] != '%' || at + 2 >= query.size() || !is_digit(query[at + 1]) || !is_digit(query[at + 2]))
      return false;
  }
  return true;
}

}  // namespace

Target Target::of(std::string_view target) {
  const size_t question_mark = std::min(target.find('?'), target.size());
  return {target.substr(0, question_mark), target.substr(std::min(question_mark + 1, target.size()))};
}

std::string decoded_path(std::string_view path) {
  const auto encoded = boost::urls::make_pct_string_view(path);
  return encoded && encoded->decoded_size() < path.size() ? encoded->decode() : std::string(path);
}

QueryString::QueryString(std::string_view query) {
  if (!is_well_formed(query)) {
    fail("the URL is malformed: percent-encode its parameters");
    return;
  }
  while (!query.empty()) {
    const std::string_view whole = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(whole.size() + 1, query.size()));
    Parameter parameter;
    size_t at = 0;
    for (; at < whole.size() && whole[at] != '='; ++at) parameter.has_plain_name &= !is_escape(whole[at]);
    parameter.name = whole.substr(0, at);
    parameter.value = whole.substr(std::min(at + 1, whole.size()));
    if (!whole.empty()) parameters_.push_back(parameter);
  }
}

bool QueryString::Parameter::has_name(std::string_view wanted) const {
  return has_plain_name ? name == wanted : decoded(name) == wanted;
}

size_t QueryString::count(std::string_view name) const {
  return std::ranges::count_if(parameters_,
                               [&](const Parameter& parameter) { return parameter.has_name(name); });
}

void QueryString::take_each(std::string_view name, const auto& visit) {
  const auto is_taken = [&](const Parameter& parameter) {
    if (!parameter.has_name(name)) return false;
    if (parameter.value.empty()) fail(text("the parameter ", name, " is empty"));
    visit(parameter.value);
    return true;
  };
  parameters_.erase(std::remove_if(parameters_.begin(), parameters_.end(), is_taken), parameters_.end());
}

std::vector<std::string> QueryString::take_all(std::string_view name) {
  std::vector<std::string> values;
  take_each(name, [&](std::string_view value) { values.push_back(decoded(value)); });
  return values;
}

std::optional<std::string> QueryString::take(std::string_view name) {
  std::optional<std::string> first;
  take_each(name, [&](std::string_view value) {
    first ? fail(text("the parameter ", name, " is given more than once")) : void(first = decoded(value));
  });
  return first;
}

std::string QueryString::take_needed(std::string_view name) {
  std::optional<std::string> value = take(name);
  require(value.has_value(), name);
  return std::move(value).value_or("");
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

std::string text_of(client::Mark mark) { return joined(mark.life, "-", mark.seq); }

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
  if (!mistake_ && !parameters_.empty())
    fail(text("unknown parameter \"", decoded(parameters_.front().name), "\""));
  if (!missing_.empty()) fail(text("the parameter ", missing_, " is missing"));
  return mistake_;
}

}  // namespace metalog::http
