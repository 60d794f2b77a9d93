#include "bench/load/run.h"

#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <future>
#include <thread>

#include "bench/load/disk_use.h"
#include "bench/load/function.h"
#include "bench/load/jobs/jobs.h"
#include "bench/load/trimmer.h"

namespace metalog::bench {
namespace {

struct JobType {
  const char* name;
  std::unique_ptr<Job> (*make)(const Plan&);
};

// In the order of JobKind.
constexpr std::array<JobType, 9> kJobTypes = {{{"steps", make_steps_job},
                                               {"simple", make_simple_job},
                                               {"fill", make_fill_job},
                                               {"replay", make_replay_job},
                                               {"scan", make_scan_job},
                                               {"waiters", make_waiters_job},
                                               {"hot", make_hot_tag_job},
                                               {"age", make_steps_job},
                                               {"resume", make_resume_job}}};

Duration own_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Status allow_connections(const Settings& settings) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return {};
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (!settings.connection_per_function || settings.functions + 1000 <= limit.rlim_max) return {};
  return Failure{
      text("a connection for each function needs more than the ", limit.rlim_max, " open files allowed")};
}

// What has been used so far.
struct Sample {
  Sample(const std::vector<ServerNode>& nodes, const Settings& settings)
      : own_cpu(own_cpu_time()),
        disk(sample_disks(nodes)),
        servers(sample_cpu(nodes, settings.client.ca_file)) {}

  Duration own_cpu;
  std::optional<DiskUse> disk;
  CpuSample servers;
};

// One process's part: generator threads, a loop beside them, and the caller's thread, which reads the CPU.
class Benchmark {
 public:
  Benchmark(Plan& plan, const JobType& type) : plan_(plan), job_name_(type.name), job_(type.make(plan)) {}

  Result<Results> perform(const std::vector<ServerNode>& servers) {
    if (const Status prepared = job_->prepare(); !prepared) return prepared.failure();
    // A job that ends with its work may be short, so none of it may come before the first sample.
    const bool timed = is_timed(plan_.settings.job);
    std::optional<Sample> first;
    if (!timed) first.emplace(servers, plan_.settings);
    if (const Status started = start(); !started) return started.failure();
    std::thread side_thread([this] {
      const auto guard = boost::asio::make_work_guard(side_loop_);
      side_loop_.run();
    });
    std::this_thread::sleep_until(plan_.begin);
    if (timed) first.emplace(servers, plan_.settings);
    wait_for_end();
    const Sample last(servers, plan_.settings);
    for (auto& part : parts_) add(part.get());
    side_loop_.stop();
    side_thread.join();
    if (const Status finished = finish(); !finished) return finished.failure();
    results_.totals.generator_cpu_us = (last.own_cpu - first->own_cpu) / 1us;
    if (first->disk && last.disk) results_.disk = last.disk->since(*first->disk);
    add_cpu_use(results_, servers, first->servers, last.servers, timed);
    return std::move(results_);
  }

 private:
  Status start() {
    const Settings& settings = plan_.settings;
    if (Status started = plan_.start_clock(); !started) return started;
    results_.identity = {.job = settings.overlap ? "overlapped steps" : job_name_,
                         .start_unix_ms = plan_.unix_ms(plan_.begin),
                         .window_ns = static_cast<uint64_t>(from_seconds(settings.window_seconds).count()),
                         .round_trip_us = static_cast<uint64_t>(settings.round_trip_ms * 1000),
                         .processes = plan_.processes(),
                         .has_focus = !settings.focus_shards.empty()};
    // One more than the generators, for the trimmer.
    for (size_t i = 0; !settings.history_path.empty() && i <= plan_.threads; ++i) {
      histories_.emplace_back(text(settings.history_path, '.', settings.index, '.', i),
                              plan_.tail_at_start > 0, settings.history_sample);
      if (Status writable = histories_.back().finish(); !writable) return writable;
    }
    if (settings.until_signal) {
      signals_.emplace(side_loop_, SIGINT, SIGTERM);
      signals_->async_wait(
          [stop = plan_.stop](auto /*error*/, int /*signal*/) mutable { stop.request_stop(); });
    }
    if (Status attending = job_->attend(side_loop_); !attending) return attending;
    if (settings.trim_keep_seconds > 0 && !settings.cluster_trims && settings.index == 0)
      trimmer_.emplace(side_loop_, plan_, history(plan_.threads));
    for (size_t i = 0; i < plan_.threads; ++i) {
      parts_.push_back(
          std::async(std::launch::async, [this, i] { return Generator(plan_, *job_, i, history(i)).run(); }));
    }
    return {};
  }

  HistoryFile* history(size_t index) { return histories_.empty() ? nullptr : &histories_[index]; }

  void wait_for_end() {
    if (plan_.end != kNever) return std::this_thread::sleep_until(plan_.end);
    for (const auto& part : parts_) part.wait();
  }

  void add(Results part) {
    part.identity = results_.identity;
    CHECK(results_.merge(part));
  }

  Status finish() {
    if (trimmer_) {
      // A history must hold every trim.
      side_loop_.restart();
      while (!trimmer_->is_idle()) side_loop_.run_one();
      add(trimmer_->results());
    }
    if (Status finished = job_->finish(results_); !finished) return finished;
    if (plan_.end != kNever) results_.duration_ns = (plan_.end - plan_.begin).count();
    results_.process_indexes = {plan_.settings.index};
    results_.totals.processes = 1;
    results_.totals.threads = plan_.threads;
    results_.totals.offered_per_s = static_cast<uint64_t>(plan_.settings.rate);
    for (HistoryFile& file : histories_) {
      if (Status written = file.finish(); !written) return written;
    }
    return {};
  }

  Plan& plan_;
  const char* job_name_;
  std::deque<HistoryFile> histories_;
  boost::asio::io_context side_loop_{1};
  std::optional<boost::asio::signal_set> signals_;
  std::unique_ptr<Job> job_;
  std::optional<Trimmer> trimmer_;
  std::vector<std::future<Results>> parts_;
  Results results_;
};

}  // namespace

Result<Results> run(const Settings& settings, const std::vector<ServerNode>& servers) {
  if (const Status allowed = allow_connections(settings); !allowed) return allowed.failure();
  Result<Plan> plan = Plan::make(settings);
  if (!plan) return plan.failure();
  return Benchmark(*plan, kJobTypes.at(static_cast<size_t>(settings.job))).perform(servers);
}

}  // namespace metalog::bench
