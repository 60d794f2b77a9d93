// A sequencer: it makes cuts and answers barriers.
#pragma once

#include <algorithm>
#include <deque>
#include <string>

#include "log.h"

namespace yardstick {

// Sequencer 0 leads. Its loop never waits for a disk, so barriers don't either.
inline void run_sequencer(int self) {
  const int metalog = stream_count(), record_logs = kReplicas * opt.logs;
  Stream stream(metalog, self, 2 * kMaxLag);
  Log log(open_written_file("sequencer-" + std::to_string(self), stream.size), 0, stream.size,
          near_end(kLogLeader, record_logs + self, 0), board->cut_logs[self]);
  log.take(stream);
  log.start();
  settle_thread("sequencer");

  std::deque<Link> engines, primaries, logs;
  for (int e = 0; e < opt.engines; ++e) engines.emplace_back(far_end(kEngineSequencer, e, self));
  for (int s = 0; s < stream_count() && self == 0; ++s) primaries.emplace_back(far_end(kLoopLeader, s, 0));
  for (int l = 0; l < record_logs + kReplicas && self == 0; ++l) logs.emplace_back(far_end(kLogLeader, l, 0));
  Pacer pacer(opt.sequencer_pace_us);
  for (auto* links : {&engines, &primaries, &logs}) pacer.watch(*links);
  stream.join(pacer);

  u32 durable[kMaxStreams + 1][kReplicas] = {}, committed = 0;
  const auto on_two = [&](int s) {
    const auto [a, b, c] = durable[s];
    return std::max(std::min(a, b), std::min(std::max(a, b), c));
  };
  std::deque<Cut> proposed;
  Cut last{};
  Buffer no_run;
  for (++board->ready;;) {
    pacer.await_turn();
    if (self > 0) stream.follow([](const Chunk&) {});
    for (Link& link : logs) {
      for (link.receive(); Frame* frame = link.peek<Frame>(); link.in.drop(frame->size)) {
        for (const Report& report : frame->items<Report>())
          durable[report.stream][report.replica] = report.length;
      }
    }
    for (; committed < on_two(metalog); ++committed, proposed.pop_front()) {
      for (auto* links : {&primaries, &engines}) {
        for (Link& link : *links)
          link.out.put(Frame{sizeof(Frame) + sizeof(Cut), kCut, 1}), link.out.put(proposed[0]);
      }
    }
    if (self == 0 && long(proposed.size()) < opt.cuts_in_flight && !stream.lags()) {
      Cut cut{0, u64(read_clock() / 1'000'000), {}};
      for (int s = 0; s < stream_count(); ++s) cut.tail += cut.length[s] = on_two(s);
      if (cut.tail > last.tail) {
        proposed.push_back(last = cut);
        stream.reserve(sizeof cut);
        stream.add(&cut, sizeof cut);
        stream.seal(no_run);
      }
    }
    if (self == 0) stream.replicate();
    for (Link& link : primaries) link.flush();
    for (Link& link : engines) {
      for (link.receive(); Frame* frame = link.peek<Frame>(); link.in.drop(frame->size)) {
        link.out.put(Frame{sizeof(Frame), kBarrier, 0, committed, frame->mark});
      }
      link.flush();
    }
  }
}

}  // namespace yardstick
