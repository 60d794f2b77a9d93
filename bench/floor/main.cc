// Starts the floor's nodes and its generator, and measures them. README.md says what the floor is.

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <functional>
#include <map>
#include <thread>
#include <vector>

#include "engine.h"
#include "report.h"
#include "sequencer.h"
#include "storage.h"

namespace yardstick {
namespace {

void parse_options(int count, char** words) {
  const std::map<std::string, long*> numbers = {{"--functions", &opt.functions},
                                                {"--rate", &opt.rate},
                                                {"--warmup", &opt.warmup},
                                                {"--seconds", &opt.seconds},
                                                {"--seed", &opt.seed},
                                                {"--retire-ms", &opt.retire_ms},
                                                {"--threads", &opt.threads},
                                                {"--engines", &opt.engines},
                                                {"--loops", &opt.loops},
                                                {"--logs", &opt.logs},
                                                {"--pace-us", &opt.pace_us},
                                                {"--pin", &opt.pin},
                                                {"--sequencer-pace-us", &opt.sequencer_pace_us},
                                                {"--write-gap-us", &opt.write_gap_us},
                                                {"--tcp", &opt.tcp},
                                                {"--cuts-in-flight", &opt.cuts_in_flight},
                                                {"--prefetch", &opt.prefetch},
                                                {"--huge-pages", &opt.huge_pages},
                                                {"--followers-index", &opt.followers_index},
                                                {"--runs", &opt.runs},
                                                {"--barriers", &opt.barriers},
                                                {"--disk", &opt.disk},
                                                {"--write-kib", &opt.write_kib}};
  for (int i = 1; i < count; i += 2) {
    require(i + 1 < count && (numbers.contains(words[i]) || Bytes(words[i]) == "--dir"), "unknown option");
    if (Bytes(words[i]) == "--dir")
      opt.dir = words[i + 1];
    else
      *numbers.at(words[i]) = atol(words[i + 1]);
  }
  require(opt.loops > 0 && stream_count() <= kMaxStreams && opt.logs > 0 && opt.logs <= stream_count(),
          "bad shape");
}

int run(int count, char** words) {
  parse_options(count, words);
  std::filesystem::create_directories(opt.dir);
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  if (long(cores.size()) < kReplicas * (opt.loops + opt.logs + 2) + opt.engines + opt.threads) opt.pin = 0;
  board = static_cast<Board*>(
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  lay_wires(kClientEngine, opt.threads, opt.engines);
  lay_wires(kEnginePrimary, opt.engines, stream_count());
  lay_wires(kEngineSequencer, opt.engines, kReplicas);
  lay_wires(kStreamFollower, stream_count() + 1, kReplicas);
  lay_wires(kLoopLeader, stream_count(), 1);
  lay_wires(kLogLeader, kReplicas * (opt.logs + 1), 1);

  std::vector<std::pair<Role, pid_t>> nodes;
  const auto start_nodes = [&](Role role, int how_many, const std::function<void(int)>& run) {
    for (int i = 0; i < how_many; ++i) {
      const pid_t pid = fork();
      require(pid >= 0, "fork");
      if (pid == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), run(i);
      nodes.push_back({role, pid});
    }
  };
  signal(SIGCHLD, [](int) { require(false, "a node has ended"); });
  start_nodes(kStorage, kReplicas, run_storage_node);
  start_nodes(kSequencers, kReplicas, run_sequencer);
  start_nodes(kEngines, opt.engines, [](int self) { settle_thread("engine"), Engine(self).run(); });
  while (board->ready < stream_count() + kReplicas + opt.engines) usleep(10'000);

  const Nanos start = read_clock() + kSecond / 10;
  board->begin = start + opt.warmup * kSecond;
  board->end = board->begin + opt.seconds * kSecond;
  std::vector<Results> results(opt.threads);
  std::vector<std::thread> threads;
  threads.reserve(opt.threads);
  for (int t = 0; t < opt.threads; ++t) {
    threads.emplace_back([&, t] { settle_thread("generator"), results[t] = Generator(t).run(start); });
  }
  std::array<Nanos, kRoles> cpu{};
  for (const int sign : {-1, 1}) {
    sleep_until(sign < 0 ? board->begin : board->end);
    for (const auto& [role, pid] : nodes) {
      clockid_t clock;
      clock_getcpuclockid(pid, &clock);
      cpu[role] += sign * read_clock(clock);
    }
    cpu[kGenerator] += sign * read_clock(CLOCK_PROCESS_CPUTIME_ID);
    add_machine_times(cpu, sign);
  }
  for (std::thread& thread : threads) thread.join();
  signal(SIGCHLD, SIG_DFL);
  for (const auto& [role, pid] : nodes) kill(pid, SIGKILL);
  while (wait(nullptr) > 0) {
  }
  return report(results, cpu) ? 0 : 1;
}

}  // namespace
}  // namespace yardstick

int main(int count, char** words) { return yardstick::run(count, words); }
