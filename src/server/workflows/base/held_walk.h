// Visits the held tags, all shards at once, with a bound on the requests under way.
#pragma once

#include "common/wire/hold.h"
#include "server/workflows/base/log.h"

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
    size_t jobs_at_once = 256;
  };

  // The dispatchers' own tags are left out, but for schedules.
  // With `from`, it visits only a slice: about 16,000 tags whose keys' `high` is at least that.
  HeldWalk(Log& log, size_t shards, std::string prefix, Visitor visitor, std::optional<uint64_t> from = {});

  // Where the next slice begins, unless this is the last. Some tags from there on may have been visited too.
  std::optional<uint64_t> rest() const { return rest_; }

  void add(Job job) { jobs_.push_back(std::move(job)); }

 private:
  void list(const wire::HeldPlace& place);
  void end_slice_by(uint64_t first_page_end);
  void run(const Job& job);
  void go_on();

  Log& log_;
  const size_t shards_;
  const std::string prefix_;
  const Visitor visitor_;
  const std::optional<uint64_t> from_;
  std::optional<uint64_t> rest_;
  std::vector<Job> jobs_;  // The last comes first, so a page's jobs precede the next page.
  size_t under_way_ = 0;
  std::optional<client::Error> error_;
};

}  // namespace metalog::dispatcher
