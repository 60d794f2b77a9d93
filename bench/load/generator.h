// One thread of load: it starts its functions' steps, in a closed or an open loop.
#pragma once

#include <deque>

#include "bench/load/meter.h"
#include "checker/recording/channel.h"
#include "client/alarm.h"
#include "common/base/random.h"

namespace metalog::bench {

using recording::Channel;
using recording::HistoryFile;

class Function;
class Generator;

// A workload. One object serves all the threads of a process.
class Job {
 public:
  virtual ~Job() = default;
  // Does what takes time, before the run's clock starts.
  virtual Status prepare() { return {}; }
  // Is called on the generator's thread.
  virtual std::unique_ptr<Function> make_function(Generator& generator) = 0;
  // Starts any work that the job does on a loop beside the generators.
  virtual Status attend(boost::asio::io_context& /*context*/) { return {}; }
  // Is called once that loop has stopped for good.
  virtual Status finish(Results& /*results*/) { return {}; }
};

// Where a step's operations go.
struct Outlet {
  size_t engine = 0;  // Its place in the settings' endpoints.
  Channel* channel = nullptr;
};

class Generator {
 public:
  Generator(const Plan& plan, Job& job, size_t index, HistoryFile* history);
  ~Generator();

  // Returns when the plan's time is over or the job has no more work, and all steps have ended.
  Results run();

  const Plan& plan() const { return plan_; }
  size_t index() const { return index_; }
  Random& random() { return random_; }
  Meter& meter() { return meter_; }
  Buffer& scratch() { return scratch_; }
  // The highest sequence number that this thread knows to be ordered.
  uint64_t known_tail() const { return known_tail_; }
  void note_ordered(uint64_t seq) { known_tail_ = std::max(known_tail_, seq); }

  Outlet outlet_for(size_t function);
  // To another engine than the outlet's, if there is one.
  Channel& detour(const Outlet& outlet);
  // How long an operation that starts now is retried.
  client::Milliseconds patience(Time now) const;
  void on_idle(Function& function, Time now);

 private:
  size_t part_of(uint64_t total) const;
  Channel& open_channel(size_t first_engine);
  Function& add_function();
  void start_step(Function& function, Time due);
  void on_alarm();
  void admit_arrivals(Time now);
  Duration gap_after(Time arrival);
  void stop_if_finished();

  const Plan& plan_;
  Job& job_;
  size_t index_;
  HistoryFile* history_;
  Random random_;
  Meter meter_;
  Buffer scratch_;
  uint64_t known_tail_ = 0;

  std::unique_ptr<boost::asio::io_context> context_;
  client::Alarm alarm_;
  std::deque<Channel> channels_;
  std::vector<Outlet> outlets_;
  std::vector<Channel*> detours_;  // By engine, made on first use.

  std::vector<std::unique_ptr<Function>> functions_;
  std::deque<Function*> idle_;
  size_t max_functions_;
  size_t busy_ = 0;
  Time next_arrival_ = kNever;
};

}  // namespace metalog::bench
