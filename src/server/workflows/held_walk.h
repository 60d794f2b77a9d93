// Visits the held tags, all shards at once, with a bound on the requests under way.
#pragma once

#include "common/wire/hold.h"
#include "server/workflows/log.h"

namespace metalog::dispatcher {

class HeldWalk {
 public:
  // A job calls this once, and not before it has returned.
  using Finish = std::function<void(const std::optional<client::Error>&)>;
  using Job = std::function<void(const Finish&)>;

  struct Visitor {
    std::function<void(const client::HeldTag&)> on_tag;  // It may add jobs.
    // Once no job is left. It may destroy the walk.
    std::function<void(const std::optional<client::Error>&)> on_end;
    // Has a job that failed run again. Without this, the first error ends the walk.
    std::function<void(const client::Error&, std::function<void()> again)> retry{};
    // If this is given, it is called in place of reading on in a shard that has more than its part of about
    // 16,000 held tags.
    std::function<void()> on_crowd{};
  };

  // The dispatchers' own tags are left out, but for schedules.
  HeldWalk(Log& log, size_t shards, std::string prefix, Visitor visitor);

  void add(Job job) { jobs_.push_back(std::move(job)); }

 private:
  void list(const wire::HeldPlace& place);
  void run(const Job& job);
  void go_on();

  Log& log_;
  const size_t shards_;
  const std::string prefix_;
  const Visitor visitor_;
  std::vector<Job> jobs_;  // The last comes first, so a page's jobs precede the next page.
  size_t under_way_ = 0;
  std::optional<client::Error> error_;
};

}  // namespace metalog::dispatcher
