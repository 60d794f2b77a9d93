#include "server/runtime/server.h"

#include <unistd.h>

#include <fstream>

namespace metalog {
namespace {

std::vector<Metric> process_metrics() {
  static const double start_seconds = static_cast<double>(unix_time_ms()) / 1e3;
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  using enum Metric::Kind;
  return {{"process_cpu_seconds_total", "User and system CPU time.", kCounter,
           static_cast<double>(cpu.tv_sec) + static_cast<double>(cpu.tv_nsec) / 1e9},
          {"process_resident_memory_bytes", "Resident memory.", kGauge,
           static_cast<double>(resident_pages * sysconf(_SC_PAGESIZE))},
          {"process_start_time_seconds", "When the node started, in Unix time.", kGauge, start_seconds}};
}

Health await(std::future<Health>& answer, Time deadline) {
  if (answer.wait_until(deadline) != std::future_status::ready) return {.problem = "it doesn't answer"};
  try {
    return answer.get();
  } catch (const std::future_error&) {
    return {.problem = "it isn't running"};
  }
}

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options, std::vector<Fd> listeners) {
  std::vector<std::unique_ptr<RealDisk>> disks(options.self.loops);
  for (size_t i = 0; i < disks.size() && !options.dir.empty(); ++i) {
    auto disk = RealDisk::in_folder(loop_folder(options.dir, i));
    if (!disk) return disk.failure();
    disks[i] = std::move(*disk);
  }
  if (disks[0] && disks[0]->queue().backend() != DiskBackend::kUring) {
    log_line(Severity::kInfo, options.self.name, "io_uring isn't available, so threads do the disk's work");
  }
  return std::make_unique<Server>(std::move(options), std::move(listeners), std::move(disks));
}

Server::Server(ServerOptions options, std::vector<Fd> listeners, std::vector<std::unique_ptr<RealDisk>> disks)
    : seeds_(std::move(options.seeds)),
      dialer_(options.security != nullptr ? &options.security->tls : nullptr, options.own_host) {
  process_metrics();  // Notes the time of the start.
  for (uint8_t i = 0; i < options.self.loops; ++i) {
    loops_.push_back(std::make_unique<Loop>(
        LoopOptions{options.cluster, options.self, i, options.make_actor, options.on_loop_end,
                    options.security, i == 0 ? &seeds_ : nullptr, options.on_call},
        std::move(disks[i]), dialer_));
  }
  acceptor_.emplace(
      AcceptorOptions{.cluster = options.cluster,
                      .self = options.self,
                      .seeds = &seeds_,
                      .security = options.security,
                      .on_peer =
                          [this](PeerArrival peer) {
                            Loop& loop = *loops_[loop_of(peer.hello.to)];
                            loop.admit(std::move(peer));
                          },
                      .on_client = [this](ClientArrival client) { least_loaded().admit(std::move(client)); },
                      .max_clients = options.max_clients,
                      .dispatchers_password = std::move(options.dispatchers_password),
                      .on_crowded =
                          [this](TenantId largest) {
                            for (const auto& loop : loops_) loop->close_one_of(largest);
                          }},
      std::move(listeners));
}

// The acceptor and the dialer post to the loops, so they stop first.
Server::~Server() {
  acceptor_.reset();
  dialer_.stop();
  stop(0s);
}

void Server::stop(Duration grace) {
  for (const auto& loop : loops_) loop->stop(grace);
}

// Ties go round, so that short connections are spread too.
Loop& Server::least_loaded() {
  size_t best = next_loop_;
  for (size_t step = 1; step < loops_.size(); ++step) {
    const size_t i = (next_loop_ + step) % loops_.size();
    if (loops_[i]->client_load() < loops_[best]->client_load()) best = i;
  }
  next_loop_ = (best + 1) % loops_.size();
  return *loops_[best];
}

NodeHealth Server::health(Duration timeout) {
  const Time deadline = monotonic_now() + timeout;
  std::vector<std::future<Health>> answers;
  answers.reserve(loops_.size());
  for (const auto& loop : loops_) answers.push_back(loop->ask_health());
  NodeHealth node{.process = process_metrics()};
  for (size_t i = 0; i < answers.size(); ++i) {
    Health health = await(answers[i], deadline);
    if (node.problem.empty() && !health.problem.empty())
      node.problem = text("loop ", i, ": ", health.problem);
    node.loops.push_back(std::move(health.metrics));
    node.trace.insert(node.trace.end(), health.trace.begin(), health.trace.end());
  }
  return node;
}

}  // namespace metalog
