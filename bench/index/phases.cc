#include "phases.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>

namespace metalog::bench {
namespace {

using Clock = std::chrono::steady_clock;
constexpr uint64_t kBatch = 250;
constexpr uint64_t kTrimEvery = 400'000;
constexpr PostingRange kLatest{.limit = 1, .backward = true};
constexpr PostingRange kWholeTag{.limit = SIZE_MAX};

void report(const char* name, double value) { std::printf("%-34s %12.2f\n", name, value); }

double cpu_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

template <class Work>
double cpu_ns_of(Work work) {
  const double start = cpu_ns(CLOCK_THREAD_CPUTIME_ID);
  work();
  return cpu_ns(CLOCK_THREAD_CPUTIME_ID) - start;
}

template <class Work>
double ms_of(Work work) {
  const Time start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

double proc_field(const char* file, const char* name) {
  std::ifstream in(file);
  double value = 0;
  for (std::string word; in >> word;) {
    if (word == name) in >> value;
  }
  return value;
}

double resident_mib() {
  malloc_trim(0);
  return proc_field("/proc/self/status", "VmRSS:") / 1024;
}

double folder_bytes(const std::string& folder) {
  double total = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) total += file.file_size();
  return total;
}

template <class Ask>
void await(Rig& rig, Ask ask) {
  for (Lookup lookup = ask(); lookup != Lookup::kReady; lookup = ask()) {
    CHECK(lookup == Lookup::kWait);
    rig.wait();
  }
}

void checkpoint(Rig& rig) {
  while (rig.index().checkpoint_running()) rig.wait();
  rig.index().freeze("state");
  rig.index().persist();
}

class Loader {
 public:
  Loader(Rig& rig, const Workload& workload) : rig_(rig), index_(rig.index()), workload_(workload) {}

  void run() {
    const Time start = Clock::now();
    for (uint64_t first = 1; first <= workload_.postings; first += kBatch) {
      batch_ns_.push_back(cpu_ns_of([&] { run_batch(first); }));
      while (index_.congested()) rig_.wait();
      if (first > 1 && (first - 1) % (workload_.postings / 4) == 0)
        report("resident_mib_each_quarter", resident_mib());
      std::this_thread::sleep_until(start + Duration(1s) * first / workload_.rate);
    }
    checkpoint(rig_);
    rig_.settle();
  }

  void print() {
    const auto count = static_cast<double>(workload_.postings);
    report("add_ns", add_ns_ / count);
    report("find_id_ns", find_id_ns_ / count);
    report("latest_ns", latest_ns_ / count);
    report("warm_waits_per_million", static_cast<double>(waits_) * 1e6 / (2 * count));
    std::ranges::sort(batch_ns_);
    report("batch_cpu_us_p50", batch_ns_[batch_ns_.size() / 2] / 1e3);
    report("batch_cpu_us_p999", batch_ns_[batch_ns_.size() * 999 / 1000] / 1e3);
    report("batch_cpu_us_max", batch_ns_.back() / 1e3);
  }

 private:
  // Calls `use(seq, target)` for each record, after hinting at them all.
  template <class Use>
  double time_batch(uint64_t first, Use use, std::optional<PostingRange> range = std::nullopt) {
    return cpu_ns_of([&] {
      for (uint64_t i = 0; i < kBatch; ++i) {
        const Target& target = targets_[i];
        range ? index_.prefetch(target.shard, target.key, *range)
              : index_.prefetch(target.shard, target.key, Workload::posting(first + i).id_hash);
      }
      for (uint64_t i = 0; i < kBatch; ++i) use(first + i, targets_[i]);
    });
  }
  void aim(uint64_t first) {
    for (uint64_t i = 0; i < kBatch; ++i) targets_[i] = Workload::target(workload_.tag_of(first + i));
  }

  // Each kind of call works on other tags, so that none warms the processor's cache for the next.
  void run_batch(uint64_t first) {
    aim(first + 40 * kBatch);
    find_id_ns_ += time_batch(first + 40 * kBatch, [&](uint64_t seq, const Target& target) {
      count_wait(index_.find_id(target.shard, target.key, Workload::posting(seq).id_hash, found_));
    });
    aim(first + 80 * kBatch);
    latest_ns_ += time_batch(
        first + 80 * kBatch,
        [&](uint64_t /*seq*/, const Target& target) {
          count_wait(index_.find(target.shard, target.key, kLatest, found_));
        },
        kLatest);
    aim(first);
    add_ns_ += cpu_ns_of([&] {
      for (uint64_t i = 0; i < kBatch; ++i)
        index_.add(targets_[i].shard, targets_[i].key, Workload::posting(first + i));
    });
    const uint64_t last = first + kBatch - 1;
    extend_long_tag(last);
    if (workload_.keep > 0 && last > workload_.keep && last % kTrimEvery == 0) trim(last);
    if (!index_.checkpoint_running() && (std::exchange(trimmed_, false) || index_.wants_checkpoint()))
      checkpoint(rig_);
    rig_.turn();
  }

  void count_wait(Lookup lookup) { waits_ += lookup == Lookup::kReady ? 0 : 1; }

  void extend_long_tag(uint64_t last) {
    const Target target = Workload::target(kLongTag);
    const uint64_t gap = workload_.postings / kLongTagPostings;
    while (long_tag_ < kLongTagPostings && (long_tag_ + 1) * gap <= last) {
      index_.add(target.shard, target.key, Workload::posting(++long_tag_ * gap));
    }
  }

