// The order in which a loop's fetches get to use its disk: first come, first served, over all its shards.
#pragma once

#include <deque>

#include "base/check.h"
#include "storage/log/log.h"

namespace metalog::storage {

class DiskLine {
 public:
  struct Member {
    virtual ~Member() = default;
    // Its oldest place has come up. False if it can do no more in this turn, and then the place stays.
    virtual bool take_turn() = 0;
  };

  explicit DiskLine(const Log& log) : log_(log) {}

  // Whether a newcomer may load at once.
  bool is_open() const { return places_.empty() && has_room(); }
  // The same, for work that another replica could do.
  bool is_idle() const { return is_open() && log_.loading_blocks() <= kBusyBlocks; }
  bool is_full() const { return places_.size() >= kMaxPlaces; }
  size_t size() const { return places_.size(); }

  void join(Member& member) { places_.push_back(&member); }
  void leave(const Member& member) { std::erase(places_, &member); }
  void begin_load() { ++loading_; }
  void end_loads(size_t count) {
    CHECK(count <= loading_);
    loading_ -= count;
  }

  // Lets in as many as there is room for. False if it needs another turn for that.
  bool advance() {
    for (; !places_.empty() && has_room(); places_.pop_front()) {
      if (!places_.front()->take_turn()) return false;
    }
    return true;
  }

 private:
  // Each finished read makes all who are loading look again, and they keep their blocks in the cache
  // meanwhile. So more than it takes to keep the disk busy only get in each other's way.
  static constexpr size_t kMaxLoading = 128;
  static constexpr size_t kMaxLoadingBlocks = 4096;
  static constexpr size_t kBusyBlocks = 128;
  // Some seconds of work. A longer line would serve only those who have given up.
  static constexpr size_t kMaxPlaces = 8192;

  bool has_room() const { return loading_ < kMaxLoading && log_.loading_blocks() < kMaxLoadingBlocks; }

  const Log& log_;
  std::deque<Member*> places_;
  size_t loading_ = 0;
};

}  // namespace metalog::storage
