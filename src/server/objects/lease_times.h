// When leases end by this engine's clock, which is their length after it first saw them. Each token has
// objects of its own, and may expire within a lease, so all tokens share these times.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "common/base/types.h"

namespace metalog::objects {

// Within its tag. Each renewal has another.
using LeaseId = std::tuple<uint64_t, uint32_t, uint32_t>;
using Expiries = std::map<LeaseId, Time>;

class LeaseTimes {
 public:
  std::shared_ptr<Expiries> of(const std::string& tag) {
    if (by_tag_.size() >= sweep_at_) {
      const bool is_full = by_tag_.size() > kMostKept;
      std::erase_if(by_tag_, [&](const auto& it) {
        return it.second.use_count() == 1 && (is_full || it.second->empty());
      });
      sweep_at_ = 2 * by_tag_.size() + 1;
    }
    std::shared_ptr<Expiries>& expiries = by_tag_[tag];
    if (!expiries) expiries = std::make_shared<Expiries>();
    return expiries;
  }
  // A sandbox has skipped so much time in all.
  void note_skipped(uint64_t total_ms) {
    if (total_ms == skipped_ms_) return;
    const std::chrono::milliseconds skip(total_ms - std::exchange(skipped_ms_, total_ms));
    for (const auto& [tag, expiries] : by_tag_) {
      for (auto& [lease, end] : *expiries) end -= skip;
    }
  }

 private:
  // Past that, it drops those that no object uses, which only makes their leases longer.
  static constexpr size_t kMostKept = 65'536;

  std::map<std::string, std::shared_ptr<Expiries>> by_tag_;
  size_t sweep_at_ = 0;
  uint64_t skipped_ms_ = 0;
};

// The length of a renewal. It never ends the lease sooner, since it may be a late attempt.
inline uint32_t renewed_ms(const Expiries& expiries, const LeaseId& lease, uint64_t length_ms, Time now,
                           Duration asked) {
  using std::chrono::milliseconds;
  const auto expiry = expiries.find(lease);
  const Duration left =
      expiry == expiries.end() ? milliseconds(static_cast<uint32_t>(length_ms)) : expiry->second - now;
  return static_cast<uint32_t>(std::chrono::ceil<milliseconds>(std::max(left, asked)).count());
}

}  // namespace metalog::objects
