// Holds a few small messages back, so that what they will touch can be fetched into the processor's cache
// together before they are handled.
#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <span>

#include "common/base/check.h"
#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog::engine {

struct Arrival {
  Address from{};
  Time arrived_after;
  Message message;
};

class Staging {
 public:
  static bool takes(const Message& message) { return message.body.size() <= kMaxBodyBytes; }

  // It copies the body.
  void add(Arrival arrival) {
    CHECK(takes(arrival.message) && !full());
    Bytes& body = arrival.message.body;
    char* copy = bodies_.get() + std::exchange(used_bytes_, used_bytes_ + body.size());
    body = Bytes(copy, body.copy(copy, body.size()));
    arrivals_.push_back(arrival);
  }
  bool full() const { return arrivals_.size() == kMaxMessages; }
  std::span<const Arrival> arrivals() const { return {arrivals_.data(), arrivals_.size()}; }
  void clear() {
    arrivals_.clear();
    used_bytes_ = 0;
  }

 private:
  static constexpr size_t kMaxMessages = 16;
  static constexpr size_t kMaxBodyBytes = 2 * kKiB;

  boost::container::static_vector<Arrival, kMaxMessages> arrivals_;
  const std::unique_ptr<char[]> bodies_ =
      std::make_unique_for_overwrite<char[]>(kMaxMessages * kMaxBodyBytes);
  size_t used_bytes_ = 0;
};

}  // namespace metalog::engine
