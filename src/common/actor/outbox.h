// The messages that an actor has sent in this turn, gathered by destination.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog {

class Outbox {
 public:
  template <class T>
  void send(Address to, const T& message) {
    append_message(stream_to(to), message);
  }

  // For building messages in place. The reference holds until the turn ends.
  Buffer& stream_to(Address to) {
    if (last_ == nullptr || last_->to != to) find(to);
    ++last_->uses;
    return last_->stream;
  }

  // For drivers: calls `deliver(Address, Buffer&, uint32_t)` for each destination, in the order of first use,
  // with about the number of its messages. It may swap the buffer for another.
  template <class Deliver>
  void drain(Deliver deliver) {
    for (size_t i = 0; i < used_.size(); ++i) {
      Lane& lane = lanes_[i];
      if (!lane.stream.empty()) deliver(lane.to, lane.stream, lane.uses);
      recycle(lane);
    }
    used_.clear();
    last_ = nullptr;
  }

 private:
  struct Lane {
    Address to{};
    Buffer stream;
    size_t kept_bytes = 0;
    uint32_t uses = 0;
  };

  void find(Address to);
  void recycle(Lane& lane);

  std::deque<Lane> lanes_;
  boost::unordered_flat_map<Address, Lane*> used_;
  Lane* last_ = nullptr;
  size_t kept_bytes_ = 0;  // The room in all lanes, between turns.
};

}  // namespace metalog
