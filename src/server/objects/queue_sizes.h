// What the metrics show of queues.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "common/base/types.h"
#include "server/objects/last_values.h"

namespace metalog::objects {

inline constexpr Duration kMeasuringPeriod = 5s;

struct QueueSize {
  uint64_t depth = 0;  // Jobs that aren't done, the next two included.
  uint64_t leased = 0;
  uint64_t delayed = 0;
  uint64_t oldest_time_ms = 0;  // When the oldest was first due, or zero.

  uint64_t oldest_age_ms(uint64_t unix_ms) const {
    return oldest_time_ms == 0 ? 0 : unix_ms - std::min(unix_ms, oldest_time_ms);
  }
};

// The sizes of the queues that an engine measures. Any thread may use it.
class QueueSizes {
 public:
  void set(const std::string& name, const std::optional<QueueSize>& size) {
    const std::lock_guard lock(mutex_);
    size ? void(sizes_[name] = *size) : void(sizes_.erase(name));
  }
  std::map<std::string, QueueSize> all() const {
    const std::lock_guard lock(mutex_);
    return sizes_;
  }
  // True for one caller, whose thread is then the one to search for queues.
  bool claim_search() { return !has_searcher_.exchange(true); }
  std::shared_ptr<LastValue> last_value_of(const std::string& name) { return last_values_.of(name); }

 private:
  LastValues last_values_;
  std::atomic<bool> has_searcher_ = false;
  mutable std::mutex mutex_;
  std::map<std::string, QueueSize> sizes_;
};

}  // namespace metalog::objects
