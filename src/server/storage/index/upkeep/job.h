#pragma once

#include <memory>

#include "common/actor/disk.h"

namespace metalog::tag_index {

// Runs `job` off the loop, and hands what it returns to `done` on it.
template <class Job, class Done>
void start_job(Disk& disk, Job job, Done done) {
  auto result = std::make_shared<std::invoke_result_t<Job>>();
  disk.start_job([job = std::move(job), result]() mutable { *result = job(); },
                 [done = std::move(done), result] { done(std::move(*result)); });
}

}  // namespace metalog::tag_index
