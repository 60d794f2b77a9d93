// One tag's nodes in the order of their sequence numbers, for a tag whose chain is too long to walk. Only
// lookups make one and bring it up to date, so a replica that nobody asks pays nothing.
#pragma once

#include <boost/container/devector.hpp>
#include <vector>

#include "server/storage/index/memory/ring.h"

namespace metalog::tag_index {

using NumberQueue = boost::container::devector<Number>;

class Listing {
 public:
  // `newest` is the tag's. Each node is visited once when it is new, and once more if it was pending then.
  void catch_up(const Ring& ring, Number newest);
  // Returns whether any node is left.
  bool drop_before(Number begin);

  // Appends in the range's order.
  void collect(const Ring& ring, const PostingRange& range, std::vector<Posting>& found) const;
  // Zero if there is none.
  Number oldest_pending() const { return pending_.empty() ? 0 : pending_.front(); }

 private:
  struct Item {
    SeqNum seq;
    Number number;
  };

  void sort_in(const Ring& ring, size_t first_new);

  std::vector<Item> ordered_;
  NumberQueue pending_;  // Oldest first. Any but the first may have been rolled back.
  Number newest_ = 0;
};

}  // namespace metalog::tag_index
