// One loop's log on a real disk: appends at a fixed rate, then a restart, a cold replay and a cold scan.
#include <poll.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <ctime>
#include <filesystem>

#include "server/runtime/real_disk.h"
#include "server/storage/log/log.h"

namespace metalog {
namespace {

constexpr size_t kEntryBytes = 300;
constexpr ShardId kShards = 4;
constexpr size_t kReplayRecords = 100'000;
constexpr size_t kRecordsPerRequest = 4000;

struct Settings {
  std::string folder;
  double seconds = 5;
  double entries_per_second = 500'000;
  uint32_t batch_entries = 10;
  bool trim = false;
  LogOptions log;
};

Time clock_now() { return std::chrono::steady_clock::now(); }
double seconds_since(Time start) { return std::chrono::duration<double>(clock_now() - start).count(); }

// Of the loop's thread. Jobs and the kernel's workers come on top.
double cpu_seconds() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec + used.tv_nsec / 1e9;
}

class BenchEnv final : public Env {
 public:
  explicit BenchEnv(const std::string& folder)
      : Env(ClusterId{1}, Address{}, BootId{1}, clock_now().time_since_epoch().count()) {
    auto opened = RealDisk::in_folder(folder);
    if (!opened) throw std::runtime_error(opened.failure().message);
    disk_ = std::move(*opened);
    now = clock_now();
  }

  void introduce(const Member&) override {}
  size_t backlog_bytes(Address) const override { return 0; }
  Disk& disk() override { return *disk_; }
  uint64_t wall_clock_ms() const override { return 0; }
  void log(Severity, const std::string& line) override { std::fprintf(stderr, "%s\n", line.c_str()); }
  void reboot(const std::string& reason) override { halt(reason); }
  void halt(const std::string& reason) override {
    log(Severity::kError, reason);
    std::_Exit(1);
  }

  // Ends a turn, and sleeps until the disk has news or `until`.
  void turn(Log& log, Time until = kNever) {
    until = std::min({until, log.poll(), now + 1s});
    DiskQueue& queue = disk_->queue();
    queue.submit();
    std::vector<pollfd> watched;
    for (const int fd : queue.fds()) watched.push_back({.fd = fd, .events = POLLIN});
    const Duration wait = std::max(Duration(0), until - clock_now());
    const timespec timeout{wait / 1s, (wait % 1s).count()};
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    now = clock_now();
    queue.deliver();
  }

  std::unique_ptr<Log> open(const LogOptions& options) {
    auto log = Log::open(*this, options);
    if (!log) halt(log.failure().message);
    (*log)->allow_writes();
    return std::move(*log);
  }
  void abandon() { disk_->queue().abandon(); }

