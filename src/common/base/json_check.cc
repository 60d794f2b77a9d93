#include "common/base/json_check.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/base/json_view.h"

namespace metalog::json {
namespace {

using boost::json::error_code;
using boost::json::string_view;

struct Checker {
  // NOLINTBEGIN(readability-identifier-naming): the parser asks for these names.
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  // NOLINTBEGIN(readability-named-parameter)
  static bool on_double(double value, string_view, error_code& error) {
    if (!(std::abs(value) < 1e300)) error = boost::json::error::exponent_overflow;
    return !error;
  }
  static bool on_number_part(string_view, error_code&) { return true; }
  static bool on_document_begin(error_code&) { return true; }
  static bool on_document_end(error_code&) { return true; }
  static bool on_object_begin(error_code&) { return true; }
  static bool on_object_end(size_t, error_code&) { return true; }
  static bool on_array_begin(error_code&) { return true; }
  static bool on_array_end(size_t, error_code&) { return true; }
  static bool on_key_part(string_view, size_t, error_code&) { return true; }
  static bool on_key(string_view, size_t, error_code&) { return true; }
  static bool on_string_part(string_view, size_t, error_code&) { return true; }
  static bool on_string(string_view, size_t, error_code&) { return true; }
  static bool on_int64(int64_t, string_view, error_code&) { return true; }
  static bool on_uint64(uint64_t, string_view, error_code&) { return true; }
  static bool on_bool(bool, error_code&) { return true; }
  static bool on_null(error_code&) { return true; }
  static bool on_comment_part(string_view, error_code&) { return true; }
  static bool on_comment(string_view, error_code&) { return true; }
  // NOLINTEND(readability-named-parameter)
};

// The quick parser rounds coarsely, and gives up on a long exponent. This one takes a zero byte for the end.
Flaw flaw_among_extreme_numbers(Bytes document, size_t most_levels) {
  if (document.find('\0') != Bytes::npos || !nlohmann::json::accept(document)) return Flaw::kMalformed;
  return View::of(document).levels() > most_levels ? Flaw::kTooDeep : Flaw::kNone;
}

}  // namespace

Flaw flaw_in(Bytes document, size_t most_levels) {
  boost::json::parse_options options;
  options.max_depth = most_levels;
  boost::json::basic_parser<Checker> parser(options);
  error_code error;
  const size_t used = parser.write_some(/*more=*/false, document.data(), document.size(), error);
  if (error == boost::json::error::exponent_overflow)
    return flaw_among_extreme_numbers(document, most_levels);
  if (error == boost::json::error::too_deep) return Flaw::kTooDeep;
  return error || used < document.size() ? Flaw::kMalformed : Flaw::kNone;
}

}  // namespace metalog::json
