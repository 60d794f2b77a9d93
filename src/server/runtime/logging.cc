#include "server/runtime/logging.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <iomanip>

#include "server/runtime/log_writer.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

constexpr size_t kMaxUnwrittenBytes = kMiB;
constexpr Duration kFlushTimeout = 1s;

std::atomic<Severity> least_severity = Severity::kInfo;

std::string format_line(Severity severity, Bytes source, Bytes line) {
  constexpr std::array kNames{"debug", "info", "warning", "error"};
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
  return out.str();
}

// It is never destroyed, since other threads may log while the process exits.
LogWriter& standard_error() {
  static LogWriter* const writer = [] {
    CHECK(std::atexit([] { standard_error().flush(kFlushTimeout); }) == 0);
    return new LogWriter(STDERR_FILENO, kMaxUnwrittenBytes, [](uint64_t lines) {
      return format_line(Severity::kWarning, "log",
                         text(lines, " lines were dropped: the log's reader was too slow"));
    });
  }();
  return *writer;
}

}  // namespace

void set_log_level(Severity least) { least_severity = least; }

void log_line(Severity severity, Bytes source, Bytes line) {
  if (severity >= least_severity) standard_error().write(format_line(severity, source, line));
}

void log_verbatim(std::string lines) { standard_error().write(std::move(lines)); }

}  // namespace metalog
