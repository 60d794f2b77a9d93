// Starting nodes as processes, and finding them again.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "server/runtime/system.h"

namespace metalog {

// A running node keeps its pid file locked. So the kernel says which process it is, and the number in the
// file, which may be stale, is only for people.
Result<Fd> lock_pid_file(const std::string& path, Duration patience);
// Zero if it runs in another PID namespace. Never call this in the process that holds the file.
std::optional<pid_t> pid_file_holder(const std::string& path);

// Runs this program again with other arguments. With `log_file`, it runs in the background, and its output
// goes there. Otherwise it shares this process's output, and is told to stop if this process dies.
Result<pid_t> spawn_self(std::vector<std::string> arguments, const std::string& log_file = {});
// For a child: its status as `waitpid` gives it, if it has ended.
std::optional<int> reap(pid_t child);
std::string describe_exit(int wait_status);
// A process that only waits for its parent to notice counts as gone.
bool is_gone(pid_t pid);

// Takes these signals as events, for all threads that start later. SIGHUP, which a closed terminal or a
// log rotation sends, is only logged. The others keep their usual effect.
class Signals {
 public:
  Signals(std::initializer_list<int> numbers);

  int fd() const { return fd_.get(); }
  // Zero if none is pending.
  int take();

 private:
  Fd fd_;
};

}  // namespace metalog
