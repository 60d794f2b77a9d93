#include "common/base/json_view.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>

namespace metalog::json {
namespace {

constexpr Bytes kByteOrderMark = "\xef\xbb\xbf";
constexpr char32_t kReplacement = 0xfffd;

bool is_space(char letter) { return letter == ' ' || letter == '\t' || letter == '\r' || letter == '\n'; }

void skip_space(Bytes& in) {
  while (!in.empty() && is_space(in.front())) in.remove_prefix(1);
}

bool take_sign(Bytes& in, char sign) {
  skip_space(in);
  if (!in.starts_with(sign)) return false;
  in.remove_prefix(1);
  return true;
}

struct Extent {
  size_t size_bytes = 0;  // Zero if it doesn't end.
  size_t levels = 0;
};

// Of the string that begins just before `from`, or the text's size if it doesn't end.
size_t closing_quote(Bytes text, size_t from) {
  // Most strings are too short for a search to pay.
  constexpr size_t kShortBytes = 16;
  size_t at = from;
  for (const size_t end = std::min(from + kShortBytes, text.size()); at < end;
       at += text[at] == '\\' ? 2 : 1) {
    if (text[at] == '"') return at;
  }
  for (at = text.find('"', at); at != Bytes::npos; at = text.find('"', at + 1)) {
    size_t slashes = 0;
    while (text[at - slashes - 1] == '\\') ++slashes;
    if (slashes % 2 == 0) return at;
  }
  return text.size();
}

// Of the string, list or object with which the text begins.
Extent extent_of(Bytes text) {
  size_t depth = 0;
  size_t deepest = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i];
    if (letter == '"') {
      i = closing_quote(text, i + 1);
    } else if (letter == '[' || letter == '{') {
      deepest = std::max(deepest, ++depth);
    } else if (letter == ']' || letter == '}') {
      --depth;
    }
    if (depth == 0 && i < text.size()) return {i + 1, deepest};
  }
  return {};
}

bool is_enclosed(Bytes text) {
  return text.starts_with('"') || text.starts_with('[') || text.starts_with('{');
}

bool ends_word(char letter) {
  return is_space(letter) || letter == ',' || letter == ':' || letter == ']' || letter == '}';
}

// Calls `take_item` for each item between the brackets.
bool walk(Bytes& in, char opening, char closing, const auto& take_item) {
  if (!take_sign(in, opening)) return false;
  if (take_sign(in, closing)) return true;
  do {
    if (!take_item(in)) return false;
  } while (take_sign(in, ','));
  return take_sign(in, closing);
}

template <class T>
std::optional<T> parsed(Bytes text, auto... base) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base...);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// Of an escape such as \u00e9.
std::optional<char32_t> unit_in(Bytes text) {
  if (!text.starts_with("\\u") || text.size() < 6) return std::nullopt;
  return parsed<uint16_t>(text.substr(2, 4), 16);
}

char32_t take_escape(Bytes& in) {
  const std::optional<char32_t> unit = unit_in(in);
  if (!unit) {
    const size_t known = Bytes("\"\\/bfnrt").find(in[1]);
    in.remove_prefix(2);
    return known == Bytes::npos ? kReplacement : "\"\\/\b\f\n\r\t"[known];
  }
  in.remove_prefix(6);
  if (*unit < 0xd800 || *unit > 0xdfff) return *unit;
  const char32_t low = unit_in(in).value_or(0);
  if (*unit >= 0xdc00 || low < 0xdc00 || low > 0xdfff) return kReplacement;
  in.remove_prefix(6);
  return 0x10000 + ((*unit - 0xd800) << 10) + (low - 0xdc00);
}

}  // namespace

View View::of(Bytes document) {
  if (document.starts_with(kByteOrderMark)) document.remove_prefix(kByteOrderMark.size());
  const View value = take(document);
  skip_space(document);
  return document.empty() ? value : View();
}

View View::take(Bytes& in) {
  skip_space(in);
  const View value(in.substr(
      0, is_enclosed(in) ? extent_of(in).size_bytes : std::ranges::find_if(in, ends_word) - in.begin()));
  in.remove_prefix(value.spelling_.size());
  return value;
}

bool View::take_members(Bytes& in, const auto& visit) {
  return walk(in, '{', '}', [&](Bytes& rest) {
    const View name = take(rest);
    const View value = name.spelling_.starts_with('"') && take_sign(rest, ':') ? take(rest) : View();
    if (value.exists()) visit(name, value);
    return value.exists();
  });
}

void View::find_members(Bytes document, std::span<const Bytes> names, std::span<View> values) {
  if (document.starts_with(kByteOrderMark)) document.remove_prefix(kByteOrderMark.size());
  const bool sound = take_members(document, [&](const View& name, const View& value) {
    for (size_t i = 0; i < names.size(); ++i) {
      if (name.is_text(names[i])) values[i] = value;
    }
  });
  skip_space(document);
  if (!sound || !document.empty()) std::ranges::fill(values, View());
}

// It is a string.
bool View::is_text(Bytes text) const {
  const Bytes content = spelling_.substr(1, spelling_.size() - 2);
  // An escape only makes a spelling longer.
  if (content.size() > text.size()) return content.find('\\') != Bytes::npos && this->text() == text;
  return content == text && content.find('\\') == Bytes::npos;
}

bool View::is_object() const {
  return for_each_member([](const View& /*name*/, const View& /*value*/) {});
}

size_t View::levels() const { return is_enclosed(spelling_) ? extent_of(spelling_).levels : 0; }

View View::operator[](Bytes name) const {
  return spelling_.starts_with('{') ? members_of(spelling_, name)[0] : View();
}

bool View::for_each_member(const std::function<void(const View& name, const View& value)>& visit) const {
  Bytes in = spelling_;
  return take_members(in, visit);
}

bool View::for_each_element(const std::function<void(const View&)>& visit) const {
  Bytes in = spelling_;
  return walk(in, '[', ']', [&](Bytes& rest) {
    const View element = take(rest);
    if (element.exists()) visit(element);
    return element.exists();
  });
}

std::optional<double> View::number() const {
  // The library would also take "nan" and "inf".
  return spelling_.find_first_not_of("0123456789+-.eE") == Bytes::npos ? parsed<double>(spelling_)
                                                                       : std::nullopt;
}

uint64_t View::count() const { return parsed<uint64_t>(spelling_).value_or(0); }

std::string View::text() const {
  std::string out;
  if (!spelling_.starts_with('"')) return out;
  for (Bytes in = spelling_.substr(1, spelling_.size() - 2); !in.empty();) {
    const Bytes plain = in.substr(0, in.find('\\'));
    out += plain;
    in.remove_prefix(plain.size());
    if (!in.empty()) boost::locale::utf::utf_traits<char>::encode(take_escape(in), std::back_inserter(out));
  }
  return out;
}

}  // namespace metalog::json
