// Small wrappers around the operating system that the whole driver uses.
#pragma once

#include <cerrno>
#include <functional>
#include <string>
#include <utility>

#include "common/base/result.h"
#include "common/base/types.h"

namespace metalog {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int number) : number_(number) {}
  Fd(Fd&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Fd();

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// For a descriptor that a program makes at its start and can't do without. If the call has failed, the
// process says why and exits.
Fd essential(int descriptor);

// "what: the error's description".
Failure system_failure(const std::string& what, int error_number = errno);

timespec to_timespec(Duration duration);
inline Time monotonic_now() { return std::chrono::steady_clock::now(); }
// Or until the descriptor, if there is one, can be read.
void sleep_until(Time deadline, int descriptor);
uint64_t unix_time_ms();
// From the operating system's randomness, and never zero.
uint64_t random_id();
// At most 15 bytes of it show in top and perf.
void name_this_thread(const std::string& name);
// For work that may block for good. No one waits for the thread, and it takes no signals.
void start_background_thread(const std::string& name, std::function<void()> work);

// A file of zeros in memory. Nobody can resize it, so touching a mapping of it never raises a signal.
Fd memory_file(size_t size_bytes);

// Makes a folder's list of names durable.
Status sync_folder_at(const std::string& path);
// Makes the folder and its missing parents. Their names are durable on return, also if they were there
// before.
Status make_folders(const std::string& path);
// Opens a folder and locks it against other holders, until the descriptor is closed. A process that was
// just killed holds its locks a little longer, which is what `patience` is for.
Result<Fd> lock_folder(const std::string& path, Duration patience);

}  // namespace metalog
