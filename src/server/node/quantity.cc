#include "server/node/quantity.h"

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <span>

#include "common/base/text.h"
#include "common/base/types.h"

namespace metalog {
namespace {

struct Suffix {
  Bytes name;
  uint64_t factor;
};

constexpr uint64_t kSecond = 1'000'000'000;
// In the order of preference for writing.
constexpr Suffix kByteSuffixes[] = {
    {"TiB", 1ULL << 40}, {"GiB", 1 << 30},  {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"TB", 1000 * kSecond},
    {"GB", kSecond},     {"MB", 1'000'000}, {"kB", 1000},     {"B", 1},         {"", 1}};
constexpr Suffix kTimeSuffixes[] = {{"d", 86'400 * kSecond},
                                    {"h", 3600 * kSecond},
                                    {"m", 60 * kSecond},
                                    {"s", kSecond},
                                    {"ms", 1'000'000},
                                    {"us", 1000},
                                    {"ns", 1}};
constexpr Suffix kCountSuffixes[] = {{"", 1}};

std::span<const Suffix> suffixes_of(Unit unit) {
  if (unit == Unit::kBytes) return kByteSuffixes;
  if (unit == Unit::kNanoseconds) return kTimeSuffixes;
  return kCountSuffixes;
}

const char* description_of(Unit unit) {
  if (unit == Unit::kBytes) return "a size, such as \"64MiB\" or \"2GB\"";
  if (unit == Unit::kNanoseconds) return "a duration, such as \"400us\", \"30s\", \"10m\", \"16h\" or \"7d\"";
  return "a whole number";
}

}  // namespace

Result<uint64_t> parse_quantity(Bytes text, Unit unit) {
  if (text == "0") return 0;
  const Failure wrong{metalog::text("'", text, "' isn't ", description_of(unit))};
  const Bytes digits =
      text.substr(0, text.find_first_not_of(unit == Unit::kCount ? "0123456789" : "0123456789."));
  Bytes name = text.substr(digits.size());
  if (name.starts_with(' ')) name.remove_prefix(1);
  // This type holds every 64-bit number exactly.
  long double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end()) return wrong;
  for (const Suffix& suffix : suffixes_of(unit)) {
    // "1M" could be a minute or a month.
    if (unit == Unit::kBytes ? !boost::iequals(name, suffix.name) : name != suffix.name) continue;
    const long double value = number * static_cast<long double>(suffix.factor) + 0.5L;
    if (value >= 0x1p63L) return Failure{metalog::text("'", text, "' is too large")};
    // Zero often means "no limit", so a small number must not round to it.
    if (number > 0 && value < 1) return wrong;
    if (unit == Unit::kBytes && name.empty() && number > 0 && value < kMiB)
      return Failure{
          metalog::text("'", text, "' needs a unit, as in \"", digits, "GiB\" or \"", digits, "B\"")};
    return static_cast<uint64_t>(value);
  }
  return wrong;
}

std::string format_quantity(uint64_t value, Unit unit) {
  for (const Suffix& suffix : suffixes_of(unit)) {
    if (value != 0 && value % suffix.factor == 0) return text(value / suffix.factor, suffix.name);
  }
  return "0";
}

}  // namespace metalog
