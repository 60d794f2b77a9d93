// The order in which a loop's fetches get to use its disk: first come, first served, over all its shards.
#pragma once

#include <array>
#include <deque>

#include "common/base/check.h"
#include "server/storage/log/log.h"

namespace metalog::storage {

class DiskLine {
 public:
  // A long read would wait out the whole line for each of its pages, so its later ones have their own lane.
  enum Lane : uint8_t { kFirstPages, kLaterPages, kLanes };

  struct Member {
    virtual ~Member() = default;
    // Its oldest place in the lane has come up. False if it can do no more in this turn, and then the place
    // stays.
    virtual bool take_turn(Lane lane) = 0;
  };

  explicit DiskLine(const Log& log) : log_(log) {}

  // Whether a newcomer may load at once.
  bool is_open() const { return size() == 0 && has_room(); }
  // The same, for work that another replica could do.
  bool is_idle() const { return is_open() && log_.loading_blocks() <= kBusyBlocks; }
  // The same, for a page that may keep the disk to itself for long.
  bool is_unused() const { return is_open() && loading_ == 0; }
  bool is_full(Lane lane) const { return lanes_[lane].size() >= kMaxPlaces; }
  size_t size() const { return lanes_[kFirstPages].size() + lanes_[kLaterPages].size(); }

  void join(Member& member, Lane lane) { lanes_[lane].push_back(&member); }
  void leave(const Member& member) {
    for (auto& lane : lanes_) std::erase(lane, &member);
  }
  void begin_load() { ++loading_; }
  void end_loads(size_t count) {
    CHECK(count <= loading_);
    loading_ -= count;
  }

  // Lets in as many as there is room for. False if it needs another turn for that.
  bool advance() {
    while (size() > 0 && has_room()) {
      const bool later_is_due = first_pages_in_a_row_ >= kFirstPagesPerLater || lanes_[kFirstPages].empty();
      const Lane lane = later_is_due && !lanes_[kLaterPages].empty() ? kLaterPages : kFirstPages;
      if (!lanes_[lane].front()->take_turn(lane)) return false;
      lanes_[lane].pop_front();
      first_pages_in_a_row_ = lane == kFirstPages ? first_pages_in_a_row_ + 1 : 0;
    }
    return true;
  }

 private:
  // Enough to keep the disk busy. More would only make turns longer, and delay the other lane.
  static constexpr size_t kMaxLoading = 128;
  static constexpr size_t kMaxLoadingBlocks = 384;
  static constexpr size_t kBusyBlocks = 128;
  // Most tags are short, so this gives each lane about half of the disk.
  static constexpr size_t kFirstPagesPerLater = 32;
  // Some seconds of work. A longer line would serve only those who have given up.
  static constexpr size_t kMaxPlaces = 8192;

  bool has_room() const { return loading_ < kMaxLoading && log_.loading_blocks() < kMaxLoadingBlocks; }

  const Log& log_;
  std::array<std::deque<Member*>, kLanes> lanes_;
  size_t first_pages_in_a_row_ = 0;
  size_t loading_ = 0;
};

}  // namespace metalog::storage
