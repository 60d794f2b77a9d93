// Preloaded into every process of a run, this slows their clocks and timeouts by one factor. One machine can
// then carry a cluster's whole load, with as many messages in each turn and each write as at full speed.
// CPU time is counted as it is. See bench/scale/README.md for what that shows and what it hides.
//
// SLOW_CLOCK is "FACTOR MONOTONIC_NS REALTIME_NS": the factor, and the instant at which the clocks part.
#include <dlfcn.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>

// The function that this library hides.
#define REAL(name)                                                                         \
  ([] {                                                                                    \
    static const auto real = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    return real;                                                                           \
  }())

namespace {

constexpr int64_t kSecond = 1'000'000'000;
// Any longer wait is for ever, and would overflow.
constexpr int64_t kLongestWait = 100'000 * kSecond;

struct Slowing {
  int64_t factor = 1;
  int64_t monotonic_origin = 0;
  int64_t realtime_origin = 0;
};

const Slowing& slowing() {
  static const Slowing parsed = [] {
    char* text = getenv("SLOW_CLOCK");  // NOLINT(concurrency-mt-unsafe)
    if (text == nullptr) return Slowing();
    return Slowing{std::max(strtol(text, &text, 10), 1L), strtol(text, &text, 10), strtol(text, &text, 10)};
  }();
  return parsed;
}

int64_t nanoseconds(const timespec& time) {
  return std::min(time.tv_sec, 4 * kSecond) * kSecond + time.tv_nsec;
}
timespec to_timespec(int64_t time) { return {time / kSecond, time % kSecond}; }

// Not every call names its clock, but only the wall clock is decades old.
int64_t origin_of(int64_t time) {
  return time > slowing().realtime_origin / 2 ? slowing().realtime_origin : slowing().monotonic_origin;
}

int64_t stretched(int64_t span) { return std::clamp<int64_t>(span, 0, kLongestWait) * slowing().factor; }
int stretched_count(int count) {
  return count <= 0 ? count : static_cast<int>(std::min<int64_t>(count * slowing().factor, INT_MAX));
}

// A caller's timeout in real time. Null stays null.
class RealTimeout {
 public:
  RealTimeout(const timespec* slow, bool absolute) : given_(slow != nullptr) {
    if (!given_) return;
    const int64_t time = nanoseconds(*slow);
    const int64_t origin = absolute ? origin_of(time) : 0;
    real_ = to_timespec(origin + stretched(time - origin));
  }
  const timespec* get() const { return given_ ? &real_ : nullptr; }

 private:
  bool given_;
  timespec real_{};
};

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) {
  const int result = REAL(clock_gettime)(clock, time);
  if (result != 0 || (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME)) return result;
  const int64_t real = nanoseconds(*time);
  *time = to_timespec(origin_of(real) + (real - origin_of(real)) / slowing().factor);
  return 0;
}

int gettimeofday(timeval* time, void* /*zone*/) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

// What is left of an interrupted sleep isn't reported, so a caller that goes on sleeps anew.
int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* /*left*/) {
  return REAL(clock_nanosleep)(clock, flags, RealTimeout(time, flags == TIMER_ABSTIME).get(), nullptr);
}

int nanosleep(const timespec* time, timespec* /*left*/) {
  return REAL(nanosleep)(RealTimeout(time, false).get(), nullptr);
}

int poll(pollfd* fds, nfds_t count, int timeout_ms) {
  return REAL(poll)(fds, count, stretched_count(timeout_ms));
}

int ppoll(pollfd* fds, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  return REAL(ppoll)(fds, count, RealTimeout(timeout, false).get(), mask);
}

int epoll_wait(int epoll, epoll_event* events, int room, int timeout_ms) {
  return REAL(epoll_wait)(epoll, events, room, stretched_count(timeout_ms));
}

int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec* timeout, const sigset_t* mask) {
  return REAL(epoll_pwait2)(epoll, events, room, RealTimeout(timeout, false).get(), mask);
}

int timerfd_settime(int fd, int flags, const itimerspec* timer, itimerspec* old) {
  itimerspec real{*RealTimeout(&timer->it_interval, false).get(), timer->it_value};
  const bool disarms = nanoseconds(timer->it_value) == 0;
  if (!disarms) real.it_value = *RealTimeout(&timer->it_value, (flags & TFD_TIMER_ABSTIME) != 0).get();
  return REAL(timerfd_settime)(fd, flags, &real, old);
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  return REAL(pthread_cond_timedwait)(condition, mutex, RealTimeout(deadline, true).get());
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return REAL(sem_clockwait)(semaphore, clock, RealTimeout(deadline, true).get());
}

int setsockopt(int fd, int level, int name, const void* value, socklen_t size) {
  const bool timeout = name == TCP_USER_TIMEOUT || name == TCP_KEEPIDLE || name == TCP_KEEPINTVL;
  if (level != IPPROTO_TCP || !timeout) return REAL(setsockopt)(fd, level, name, value, size);
  const int real = stretched_count(*static_cast<const int*>(value));
  return REAL(setsockopt)(fd, level, name, &real, sizeof real);
}

// Futures wait this way.
long syscall(long number, ...) {
  std::array<void*, 6> words{};
  va_list list;
  va_start(list, number);
  for (void*& word : words) word = va_arg(list, void*);
  va_end(list);
  const bool waits = number == SYS_futex &&
                     (reinterpret_cast<intptr_t>(words[1]) & FUTEX_CMD_MASK & INT_MAX) == FUTEX_WAIT_BITSET;
  const RealTimeout deadline(waits ? static_cast<const timespec*>(words[3]) : nullptr, true);
  return REAL(syscall)(number, words[0], words[1], words[2], waits ? deadline.get() : words[3], words[4],
                       words[5]);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
