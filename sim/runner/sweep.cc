#include "sim/runner/sweep.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <iostream>
#include <map>

namespace metalog::sim {
namespace {

constexpr size_t kMaxJobs = 1024;
// This only ends an endless loop, since a run's deadlines are in simulated time. It counts time on a core, of
// which a heavy seed needs two minutes if it runs twice, under the sanitizers, on a busy machine.
#ifdef METALOG_SANITIZED
constexpr itimerval kHangLimit{.it_value = {.tv_sec = 900}};
#else
constexpr itimerval kHangLimit{.it_value = {.tv_sec = 120}};
#endif

// In memory that the workers share.
struct Tally {
  std::atomic<uint64_t> taken;
  std::atomic<uint64_t> passed;
  std::atomic<uint64_t> failed;
  std::atomic<uint64_t> answers;
  std::atomic<uint64_t> from_pages;
  std::atomic<uint64_t> faults;
  std::atomic<uint64_t> simulated_ms;
  std::array<std::atomic<uint64_t>, kMaxJobs> running;  // Each worker's seed.
};

void report_failure(Tally& tally, uint64_t seed, const std::string& failure) {
  constexpr size_t kShownBytes = 1500;
  ++tally.failed;
  std::cout << text("FAILED seed ", seed, ": ", failure.substr(0, kShownBytes), "\n") << std::flush;
}

void work(const SweepOptions& options, Tally& tally, size_t worker) {
  for (uint64_t taken = tally.taken++; taken < options.count && tally.failed < options.max_failures;
       taken = tally.taken++) {
    const RunOptions run{options.first + taken, options.mode};
    tally.running[worker] = run.seed;
    setitimer(ITIMER_PROF, &kHangLimit, nullptr);
    RunResult result = run_seed(run);
    if (options.twice && run_seed(run).digest != result.digest) result.failure += "a second run differed\n";
    tally.answers += result.answers;
    tally.from_pages += result.from_pages;
    tally.faults += result.faults;
    tally.simulated_ms += result.simulated / 1ms;
    if (result.failure.empty()) {
      ++tally.passed;
    } else {
      report_failure(tally, run.seed, result.failure);
    }
  }
}

pid_t spawn(const SweepOptions& options, Tally& tally, size_t worker) {
  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid > 0) return pid;
  work(options, tally, worker);
  std::exit(0);
}

void print_summary(const Tally& tally) {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const uint64_t cpu_ms = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000 +
                          (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000;
  std::cout << tally.passed << " seeds passed, " << tally.failed << " failed: " << tally.faults << " faults, "
            << tally.answers << " answers under them, " << tally.from_pages << " fetches from pages, "
            << tally.simulated_ms / 1000 << " s simulated, "
            << cpu_ms / std::max<uint64_t>(1, tally.passed + tally.failed) << " ms of CPU a seed\n";
}

}  // namespace

uint64_t sweep(const SweepOptions& options) {
  void* memory = mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  Tally& tally = *new (memory) Tally();
  std::map<pid_t, size_t> workers;
  for (size_t worker = 0; worker < std::min(options.jobs, kMaxJobs); ++worker) {
    workers[spawn(options, tally, worker)] = worker;
  }
  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(wait(&status));
    if (!ended || status == 0) continue;
    const size_t worker = ended.mapped();
    report_failure(
        tally, tally.running[worker],
        WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : text("exit code ", WEXITSTATUS(status)));
    workers[spawn(options, tally, worker)] = worker;
  }
  print_summary(tally);
  const uint64_t failed = tally.failed;
  munmap(memory, sizeof(Tally));
  return failed;
}

}  // namespace metalog::sim
