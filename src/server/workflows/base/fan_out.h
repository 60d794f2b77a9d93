// Runs numbered jobs that use the log, a bounded number at a time.
#pragma once

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

class FanOut : public std::enable_shared_from_this<FanOut> {
 public:
  using Finish = std::function<void(const std::optional<client::Error>&)>;
  // It calls `finish` once, perhaps before it returns.
  using Job = std::function<void(size_t index, const Finish& finish)>;

  // After an error no further job begins. `done` runs once none is under way.
  static void run(size_t count, Job job, Finish done, size_t at_once = 32) {
    std::make_shared<FanOut>(count, at_once, std::move(job), std::move(done))->go_on();
  }

  FanOut(size_t count, size_t at_once, Job job, Finish done)
      : count_(count), at_once_(at_once), job_(std::move(job)), done_(std::move(done)) {}

 private:
  void go_on() {
    if (std::exchange(is_beginning_, true)) return;
    while (!error_ && next_ < count_ && under_way_ < at_once_) {
      ++under_way_;
      job_(next_++, [self = shared_from_this()](const std::optional<client::Error>& error) {
        if (!self->error_) self->error_ = error;
        --self->under_way_;
        self->go_on();
      });
    }
    is_beginning_ = false;
    if (under_way_ == 0) done_(error_);
  }

  const size_t count_;
  const size_t at_once_;
  const Job job_;
  const Finish done_;
  size_t next_ = 0;
  size_t under_way_ = 0;
  bool is_beginning_ = false;
  std::optional<client::Error> error_;
};

}  // namespace metalog::dispatcher
