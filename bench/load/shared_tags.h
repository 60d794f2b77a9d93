// Tags that many functions read and write, and the newest record of each that this process knows of.
#pragma once

#include <atomic>
#include <mutex>

#include "bench/load/function.h"

namespace metalog::bench {

class SharedTags {
 public:
  struct Newest {
    uint64_t seq = 0;
    uint64_t unix_ms = 0;  // It was ordered no earlier.
  };

  // What a later run needs to go on with the same tags.
  struct Known {
    std::string prefix;
    std::vector<Newest> newest;
  };

  SharedTags(const Plan& plan, std::string prefix, size_t count);

  size_t draw(Random& random) const { return zipf_.draw(random); }
  Name name(size_t tag) const { return {prefix_, tag}; }
  // The time may be a newer record's, which only makes the checks stricter.
  Newest newest(size_t tag) const { return {newest_[tag].seq, newest_[tag].unix_ms}; }
  void note(size_t tag, Newest record);
  Known known() const;
  // Before any use. False if those aren't so many tags.
  bool adopt(const Known& known);

  // Checks the answer to a `latest` that was sent when `known` was the newest, and learns from it.
  Flaw check_latest(size_t tag, Newest known, const client::Page& page, Time now);
  // Whether trimming explains this error.
  bool explains(Newest known, const PageReply& reply) const;

 private:
  // Many threads read it, and take no lock.
  struct Shared {
    std::atomic<uint64_t> seq;
    std::atomic<uint64_t> unix_ms;
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
  };

  const Plan& plan_;
  std::string prefix_;
  Zipf zipf_;
  std::vector<Shared> newest_;
  std::array<Stripe, 256> stripes_;
};

// Whether `tag` is the record's only further tag. If it is empty, whether there is none.
bool has_only_further_tag(const client::Record& record, Bytes tag);

}  // namespace metalog::bench