 private:
  std::unique_ptr<RealDisk> disk_;
};

double metric(const Log& log, Bytes name) {
  Health health;
  log.describe(health);
  return std::ranges::find_if(health.metrics, [&](const Metric& each) { return each.name == name; })->value;
}

void trim(Log& log, ShardId shard, uint32_t batch_entries) {
  const uint64_t kept = 200'000 / batch_entries * batch_entries;
  if (log.durable(shard).value > kept) log.release(shard, log.durable(shard) - kept);
}

// Latency counts from a batch's scheduled arrival. Returns each batch's position.
std::vector<uint64_t> append_at_rate(BenchEnv& env, Log& log, const Settings& settings) {
  const std::string entries(settings.batch_entries * kEntryBytes, 'x');
  const Duration gap(static_cast<int64_t>(1e9 * settings.batch_entries / settings.entries_per_second));
  const auto batches = static_cast<size_t>(settings.seconds * 1e9 / gap.count());
  std::vector<uint64_t> positions;
  std::vector<Duration> waits;
  positions.reserve(batches);
  waits.reserve(batches);
  const Time start = env.now;
  const auto arrival = [&](size_t index) { return start + gap * static_cast<int64_t>(index); };
  const double cpu_before = cpu_seconds();
  while (waits.size() < batches) {
    while (positions.size() < batches && arrival(positions.size()) <= env.now && !log.congested()) {
      const auto shard = static_cast<ShardId>(positions.size() % kShards);
      positions.push_back(
          log.append({shard, Epoch(1), log.span(shard).end, settings.batch_entries, entries}));
      if (settings.trim) trim(log, shard, settings.batch_entries);
    }
    const bool has_more = positions.size() < batches && !log.congested();
    env.turn(log, has_more ? std::max(arrival(positions.size()), env.now + 100us) : kNever);
    while (waits.size() < positions.size() && positions[waits.size()] < log.durable_position()) {
      waits.push_back(env.now - arrival(waits.size()));
    }
  }
  const double seconds = seconds_since(start);
  const auto count = static_cast<double>(batches * settings.batch_entries);
  std::ranges::sort(waits);
  const auto ms = [&](double rank) { return waits[static_cast<size_t>(rank * (batches - 1))].count() / 1e6; };
  std::printf(
      "append: %.0f entries/s, p50 %.2f p99 %.2f p99.9 %.2f ms, %.0f writes/s, %.0f bytes an entry, %.0f%% "
      "of the loop\n",
      count / seconds, ms(0.5), ms(0.99), ms(0.999), metric(log, "log_writes_total") / seconds,
      metric(log, "log_written_bytes_total") / count, 100.0 * (cpu_seconds() - cpu_before) / seconds);
  return positions;
}

void read_through(BenchEnv& env, Log& log, const std::function<Lookup()>& lookup) {
  for (Lookup result = lookup(); result != Lookup::kReady; result = lookup()) {
    CHECK(result == Lookup::kWait);
    for (const uint64_t loads = log.loads_finished(); log.loads_finished() == loads;) env.turn(log);
  }
}

// One tag, spread evenly over the log.
void replay(BenchEnv& env, Log& log, const std::vector<uint64_t>& positions) {
  const size_t records = std::min(kReplayRecords, positions.size());
  const Time start = clock_now();
  for (size_t first = 0; first < records; first += kRecordsPerRequest) {
    read_through(env, log, [&] {
      Lookup result = Lookup::kReady;
      Bytes bytes;
      for (size_t i = first; i < std::min(records, first + kRecordsPerRequest); ++i) {
        result = std::max(result, log.read({positions[i * positions.size() / records], kEntryBytes}, bytes));
      }
      return result;
    });
  }
  std::printf("replay: %zu records in %.0f ms, %.0f disk reads\n", records, 1e3 * seconds_since(start),
              metric(log, "log_disk_reads_total"));
}

// The shards side by side, as a scan of the whole log reads them.
void scan(BenchEnv& env, Log& log) {
  const Time start = clock_now();
  uint64_t entries = 0;
  uint64_t entries_at_turn = 0;
  Batch batch;
  uint64_t position = 0;
  for (Offset next; next < log.span(kShards - 1).end; next = batch.end()) {
    for (ShardId shard = 0; shard < kShards; ++shard) {
      read_through(env, log, [&] { return log.read_batch(shard, next, batch, position); });
      entries += batch.count;
    }
    if (entries - entries_at_turn < kRecordsPerRequest / 4) continue;
    entries_at_turn = entries;
    env.turn(log, env.now);
  }
  std::printf("scan: %.2fM entries/s\n", entries / seconds_since(start) / 1e6);
}

void run(const Settings& settings) {
  BenchEnv env(settings.folder);
  std::unique_ptr<Log> log = env.open(settings.log);
  for (const Time warm = env.now + 200ms; env.now < warm;) env.turn(*log, warm);
  const std::vector<uint64_t> positions = append_at_rate(env, *log, settings);
  env.abandon();
  if (settings.trim) return;

  log.reset();
  const Time start = clock_now();
  log = env.open(settings.log);
  std::printf("restart: %.0f ms for %zu MiB\n", 1e3 * seconds_since(start), log->stored_bytes() / kMiB);
  replay(env, *log, positions);
  scan(env, *log);
  env.abandon();
}

}  // namespace
}  // namespace metalog

int main(int argc, char** argv) {
  metalog::Settings settings;
  int64_t linger_us = settings.log.linger / std::chrono::microseconds(1);
  CLI::App app("Measures one loop's log on a real disk.");
  app.add_option("folder", settings.folder, "A folder to make, use and remove")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--seconds", settings.seconds)->check(CLI::Range(1, 3600));
  app.add_option("--rate", settings.entries_per_second, "Entries a second")->check(CLI::Range(1e3, 1e8));
  app.add_option("--batch", settings.batch_entries, "Entries in a batch")->check(CLI::Range(1, 1000));
  app.add_option("--depth", settings.log.write_depth, "Writes in flight")->check(CLI::Range(1, 4));
  app.add_option("--linger-us", linger_us)->check(CLI::NonNegativeNumber);
  app.add_option("--prepared", settings.log.prepared_segments, "Segments written beforehand");
  app.add_flag("--trim", settings.trim, "Release as it goes, and skip the reads");
  CLI11_PARSE(app, argc, argv);
  settings.log.linger = std::chrono::microseconds(linger_us);
  try {
    metalog::run(settings);
  } catch (const std::runtime_error& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
  std::filesystem::remove_all(settings.folder);
}
