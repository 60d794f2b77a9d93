// How many calls a session may have under way. It shrinks while an engine says that they queue, and grows
// otherwise, so a flood waits in its client, where waiting costs the cluster nothing.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/check.h"
#include "common/base/types.h"

namespace metalog::client {

class Window {
 public:
  size_t size() const { return size_; }
  bool has_room() const { return taken_ < size_; }
  // For calls that must make no queue for others. That is a part of the size at which there last was one, and
  // grows slowly.
  bool has_spare_room(Time now) const {
    return kRecoveryTime * static_cast<double>(taken_) <
           (now - crowded_until_ + kRecoveryTime / 4) * static_cast<double>(crowded_size_);
  }
  void enter() { peak_ = std::max(peak_, ++taken_); }
  void leave() {
    CHECK(taken_ > 0);
    --taken_;
  }

  // An engine has said that the session's requests wait for so long.
  void on_crowded(Duration queued, Time now) {
    crowded_until_ = now + queued;
    if (std::exchange(quiet_rounds_, -1) < 0) return;
    const size_t used = std::min(size_, std::max(peak_, earlier_peak_));
    size_ = std::max(queued > kLongQueue ? used / 2 : used * 7 / 8, kLeastSize);
    crowded_size_ = size_;
    round_began_ = now;
  }
  Time crowded_until() const { return crowded_until_; }

  // A round ends when a call that was sent in it is answered. But an engine tells of a queue only once calls
  // have been through it, and a quick read says nothing of the appends that follow from it.
  void on_answer(Time sent_at, Time now) {
    const Duration shortest = is_cautious() ? kShortestCautiousRound : kShortestRound;
    if (sent_at >= round_began_ && now >= round_began_ + shortest) end_round(now);
  }
  // Calls that wait for a shard that is down bring no answers and are in nobody's way. So a full window
  // grows by this time in any case.
  Time grows_by() const { return std::max(round_began_, crowded_until_) + kLongestRound; }
  void on_time(Time now) {
    if (now >= grows_by()) end_round(now);
  }

 private:
  // Somewhat fewer than an engine with the default memory takes from one client.
  static constexpr size_t kUsualSize = 32'768;
  static constexpr size_t kLeastSize = 8;
  static constexpr int kCautiousRounds = 16;
  static constexpr Duration kLongQueue = 200ms;
  // An engine tells of a queue that lasts at least once in this time.
  static constexpr Duration kShortestRound = 20ms;
  static constexpr Duration kShortestCautiousRound = 80ms;
  static constexpr Duration kLongestRound = 200ms;
  static constexpr Duration kRecoveryTime = 8s;

  bool is_cautious() const { return quiet_rounds_ < kCautiousRounds; }
  // Cuts take the same part of every window. So small ones must grow by a larger part, or those that chance
  // has made small would stay so.
  size_t cautious_step() const { return size_ / 16 + static_cast<size_t>(2 * std::sqrt(size_)); }
  void end_round(Time now) {
    earlier_peak_ = std::exchange(peak_, taken_);
    round_began_ = now;
    quiet_rounds_ = std::min(quiet_rounds_ + 1, kCautiousRounds);
    if (quiet_rounds_ == 0) return;
    size_ += is_cautious() ? cautious_step() : size_;
    size_ = std::min(size_, std::max(kUsualSize, 2 * earlier_peak_));
  }

  size_t size_ = kUsualSize;
  size_t crowded_size_ = kUsualSize;
  size_t taken_ = 0;
  size_t peak_ = 0;                     // The most that were taken in this round,
  size_t earlier_peak_ = 0;             // and in the one before.
  int quiet_rounds_ = kCautiousRounds;  // Negative in a round in which it has shrunk.
  Time round_began_;
  Time crowded_until_;
};

}  // namespace metalog::client
