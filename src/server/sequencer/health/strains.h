// Tells a storage loop on a weak machine from one that has more to do, or that is just the slowest of equals.
// Requests wait at all of these. Only the first is helped by losing primaries, and until it does, callers
// gather at its shards and leave the rest of the cluster idle (journal/weak-machines.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/base/awake_clock.h"
#include "common/wire/strain.h"

namespace metalog {

class Strains {
 public:
  explicit Strains(const AwakeClock& clock) : clock_(clock) {}

  void note(const wire::Strain& strain);
  // Whether many of its requests have just had to wait.
  bool is_strained(Address loop) const;
  // For how long they have had to, but for short breaks. Zero if they haven't.
  Duration full_for(Address loop) const;
  // How much it could do, over about the last second. Zero if it has had no requests.
  double capacity(Address loop) const;

 private:
  struct Lately {
    wire::Strain newest;
    Time at;
    double cost_per_second = 0;
    double delayed_percent = 0;
    Time at_ease;  // When that was last low.
  };

  const Lately* find(Address loop) const;

  const AwakeClock& clock_;
  boost::unordered_flat_map<Address, Lately> loops_;
};

}  // namespace metalog
