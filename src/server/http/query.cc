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
bool parse(std::string_view digits, T& value) {
  const char* end = digits.data() + digits.size();
  const std::from_chars_result result = std::from_chars(digits.data(), end, value);
  return result.ec == std::errc() && result.ptr == end;
}

// The letters that stand for themselves in a value.
constexpr std::array<bool, 256> kIsPlain = [] {
  constexpr auto kPlain = boost::urls::pchars + "/?" - "&+";
  std::array<bool, 256> is_plain{};
  for (size_t letter = 0; letter < is_plain.size(); ++letter)
    is_plain[letter] = kPlain(static_cast<char>(letter));
  return is_plain;
}();

bool begins_with_escape(std::string_view text) {
  const auto is_digit = boost::urls::grammar::hexdig_chars;
  return text[0] == '+' || (text[0] == '%' && text.size() > 2 && is_digit(text[1]) && is_digit(text[2]));
}

// Queries are written as forms are, with '+' for a space. It has been checked.
std::string decoded(std::string_view encoded) {
  return boost::urls::pct_string_view(encoded).decode(boost::urls::encoding_opts(/*space_as_plus_=*/true));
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
  for (size_t at = 0; at < query.size(); ++at) {
    const size_t start = at;
    bool has_escapes = false;
    for (;; ++at) {
      while (at < query.size() && kIsPlain[static_cast<uint8_t>(query[at])]) ++at;
      if (at == query.size() || query[at] == '&') break;
      has_escapes = true;
      if (begins_with_escape(query.substr(at))) continue;
      parameters_.clear();
      fail("the URL is malformed: percent-encode its parameters");
      return;
    }
    const std::string_view whole = query.substr(start, at - start);
    if (whole.empty()) continue;
    const size_t sign = std::min(whole.find('='), whole.size());
    parameters_.push_back(
        {whole.substr(0, sign), whole.substr(std::min(sign + 1, whole.size())), has_escapes});
  }
}

bool QueryString::Parameter::has_escaped_name(std::string_view wanted) const {
  const bool is_plain =
      std::ranges::none_of(name, [](char letter) { return letter == '%' || letter == '+'; });
  return is_plain ? name == wanted : decoded(name) == wanted;
}

std::string QueryString::Parameter::text() const { return has_escapes ? decoded(value) : std::string(value); }

size_t QueryString::count(std::string_view name) const {
  return std::ranges::count_if(parameters_,
                               [&](const Parameter& parameter) { return parameter.offers(name); });
}

void QueryString::take_each(std::string_view name, const auto& visit) {
  for (Parameter& parameter : parameters_) {
    if (!parameter.offers(name)) continue;
    parameter.is_taken = true;
    if (parameter.value.empty()) fail(text("the parameter ", name, " is empty"));
    visit(parameter);
  }
}

const QueryString::Parameter* QueryString::take_one(std::string_view name) {
  const Parameter* first = nullptr;
  take_each(name, [&](const Parameter& parameter) {
    first == nullptr ? void(first = &parameter)
                     : fail(text("the parameter ", name, " is given more than once"));
  });
  return first;
}

std::vector<std::string> QueryString::take_all(std::string_view name) {
  std::vector<std::string> values;
  take_each(name, [&](const Parameter& parameter) { values.push_back(parameter.text()); });
  return values;
}

std::optional<std::string> QueryString::take(std::string_view name) {
  const Parameter* parameter = take_one(name);
  return parameter == nullptr ? std::nullopt : std::optional(parameter->text());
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
  const auto unknown = std::ranges::find(parameters_, false, &Parameter::is_taken);
  if (!mistake_ && unknown != parameters_.end())
    fail(text("unknown parameter \"", decoded(unknown->name), "\""));
  if (!missing_.empty()) fail(text("the parameter ", missing_, " is missing"));
  return mistake_;
}

}  // namespace metalog::http
