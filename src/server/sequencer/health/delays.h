// Tells a peer that is slower than another from one that had a hiccup, and from a load that both share.
//
// It keeps each peer's shortest and longest delay in each of the last few periods. The first shows a slow
// network, and the second a node that is quick most of the time and still sets the p99.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "common/base/awake_clock.h"
#include "common/wire/address.h"

namespace metalog {

class Delays {
 public:
  static constexpr Duration kPeriod = 200ms;
  static constexpr int kPeriods = 6;
  static constexpr Duration kMemory = kPeriods * kPeriod;

  // A shortest delay must exceed another by `margin` to count as longer.
  Delays(const AwakeClock& clock, Duration margin) : clock_(clock), margin_(margin) {}

  void note(Address peer, Duration delay);
  // Call it in each turn. True if a period has ended, which alone changes the answers below.
  bool advance();

  // How many of the others were clearly quicker in their usual periods than the peer in its good ones.
  size_t count_quicker(Address peer, std::span<const Address> others) const;
  // Its bad periods were not clearly worse than any other's.
  bool keeps_up(Address peer, std::span<const Address> others) const {
    return count_ahead(peer, &Series::bad, others, &Series::bad) == 0;
  }
  // The delay that it has had in more than one of the periods. Zero if it was silent in those.
  Duration repeated(Address peer) const {
    const Duration delay = find(peer).longest.bad;
    return delay == kSilent ? 0s : delay;
  }

 private:
  static constexpr Duration kSilent = Duration::max();

  struct Series {
    void end_period();

    Duration running = kSilent;
    std::array<Duration, kPeriods> periods{kSilent, kSilent, kSilent, kSilent, kSilent, kSilent};
    // The second best and the second worst of those, so that one hiccup changes neither.
    Duration good = kSilent;
    Duration bad = kSilent;
    Duration usual = kSilent;  // The third worst.
  };
  struct Peer {
    Series shortest;
    Series longest;
    int64_t periods = 0;  // That have ended since it was first heard.
  };

  size_t count_ahead(Address address, Duration Series::*level, std::span<const Address> others,
                     Duration Series::*their_level) const;
  const Peer& find(Address address) const;

  const AwakeClock& clock_;
  const Duration margin_;
  boost::unordered_flat_map<Address, Peer> peers_;
  Time period_ends_{};
};

}  // namespace metalog
