#include "server/node/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "common/base/text.h"
#include "server/node/files.h"
#include "server/runtime/logging.h"

namespace metalog {
namespace {

// Between fork and exec, only calls that are safe in a signal handler may be made.
[[noreturn]] void become(char* const* arguments, const Fd& nothing, const Fd& log, pid_t parent) {
  if (log) {
    setsid();
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
  } else if (prctl(PR_SET_PDEATHSIG, SIGTERM) != 0 || getppid() != parent) {
    _exit(1);
  }
  dup2(nothing.get(), STDIN_FILENO);
  // A pipe that it inherited would keep the caller's reader waiting for ever.
  closefrom(STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  execv(arguments[0], arguments);
  // The program's file was replaced or removed meanwhile.
  execv("/proc/self/exe", arguments);
  _exit(127);
}

}  // namespace

Result<Fd> lock_pid_file(const std::string& path, Duration patience) {
  if (const Status made = make_folders(std::filesystem::path(path).parent_path()); !made)
    return made.failure();
  Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file) return system_failure("can't open " + path);
  const Time deadline = monotonic_now() + patience;
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  while (fcntl(file.get(), F_SETLK, &lock) != 0) {
    if (errno != EACCES && errno != EAGAIN) return system_failure("can't lock " + path);
    if (monotonic_now() >= deadline) return Failure{"the node is already running: see " + path};
    std::this_thread::sleep_for(5ms);
  }
  // On a full disk the node must still start, to serve reads and trims.
  if (ftruncate(file.get(), 0) == 0) dprintf(file.get(), "%d\n", getpid());
  return file;
}

std::optional<pid_t> pid_file_holder(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET
  };
  if (!file || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return std::max(lock.l_pid, 0);
}

Result<pid_t> spawn_self(std::vector<std::string> arguments, const std::string& log_file) {
  std::error_code ignored;
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe", ignored));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const Fd nothing(open("/dev/null", O_RDONLY));
  const Fd log(log_file.empty() ? -1 : open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
  if (!log && !log_file.empty()) return system_failure("can't open " + log_file);
  // A program inherits an ignored SIGCHLD, and its children would then end unseen.
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return system_failure("can't start a process");
  if (child == 0) become(pointers.data(), nothing, log, parent);
  return child;
}

std::optional<int> reap(pid_t child) {
  int status = 0;
  if (waitpid(child, &status, WNOHANG) == 0) return std::nullopt;
  return status;
}

std::string describe_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) return text("was ended by signal ", WTERMSIG(wait_status));
  return text("exited with status ", WEXITSTATUS(wait_status));
}

bool is_gone(pid_t pid) {
  const Result<std::string> status = read_text_file(text("/proc/", pid, "/status"));
  const auto has = [&](Bytes line) { return status->find(line) != std::string::npos; };
  return !status || (has("\nState:\tZ") && has("\nThreads:\t1\n"));
}

Signals::Signals(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGHUP);
  for (const int number : numbers) sigaddset(&set, number);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  fd_ = essential(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC));
}

int Signals::take() {
  signalfd_siginfo signal{};
  while (read(fd_.get(), &signal, sizeof signal) > 0) {
    if (signal.ssi_signo != SIGHUP) return static_cast<int>(signal.ssi_signo);
    log_line(Severity::kInfo, "metalog", "ignoring SIGHUP: a changed configuration takes a restart");
  }
  return 0;
}

}  // namespace metalog
