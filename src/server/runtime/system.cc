#include "server/runtime/system.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <system_error>
#include <thread>

#include "server/runtime/sandbox_clock.h"

namespace metalog {
namespace {

Fd open_folder(const std::string& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

}  // namespace

Fd::~Fd() {
  if (number_ >= 0) close(number_);
}

Fd essential(int descriptor) {
  if (descriptor >= 0) return Fd(descriptor);
  const char* advice = errno == EMFILE ? ". Raise the limit on open files (ulimit -n, or LimitNOFILE)" : "";
  std::fprintf(stderr, "metalog: %s%s\n", system_failure("can't start").message.c_str(), advice);
  std::_Exit(EXIT_FAILURE);  // Other threads may be running.
}

Failure system_failure(const std::string& what, int error_number) {
  // To its user, a quota that is used up is a full disk.
  return {what + ": " + std::generic_category().message(error_number),
          error_number == EDQUOT ? ENOSPC : error_number};
}

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / std::chrono::seconds(1),
          .tv_nsec = (duration % std::chrono::seconds(1)).count()};
}

void sleep_until(Time deadline, int descriptor) {
  pollfd watched{.fd = descriptor, .events = POLLIN};
  const timespec timeout = to_timespec(std::max(deadline - monotonic_now(), Duration()));
  ppoll(&watched, 1, &timeout, nullptr);
}

uint64_t unix_time_ms() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(since_epoch).count() + skipped_ms();
}

uint64_t random_id() {
  uint64_t value = 0;
  while (value == 0) CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

void name_this_thread(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

void start_background_thread(const std::string& name, std::function<void()> work) {
  // A thread inherits its signal mask. Setting it afterwards would leave a moment in which SIGTERM kills.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([name, work = std::move(work)] {
    name_this_thread(name);
    work();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

Fd memory_file(size_t size_bytes) {
  Fd file(memfd_create("metalog", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool ready = file && ftruncate(file.get(), static_cast<off_t>(size_bytes)) == 0 &&
                     fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) == 0;
  return ready ? std::move(file) : Fd();
}

Status sync_folder_at(const std::string& path) {
  const Fd folder = open_folder(path);
  if (!folder || fsync(folder.get()) != 0) return system_failure("can't sync " + path);
  return {};
}

Status make_folders(const std::string& path) {
  std::filesystem::path parent = ".";
  for (const auto& part : std::filesystem::path(path)) {
    const std::filesystem::path folder = parent / part;
    const bool is_new = mkdir(folder.c_str(), 0750) == 0;
    if (!is_new && errno != EEXIST) return system_failure("can't make the folder " + path);
    // The process that made it may have been killed before its sync. It can't have made one in a parent that
    // isn't ours to write.
    if (is_new || (part != "/" && access(parent.c_str(), R_OK | W_OK) == 0)) {
      Status synced = sync_folder_at(parent);
      if (!synced && (is_new || synced.failure().error_number != EINVAL)) return synced;
    }
    parent = folder;
  }
  return {};
}

Result<Fd> lock_folder(const std::string& path, Duration patience) {
  Fd folder = open_folder(path);
  if (!folder) return system_failure("can't open the folder " + path);
  const Time deadline = monotonic_now() + patience;
  while (flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return system_failure("can't lock " + path);
    if (monotonic_now() >= deadline) return Failure{path + " is in use by another process", EWOULDBLOCK};
    std::this_thread::sleep_for(5ms);
  }
  return folder;
}

}  // namespace metalog
