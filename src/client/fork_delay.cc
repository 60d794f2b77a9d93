#include "client/fork_delay.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <thread>

#include "common/base/check.h"

namespace metalog::client {
namespace {

using Clock = std::chrono::steady_clock;

// Both sides poll, since a mutex could itself be inherited locked.
constexpr Duration kPause = 100us;

class Gate {
 public:
  constexpr explicit Gate(Duration longest) : longest_(longest) {}

  void begin_stretch() {
    const auto limit = Clock::now() + longest_;
    while (true) {
      latest_start_ = Clock::now();
      ++stretches_;
      if (forks_ == 0 || Clock::now() >= limit) return;
      --stretches_;
      std::this_thread::sleep_for(kPause);
    }
  }
  void end_stretch() { --stretches_; }

  void begin_fork() {
    ++forks_;
    const auto limit = Clock::now() + longest_;
    while (stretches_ > 0 && Clock::now() < std::min(limit, latest_start_.load() + longest_))
      std::this_thread::sleep_for(kPause);
  }
  void end_fork() { --forks_; }
  void reset() { forks_ = stretches_ = 0; }

 private:
  const Duration longest_;
  std::atomic<int> stretches_ = 0;
  std::atomic<int> forks_ = 0;  // Under way.
  std::atomic<Clock::time_point> latest_start_;
};

// A fork waits for lookups first. So a slow one holds up no handshake, which runs on a session's loop.
constinit std::array gates{Gate(ForkDelay::kLongestLookup), Gate(ForkDelay::kLongest)};

Gate& gate_of(ForkDelay::Kind kind) { return gates[kind == ForkDelay::Kind::kLookup ? 0 : 1]; }

template <auto kStep>
void on_all_gates() {
  for (Gate& gate : gates) (gate.*kStep)();
}

const int kWatchError = pthread_atfork(on_all_gates<&Gate::begin_fork>, on_all_gates<&Gate::end_fork>,
                                       on_all_gates<&Gate::reset>);

}  // namespace

ForkDelay::ForkDelay(Kind kind) : kind_(kind) {
  CHECK(kWatchError == 0);
  gate_of(kind_).begin_stretch();
}

ForkDelay::~ForkDelay() { gate_of(kind_).end_stretch(); }

}  // namespace metalog::client
