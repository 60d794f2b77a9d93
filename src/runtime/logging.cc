#include "runtime/logging.h"

#include <array>
#include <atomic>
#include <cstdio>
#include <ctime>
#include <iomanip>

#include "runtime/system.h"

namespace metalog {
namespace {

std::atomic<Severity> least_severity = Severity::kInfo;

}  // namespace

void set_log_level(Severity least) { least_severity = least; }

void log_line(Severity severity, Bytes source, Bytes line) {
  constexpr std::array kNames{"debug", "info", "warning", "error"};
  if (severity < least_severity) return;
  const uint64_t now_ms = unix_time_ms();
  const auto seconds = static_cast<time_t>(now_ms / 1000);
  tm utc{};
  gmtime_r(&seconds, &utc);
  std::ostringstream out;
  out << std::put_time(&utc, "%FT%T.") << std::setfill('0') << std::setw(3) << now_ms % 1000 << "Z "
      << kNames.at(static_cast<size_t>(severity)) << ' ' << source << ": " << std::hex;
  for (const char letter : line) {
    const int code = static_cast<unsigned char>(letter);
    if (code < 0x20 || code == 0x7f) {
      out << "\\x" << std::setw(2) << code;
    } else {
      out << letter;
    }
  }
  out << '\n';
  std::fputs(out.str().c_str(), stderr);
}

}  // namespace metalog
