// Adds up a run's results, and prints them.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "generator.h"

namespace yardstick {

enum Role { kStorage, kEngines, kSequencers, kGenerator, kMachine, kStolen, kRoles };

// All cores' busy time, with the kernel's own threads, and the time for which a virtual machine's host held
// them up.
inline void add_machine_times(std::array<Nanos, kRoles>& cpu, int sign) {
  std::string name;
  long user, nice, system, idle, waiting, hard, soft, stolen, tick = sign * kSecond / sysconf(_SC_CLK_TCK);
  std::ifstream("/proc/stat") >> name >> user >> nice >> system >> idle >> waiting >> hard >> soft >> stolen;
  cpu[kMachine] += (user + nice + system + hard + soft) * tick;
  cpu[kStolen] += stolen * tick;
}

inline bool report(const std::vector<Results>& parts, const std::array<Nanos, kRoles>& cpu) {
  Results sum;
  Results::Window all;
  for (const Results& part : parts) {
    sum.steps += part.steps, sum.records_read += part.records_read;
    sum.wrong += part.wrong + part.unfinished, sum.appended += part.appended, sum.digest += part.digest;
    for (size_t w = 0; w < part.windows.size(); ++w) {
      for (Results::Window* to : {&sum.windows[w], &all}) {
        to->appends.merge(part.windows[w].appends), to->reads.merge(part.windows[w].reads);
        to->shed += part.windows[w].shed;
      }
    }
  }
  for (u64 seq = 1; seq <= sum.appended; ++seq) sum.digest -= mix(seq);
  sum.wrong += sum.digest != 0;
  const long within = std::ranges::count_if(sum.windows, [](const Results::Window& w) {
    const double append = w.appends.ms(0.99), read = w.reads.ms(0.99);
    const double worst = std::max(w.appends.ms(0.999), w.reads.ms(0.999));
    if (w.shed == 0 && append <= 10 && read <= 5 && worst <= 50) return true;
    printf("missed: append p99 %.1f, read p99 %.1f, p99.9 %.1f ms, %lu shed\n", append, read, worst, w.shed);
    return false;
  });
  const auto us = [&](Role role) { return cpu[role] / 1000.0 / sum.steps; };
  printf("%lu steps/s, append %.2f/%.2f/%.2f read %.2f/%.2f/%.2f ms, %ld/%zu windows, ",
         sum.steps / opt.seconds, all.appends.ms(0.5), all.appends.ms(0.99), all.appends.ms(0.999),
         all.reads.ms(0.5), all.reads.ms(0.99), all.reads.ms(0.999), within, sum.windows.size());
  printf("%.2f us (storage %.2f, engines %.2f, sequencers %.2f), generator %.2f, machine %.2f, %lu wrong\n",
         us(kStorage) + us(kEngines) + us(kSequencers), us(kStorage), us(kEngines), us(kSequencers),
         us(kGenerator), us(kMachine), sum.wrong);
  printf("  %.2f records read a step", double(sum.records_read) / sum.steps);
  const auto print_disks = [&](const char* name, std::span<const Board::Disk> disks) {
    Board::Disk total{};
    for (const Board::Disk& disk : disks) total.syncs.merge(disk.syncs), total.bytes += disk.bytes;
    printf("; %s: %lu syncs/s of %.2f/%.2f/%.2f ms, %lu bytes a step", name, total.syncs.total / opt.seconds,
           total.syncs.ms(0.5), total.syncs.ms(0.99), total.syncs.ms(1), total.bytes / sum.steps);
  };
  print_disks("records", board->record_logs);
  print_disks("cuts", board->cut_logs);
  printf("; %.2f cores stolen\n", cpu[kStolen] / 1e9 / opt.seconds);
  return sum.wrong == 0;
}

}  // namespace yardstick