  void trim(uint64_t last) {
    trims_.before = Workload::posting(last - workload_.keep).seq;
    trims_.at = Workload::posting(last).seq;
    trims_.forgettings.push_back({trims_.at, trims_.before});
    for (ShardId shard = 0; shard < 5; ++shard) index_.reclaim(shard, trims_);
    trimmed_ = true;
  }

  Rig& rig_;
  Index& index_;
  const Workload& workload_;
  std::array<Target, kBatch> targets_{};
  std::vector<Posting> found_;
  Trims trims_;
  bool trimmed_ = false;
  uint64_t long_tag_ = 0;
  uint64_t waits_ = 0;
  double add_ns_ = 0;
  double find_id_ns_ = 0;
  double latest_ns_ = 0;
  std::vector<double> batch_ns_;
};

// False while it has to wait.
bool replay(Rig& rig, const Workload& workload, uint64_t seq, std::vector<Posting>& found) {
  const uint64_t tag = workload.tag_of(seq);
  const Target target = Workload::target(tag);
  const PostingRange page{.after = Workload::posting(seq - 1).seq, .limit = 100};
  const PostingRange range = workload.shape == Workload::Shape::kOneTag ? page : kWholeTag;
  if (rig.index().find(target.shard, target.key, range, found) != Lookup::kReady) return false;
  CHECK(std::ranges::all_of(found, [&](const Posting& posting) { return workload.holds(tag, posting); }));
  CHECK(std::ranges::binary_search(found, Workload::posting(seq).seq, {}, &Posting::seq));
  const bool whole =
      seq > 2 * Workload::kShipmentSpan && seq + 2 * Workload::kShipmentSpan < workload.postings;
  if (workload.shape == Workload::Shape::kShipments && whole)
    CHECK(found.size() == Workload::kShipmentRecords);
  return true;
}

// As after a power cut: many functions ask at once. A replica holds a bounded number of them.
void replay_many(Rig& rig, const Workload& workload, size_t count) {
  Random random(3);
  std::vector<uint64_t> waiting;
  std::vector<Posting> found;
  while (count > 0 || !waiting.empty()) {
    for (; count > 0 && waiting.size() < 256; --count) waiting.push_back(1 + random.below(workload.postings));
    std::erase_if(waiting, [&](uint64_t seq) { return replay(rig, workload, seq, found); });
    rig.wait();
  }
}

}  // namespace

void measure_load(Rig& rig, const Workload& workload) {
  const auto count = static_cast<double>(workload.postings);
  Loader loader(rig, workload);
  report("load_s", ms_of([&] { loader.run(); }) / 1e3);
  loader.print();
  report("background_ns", (cpu_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu_ns(CLOCK_THREAD_CPUTIME_ID)) / count);
  rig.close();  // Then no replaced file is still there.
  const double stored = folder_bytes(rig.folder());
  report("disk_mib", stored / kMiB);
  report("disk_bytes_per_posting", stored / count);
  report("written_bytes_per_posting", proc_field("/proc/self/io", "write_bytes:") / count);
  report("peak_resident_mib", proc_field("/proc/self/status", "VmHWM:") / 1024);
}

void measure_restart(Rig& rig) {
  rig.close();
  const double closed_mib = resident_mib();
  report("restart_ms", ms_of([&] { rig.open(); }));
  report("summaries_loaded_ms", ms_of([&] { rig.settle(); }));
  report("resident_mib_after_restart", resident_mib() - closed_mib);
}

void measure_new_keys(Rig& rig, const Workload& workload) {
  constexpr uint64_t kCount = 100'000;
  std::vector<Posting> found;
  const auto measure = [&](const char* cost_name, const char* wait_name, auto tag_of) {
    double waits = 0;
    double ns = 0;
    for (uint64_t first = 0; first < kCount; first += kBatch) {
      ns += cpu_ns_of([&] {
        for (uint64_t i = first; i < first + kBatch; ++i) {
          const Target target = Workload::target(tag_of(i));
          const uint32_t even_id = Workload::posting(i).id_hash + 1;
          waits += rig.index().find_id(target.shard, target.key, even_id, found) == Lookup::kWait ? 1 : 0;
          CHECK(found.empty());
        }
      });
      rig.settle();
    }
    report(cost_name, ns / kCount);
    report(wait_name, 100 * waits / kCount);
  };
  measure("new_tag_ns", "new_tag_reads_percent", [](uint64_t i) { return kLongTag + 1 + i; });
  measure("new_id_ns", "new_id_reads_percent",
          [&](uint64_t i) { return workload.tag_of(1 + Random(i).below(workload.postings)); });
}

void measure_cold_reads(Rig& rig, const Workload& workload) {
  Random random(2);
  std::vector<Posting> found;
  std::vector<double> ms(500);
  for (double& time : ms) {
    const uint64_t seq = 1 + random.below(workload.postings);
    time = ms_of([&] {
      await(rig, [&] { return replay(rig, workload, seq, found) ? Lookup::kReady : Lookup::kWait; });
    });
  }
  std::ranges::sort(ms);
  report("cold_replay_ms_p50", ms[ms.size() / 2]);
  report("cold_replay_ms_p99", ms[ms.size() * 99 / 100]);
  report("cold_40000_replays_ms", ms_of([&] { replay_many(rig, workload, 40'000); }));
}

void measure_long_tag(Rig& rig) {
  const Target target = Workload::target(kLongTag);
  std::vector<Posting> found;
  for (const char* name : {"long_tag_cold_ms", "long_tag_warm_ms"}) {
    report(name, ms_of([&] {
             await(rig, [&] { return rig.index().find(target.shard, target.key, kWholeTag, found); });
           }));
    CHECK(found.size() == kLongTagPostings);
  }
}

}  // namespace metalog::bench
