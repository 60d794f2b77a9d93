#include "client/fork_delay.h"

#include <pthread.h>

#include <atomic>
#include <thread>

#include "common/base/check.h"

namespace metalog::client {
namespace {

using Clock = std::chrono::steady_clock;

// Both sides poll, since a mutex could itself be inherited locked.
constexpr Duration kPause = 100us;

std::atomic<int> stretches = 0;
std::atomic<int> forks = 0;  // Under way.
std::atomic<Clock::time_point> latest_start;

void before_fork() {
  ++forks;
  const auto limit = Clock::now() + ForkDelay::kLongest;
  while (stretches > 0 && Clock::now() < std::min(limit, latest_start.load() + ForkDelay::kLongest))
    std::this_thread::sleep_for(kPause);
}

const int kWatchError = pthread_atfork(
    before_fork, [] { --forks; }, [] { forks = stretches = 0; });

}  // namespace

ForkDelay::ForkDelay() {
  CHECK(kWatchError == 0);
  const auto limit = Clock::now() + kLongest;
  while (true) {
    latest_start = Clock::now();
    ++stretches;
    if (forks == 0 || Clock::now() >= limit) return;
    --stretches;
    std::this_thread::sleep_for(kPause);
  }
}

ForkDelay::~ForkDelay() { --stretches; }

}  // namespace metalog::client
