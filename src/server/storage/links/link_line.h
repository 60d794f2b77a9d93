// Bounds the links that one loop's primaries have under way. An engine may always send a shard one append,
// and that may have 31,000 links, so engines' credits alone would let a few loaders swamp every replica.
//
// The bound is for each shard that links go to, so one that is down holds up only the appends that need it.
#pragma once

#include <list>
#include <vector>

#include "common/base/types.h"

namespace metalog::storage {

class LinkLine {
 public:
  // One append's. It must not outlive the line.
  class Place {
   public:
    explicit Place(LinkLine& line) : line_(line) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // Takes the number of its links to each shard.
    void join(std::vector<uint32_t> links);
    bool waiting() const { return waiting_; }
    // One of its links is no longer under way.
    void on_ordered(ShardId shard);

   private:
    friend LinkLine;

    LinkLine& line_;
    std::vector<uint32_t> links_;  // Empty unless it has joined.
    bool waiting_ = false;
    std::list<Place*>::iterator position_;
  };

  // Ends the wait of those that there is room for, oldest first. True if there were any.
  bool advance();
  // Grows whenever a wait ends.
  uint64_t turns() const { return turns_; }
  size_t size() const { return waiting_.size(); }

 private:
  std::list<Place*> waiting_;
  std::vector<size_t> under_way_;  // By shard.
  bool changed_ = false;
  uint64_t turns_ = 0;
};

}  // namespace metalog::storage
