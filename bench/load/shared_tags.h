// Tags that many functions read and write, and the newest record of each that this process knows of.
#pragma once

#include <mutex>

#include "bench/load/function.h"

namespace metalog::bench {

class SharedTags {
 public:
  struct Newest {
    uint64_t seq = 0;
    uint64_t unix_ms = 0;  // It was ordered no earlier.
  };

  SharedTags(const Plan& plan, std::string prefix, size_t count);

  size_t draw(Random& random) const { return zipf_.draw(random); }
  Name name(size_t tag) const { return {prefix_, tag}; }
  Newest newest(size_t tag);
  void note(size_t tag, Newest record);

  // Checks the answer to a `latest` that was sent when `known` was the newest, and learns from it.
  Flaw check_latest(size_t tag, Newest known, const client::Page& page, Time now);
  // Whether trimming explains this error.
  bool explains(Newest known, const PageReply& reply) const;

 private:
  struct alignas(64) Stripe {
    std::mutex mutex;
  };

  std::mutex& mutex_of(size_t tag) { return stripes_[tag % stripes_.size()].mutex; }

  const Plan& plan_;
  std::string prefix_;
  Zipf zipf_;
  std::vector<Newest> newest_;
  std::array<Stripe, 256> stripes_;
};

// Whether `tag` is the record's only further tag. If it is empty, whether there is none.
bool has_only_further_tag(const client::Record& record, Bytes tag);

}  // namespace metalog::bench
