// The workloads. docs/benchmark.md and bench/README.md describe them.
#pragma once

#include "bench/load/function.h"

namespace metalog::bench {

std::unique_ptr<Job> make_steps_job(const Plan& plan);
std::unique_ptr<Job> make_resume_job(const Plan& plan);
std::unique_ptr<Job> make_simple_job(const Plan& plan);
std::unique_ptr<Job> make_fill_job(const Plan& plan);
std::unique_ptr<Job> make_replay_job(const Plan& plan);
std::unique_ptr<Job> make_scan_job(const Plan& plan);
std::unique_ptr<Job> make_waiters_job(const Plan& plan);
std::unique_ptr<Job> make_hot_tag_job(const Plan& plan);

// A job whose functions share nothing but one State, which is made from the plan.
template <class JobFunction, class State>
class JobOf final : public Job {
 public:
  explicit JobOf(const Plan& plan) : state_(plan) {}
  std::unique_ptr<Function> make_function(Generator& generator) override {
    return std::make_unique<JobFunction>(generator, state_);
  }

 private:
  State state_;
};

}  // namespace metalog::bench
