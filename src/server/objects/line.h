// The waiters for a lock. Each place has a ticket, so a waiter that has lost its place, or has had none yet,
// gets the right one from its own engine.
#pragma once

#include <string>
#include <vector>

#include "common/base/buffer.h"

namespace metalog::objects {

class Line {
 public:
  static constexpr size_t kMostPlaces = 128;

  // A place is a byte that no ID has, a ticket, a space and the waiter's ID. One that cluster version 1
  // has left is just the ID, and its ticket is zero.
  explicit Line(std::vector<std::string>& places) : places_(places) {}

  static Bytes id_in(Bytes place);

  // That of its place, or else one that follows all others and `least`.
  uint64_t ticket_for(Bytes id, uint64_t least) const;
  // If the line is full, the highest ticket goes without a place.
  void join(Bytes id, uint64_t ticket);
  void leave(Bytes id);

 private:
  std::vector<std::string>& places_;
};

}  // namespace metalog::objects
