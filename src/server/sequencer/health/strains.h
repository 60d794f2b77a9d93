// Tells a storage loop on a weak machine from one that has more to do. Requests wait at both, but the weak
// one does less than most loops do with ease. Only that one is helped by losing its primaries, and until it
// does, callers gather at its shards and leave the rest of the cluster idle (journal/where-the-time-goes.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/base/awake_clock.h"
#include "common/wire/strain.h"

namespace metalog {

class Strains {
 public:
  explicit Strains(const AwakeClock& clock) : clock_(clock) {}

  // Keeps it, and says whether it is a weak loop's.
  bool note(const wire::Strain& strain);
  // Whether many of its requests have just had to wait, whatever the other loops do.
  bool is_strained(Address loop) const;

 private:
  struct Told {
    wire::Strain strain;
    Time at;
  };

  const AwakeClock& clock_;
  boost::unordered_flat_map<Address, Told> newest_;
};

}  // namespace metalog
