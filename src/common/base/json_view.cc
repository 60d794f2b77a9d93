#include "common/base/json_view.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>

namespace metalog::json {
namespace {

constexpr Bytes kSpace = " \t\r\n";
constexpr char32_t kReplacement = 0xfffd;

void skip_space(Bytes& in) { in.remove_prefix(std::min(in.find_first_not_of(kSpace), in.size())); }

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

// Of the string, list or object with which the text begins.
Extent extent_of(Bytes text) {
  size_t depth = 0;
  size_t deepest = 0;
  bool in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i];
    if (letter == '"') {
      in_string = !in_string;
    } else if (in_string) {
      i += letter == '\\' ? 1 : 0;
    } else if (letter == '[' || letter == '{') {
      deepest = std::max(deepest, ++depth);
    } else if (letter == ']' || letter == '}') {
      --depth;
    }
    if (depth == 0 && !in_string) return {i + 1, deepest};
  }
  return {};
}

bool is_enclosed(Bytes text) { return text.find_first_of("\"[{") == 0; }

// Calls `take_item` for each item between the brackets.
bool walk(Bytes in, char opening, char closing, const auto& take_item) {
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
  if (constexpr Bytes kByteOrderMark = "\xef\xbb\xbf"; document.starts_with(kByteOrderMark))
    document.remove_prefix(kByteOrderMark.size());
  const View value = take(document);
  skip_space(document);
  return document.empty() ? value : View();
}

View View::take(Bytes& in) {
  skip_space(in);
  const View value(in.substr(
      0, is_enclosed(in.substr(0, 1)) ? extent_of(in).size_bytes : in.find_first_of(" \t\r\n,:]}")));
  in.remove_prefix(value.spelling_.size());
  return value;
}

bool View::is_object() const {
  return for_each_member([](const View& /*name*/, const View& /*value*/) {});
}

size_t View::levels() const { return is_enclosed(spelling_) ? extent_of(spelling_).levels : 0; }

View View::operator[](Bytes name) const {
  View found;
  const bool sound = for_each_member([&](const View& its_name, const View& value) {
    if (its_name.text() == name) found = value;
  });
  return sound ? found : View();
}

bool View::for_each_member(const std::function<void(const View& name, const View& value)>& visit) const {
  return walk(spelling_, '{', '}', [&](Bytes& in) {
    const View name = take(in);
    const View value = name.spelling_.starts_with('"') && take_sign(in, ':') ? take(in) : View();
    if (value.exists()) visit(name, value);
    return value.exists();
  });
}

bool View::for_each_element(const std::function<void(const View&)>& visit) const {
  return walk(spelling_, '[', ']', [&](Bytes& in) {
    const View element = take(in);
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
