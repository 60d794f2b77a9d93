// Trims the log as a run goes, and forgets the trimmed tags.
#pragma once

#include <deque>

#include "bench/load/meter.h"
#include "checker/recording/channel.h"
#include "client/alarm.h"

namespace metalog::bench {

using recording::Channel;
using recording::HistoryFile;

// It trims only up to a tail that it read at least the settings' keep time ago. So whatever was appended
// within that time is safe.
class Trimmer {
 public:
  Trimmer(boost::asio::io_context& context, const Plan& plan, HistoryFile* history);

  // No trim is on its way.
  bool is_idle() const { return !trimming_; }
  Results& results() { return meter_.results(); }

 private:
  struct Sample {
    Time at;
    uint64_t tail = 0;
  };

  void sample_tail();
  void trim_what_is_old(Time now);

  const Plan& plan_;
  Duration keep_;
  Meter meter_;
  Channel channel_;
  client::Alarm alarm_;
  std::deque<Sample> samples_;
  bool trimming_ = false;
};

}  // namespace metalog::bench
