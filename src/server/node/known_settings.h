// The newest that any of an engine's loops has applied of the metalog's settings, for its HTTP threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/base/release.h"
#include "common/wire/object_terms.h"

namespace metalog {

class KnownSettings {
 public:
  void note(ClusterVersion version, const ObjectTerms& terms) {
    const std::lock_guard lock(mutex_);
    version_ = std::max(version_.load(), version);
    if (!terms_.is_set || terms.fence_offset > terms_.fence_offset) terms_ = terms;
  }

  ClusterVersion version() const { return version_; }
  ObjectTerms object_terms() const {
    const std::lock_guard lock(mutex_);
    return terms_;
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<ClusterVersion> version_{};
  ObjectTerms terms_;
};

}  // namespace metalog
