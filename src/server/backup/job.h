// Blocking work for an actor that has no use for a second job before the first has ended.
#pragma once

#include "common/actor/env.h"

namespace metalog::backup {

class Job {
 public:
  explicit Job(Env& env) : env_(env) {}

  bool running() const { return running_; }
  // `work` runs off the loop, and `done` then gets its result on the loop.
  void start(std::function<Status()> work, std::function<void(const Status&)> done) {
    CHECK(!running_);
    running_ = true;
    env_.disk().start_job([this, work = std::move(work)] { status_ = work(); },
                          [this, done = std::move(done)] {
                            running_ = false;
                            done(std::exchange(status_, {}));
                          });
  }

 private:
  Env& env_;
  bool running_ = false;
  Status status_;
};

}  // namespace metalog::backup
