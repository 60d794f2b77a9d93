// What one loop of an engine lets a tenant with a quota do, and what the tenant has used there.
#pragma once

#include <algorithm>

#include "common/wire/quota.h"
#include "common/wire/record.h"
#include "common/wire/shard.h"

namespace metalog::engine {

class Meter {
 public:
  // False if the loop's share of the rate is used up.
  [[nodiscard]] bool take_call(Time now) {
    pay(now);
    if (quota_.rate > 0 && debt_ >= rate_) {  // It may be one second ahead.
      ++unreported.refused_calls;
      return false;
    }
    charge(1);
    return true;
  }
  void add_transfer(size_t size_bytes) { charge(size_bytes / wire::kBytesForEachCall); }
  // A page's size isn't known when its read is admitted. False if others have meanwhile taken far too much.
  [[nodiscard]] bool take_page(Time now, size_t size_bytes) {
    pay(now);
    if (debt_ > kMostSecondsOwed * rate_ + 1) return false;
    add_transfer(size_bytes);
    return true;
  }
  const wire::Quota& quota() const { return quota_; }
  void set_quota(const wire::Quota& quota) {
    quota_ = quota;
    set_allowed_rate(allowed_rate_);
  }
  // The debt stays the same in seconds, so a new share gives no new burst, and takes none back.
  void set_allowed_rate(uint32_t share) {
    allowed_rate_ = std::clamp(share, 1U, wire::Allowance::kWholeRate);
    const double rate = static_cast<double>(quota_.rate) * allowed_rate_ / wire::Allowance::kWholeRate;
    if (rate != rate_) debt_ = rate_ == 0 ? 0 : rate * std::min(debt_ / rate_, kMostSecondsOwed);
    rate_ = rate;
  }
  bool is_held_back() const { return allowed_rate_ < wire::Allowance::kWholeRate; }

  uint64_t stored_bytes() const {
    return known_bytes + reported_bytes + unreported.appended_bytes + pending_bytes;
  }
  // The most bytes that the loop acknowledges before the metalog has their count, and so that a crash can
  // hide.
  uint64_t slack_bytes() const {
    return quota_.stored_bytes == 0 ? UINT64_MAX : std::min<uint64_t>(quota_.stored_bytes / 32, 64 * kKiB);
  }
  uint64_t unfiled_bytes() const { return reported_bytes + unreported.appended_bytes; }
  // For an append of so many bytes, which begins with this record.
  wire::QuotaRoom room_for(const RecordView& first, uint64_t size_bytes, uint64_t doubtful_bytes = 0) const;

  uint64_t known_bytes = 0;     // To the leader.
  Time told_at = Time::min();   // When the leader last said so itself, ahead of the metalog.
  uint64_t reported_bytes = 0;  // In the report that awaits its answer.
  wire::TenantUse unreported;
  uint64_t pending_bytes = 0;  // Of appends in flight.

 private:
  static constexpr double kMostSecondsOwed = 2;  // The leader collects the rest.

  void pay(Time now) {
    const double seconds = (now - std::exchange(paid_until_, now)) / 1.0s;
    debt_ = quota_.rate == 0 ? 0 : std::max(debt_ - rate_ * seconds, 0.0);
  }
  void charge(uint64_t calls) {
    debt_ += static_cast<double>(calls);
    unreported.calls += calls;
  }

  wire::Quota quota_;
  uint32_t allowed_rate_ = wire::Allowance::kWholeRate;
  double rate_ = 0;  // This loop's.
  double debt_ = 0;  // In calls.
  Time paid_until_{};
};

}  // namespace metalog::engine
