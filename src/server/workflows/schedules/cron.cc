#include "server/workflows/schedules/cron.h"

#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <filesystem>
#include <map>
#include <mutex>

#include "common/base/text.h"

namespace metalog::dispatcher {
namespace {

constexpr absl::CivilSecond kEpoch(1970);
constexpr size_t kMostExpressionBytes = 512;
constexpr size_t kMostZoneBytes = 64;
constexpr Bytes kZones = "/usr/share/zoneinfo/";
// The longest wait for the 29th of February to fall on one day of the week.
constexpr int kYearsToSearch = 40;

struct Field {
  Bytes name;
  unsigned least = 0;
  unsigned most = 0;
  Bytes words{};  // For the values from the least on, in three letters and a space each.
};

constexpr std::array<Field, 6> kFields{{{"second", 0, 59},
                                        {"minute", 0, 59},
                                        {"hour", 0, 23},
                                        {"day", 1, 31},
                                        {"month", 1, 12, "jan feb mar apr may jun jul aug sep oct nov dec"},
                                        {"weekday", 0, 7, "sun mon tue wed thu fri sat"}}};

std::optional<unsigned> value_of(Bytes word, const Field& field) {
  if (const size_t at = field.words.find(word); word.size() == 3 && at % 4 == 0) return field.least + at / 4;
  unsigned value = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
  if (error != std::errc() || end != word.end() || value < field.least || value > field.most) return {};
  return value;
}

// `*`, `A` or `A-B`, perhaps with `/STEP`.
bool add_range(Bytes item, const Field& field, std::bitset<60>& values) {
  const size_t slash = item.find('/');
  const Bytes range = item.substr(0, slash);
  const size_t dash = range.find('-');
  const auto step = slash == Bytes::npos ? 1 : value_of(item.substr(slash + 1), {"", 1, field.most + 1});
  const auto first = range == "*" ? field.least : value_of(range.substr(0, dash), field);
  auto last = range == "*" || slash != Bytes::npos ? field.most : first;
  if (dash != Bytes::npos) last = value_of(range.substr(dash + 1), field);
  if (last && first > last && range.ends_with("-sun")) last = field.most;
  if (!step || !first || !last || *first > *last) return false;
  for (unsigned value = *first; value <= *last; value += *step) values.set(value);
  return true;
}

std::vector<std::string> fields_of(Bytes expression) {
  static const std::map<Bytes, Bytes> kNamed{{"@yearly", "0 0 1 1 *"},  {"@annually", "0 0 1 1 *"},
                                             {"@monthly", "0 0 1 * *"}, {"@weekly", "0 0 * * 0"},
                                             {"@daily", "0 0 * * *"},   {"@midnight", "0 0 * * *"},
                                             {"@hourly", "0 * * * *"}};
  std::string plain = boost::to_lower_copy(boost::trim_copy(std::string(expression)));
  if (const auto named = kNamed.find(plain); named != kNamed.end()) plain = named->second;
  std::vector<std::string> fields;
  boost::split(fields, plain, boost::is_space(), boost::token_compress_on);
  if (fields.size() == kFields.size() - 1) fields.insert(fields.begin(), "0");
  return fields;
}

// The library reads a path once, and keeps its rules for good. So each version of a file gets its own
// spelling.
std::string fresh_path(Bytes name, std::filesystem::file_time_type written) {
  static std::mutex mutex;
  static std::map<std::string, std::map<std::filesystem::file_time_type, size_t>> versions;
  const std::scoped_lock lock(mutex);
  auto& known = versions[std::string(name)];
  return text(kZones, std::string(known.emplace(written, known.size()).first->second, '/'), name);
}

// What to ask the library for, which would open any path. `localtime` differs by machine.
std::optional<std::string> find_zone(Bytes name) {
  const auto is_plain = [](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 || Bytes("/_+-").find(letter) != Bytes::npos;
  };
  if (name == "UTC") return "UTC";
  if (name.empty() || name.size() > kMostZoneBytes || !std::ranges::all_of(name, is_plain) ||
      std::isupper(name[0]) == 0 || name.find("//") != Bytes::npos)
    return {};
  std::error_code error;
  if (!std::filesystem::is_regular_file(text(kZones, name), error)) return {};
  std::string path = fresh_path(name, std::filesystem::last_write_time(text(kZones, name), error));
  absl::TimeZone zone;
  return absl::LoadTimeZone(path, &zone) ? std::optional(std::move(path)) : std::nullopt;
}

}  // namespace

Result<Cron> Cron::parse(Bytes expression, Bytes zone) {
  if (expression.size() > kMostExpressionBytes)
    return Failure{text("a cron expression has at most ", kMostExpressionBytes, " bytes")};
  const std::vector<std::string> fields = fields_of(expression);
  if (fields.size() != kFields.size())
    return Failure{
        "a cron expression has the minute, hour, day, month and weekday, perhaps after the second"};
  Cron cron;
  const std::array values{&cron.seconds_, &cron.minutes_, &cron.hours_,
                          &cron.days_,    &cron.months_,  &cron.weekdays_};
  for (size_t i = 0; i < kFields.size(); ++i) {
    const Field& field = kFields.at(i);
    std::vector<std::string> items;
    for (const std::string& item : boost::split(items, fields[i], boost::is_any_of(","))) {
      if (add_range(item, field, *values.at(i))) continue;
      return Failure{text("the cron expression's ", field.name,
                          " must be * or values and rising ranges from ", field.least, " to ", field.most,
                          ", each perhaps with /STEP")};
    }
  }
  if (cron.weekdays_[7]) cron.weekdays_.set(0);
  cron.weekdays_.reset(7);
  const bool has_any_day = fields[3].starts_with('*') && cron.days_.count() == 31;
  const bool has_any_weekday = fields[5].starts_with('*') && cron.weekdays_.count() == 7;
  cron.takes_either_day_ = !has_any_day && !has_any_weekday;
  const std::optional<std::string> found = find_zone(zone);
  if (!found)
    return Failure{"the time zone must be a name in this machine's tzdata, such as Europe/London or UTC"};
  cron.zone_ = *found;
  return cron;
}

std::optional<int64_t> Cron::first_local_time(int64_t from_s) const {
  absl::CivilSecond time = kEpoch + from_s;
  for (const auto last_year = time.year() + kYearsToSearch; time.year() <= last_year;) {
    const bool has_day = days_[time.day()];
    const bool has_weekday = weekdays_[(static_cast<size_t>(absl::GetWeekday(time)) + 1) % 7];
    if (!months_[time.month()]) {
      time = absl::CivilMonth(time) + 1;
    } else if (takes_either_day_ ? !has_day && !has_weekday : !has_day || !has_weekday) {
      time = absl::CivilDay(time) + 1;
    } else if (!hours_[time.hour()]) {
      time = absl::CivilHour(time) + 1;
    } else if (!minutes_[time.minute()]) {
      time = absl::CivilMinute(time) + 1;
    } else if (!seconds_[time.second()]) {
      ++time;
    } else {
      return time - kEpoch;
    }
  }
  return std::nullopt;
}

// It goes through the periods in which the zone's offset stays the same.
std::optional<int64_t> Cron::next_after(int64_t time_s) const {
  absl::TimeZone zone;
  absl::LoadTimeZone(zone_, &zone);
  const auto offset_at = [&](int64_t at_s) -> int64_t { return zone.At(absl::FromUnixSeconds(at_s)).offset; };
  for (int64_t from_s = time_s + 1;;) {
    const int64_t offset_s = offset_at(from_s);
    const int64_t skipped_s =
        hours_.count() == 24 ? 0 : std::max<int64_t>(offset_s - offset_at(from_s - 1), 0);
    const std::optional<int64_t> local_s = first_local_time(from_s + offset_s - skipped_s);
    if (!local_s) return std::nullopt;
    const int64_t found_s = std::max(*local_s - offset_s, from_s);
    absl::TimeZone::CivilTransition change;
    const int64_t change_s = zone.NextTransition(absl::FromUnixSeconds(from_s), &change)
                                 ? absl::ToUnixSeconds(zone.At(change.to).trans)
                                 : INT64_MAX;
    const bool is_repeat = hours_.count() < 24 &&
                           absl::ToUnixSeconds(zone.At(kEpoch + *local_s).pre) < found_s && skipped_s == 0;
    if (found_s < change_s && !is_repeat) return found_s;
    from_s = std::min(found_s + 1, change_s);
  }
}

std::string utc_text(int64_t time_s) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(time_s), absl::UTCTimeZone());
}

}  // namespace metalog::dispatcher
