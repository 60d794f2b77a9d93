// The process's log: one line for each event, on standard error.
#pragma once

#include "common/actor/env.h"

namespace metalog {

// Less severe lines are left out. The default is kInfo.
void set_log_level(Severity least);
// Control characters are escaped, so what a peer or a user sent can't forge a line. It never waits
// for the log's reader: see LogWriter. At exit, the lines that are left get a second to be written.
void log_line(Severity severity, Bytes source, Bytes line);
// The process's last words, as they are, after the lines before them.
void log_verbatim(std::string lines);

// Keeps an event that others can cause from flooding the log.
class LogLimiter {
 public:
  bool allows(Time now) {
    if (now < next_) return false;
    next_ = now + 1s;
    return true;
  }

 private:
  Time next_{};
};

}  // namespace metalog
