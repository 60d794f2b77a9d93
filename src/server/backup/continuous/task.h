// One piece of work on the bucket at a time, for an owner that may be destroyed while it runs.
#pragma once

#include <cerrno>

#include "common/actor/env.h"
#include "common/base/backoff.h"

namespace metalog::backup {

class Task {
 public:
  explicit Task(Env& env) : env_(env) {}

  // It rests after a failure.
  bool is_ready() const { return !is_running_ && env_.now >= retry_at_; }
  // Why the last one failed. Empty if it didn't.
  const std::string& problem() const { return problem_; }

  // `work` runs off the loop, so it must own all that it uses. It returns a Result. Only a success is passed
  // to `done`, on the loop.
  template <class Work, class Done>
  void start(Work work, Done done) {
    CHECK(is_ready());
    is_running_ = true;
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    env_.disk().start_job([result, work = std::move(work)] { *result = work(); },
                          [this, result, done = std::move(done), alive = std::weak_ptr(alive_)] {
                            if (alive.expired()) return;
                            is_running_ = false;
                            if (!**result) return fail((*result)->failure());
                            failures_ = 0;
                            problem_.clear();
                            done(std::move(***result));
                          });
  }

 private:
  static constexpr Duration kFirstPause = 50ms;
  static constexpr unsigned kMaxDoublings = 6;

  void fail(const Failure& failure) {
    problem_ = failure.message;
    retry_at_ = env_.now + doubled(kFirstPause, failures_++, kMaxDoublings);
  }

  Env& env_;
  const std::shared_ptr<char> alive_ = std::make_shared<char>();
  bool is_running_ = false;
  unsigned failures_ = 0;
  Time retry_at_{};
  std::string problem_;
};

}  // namespace metalog::backup
