// Which engines and relays the leader has lately heard of, and which members' loops they fail to connect to.
#pragma once

#include <map>

#include "common/base/awake_clock.h"
#include "common/wire/connectivity.h"

namespace metalog {

class Attendance {
 public:
  explicit Attendance(const AwakeClock& clock) : clock_(clock) {}

  void on_presence(wire::Presence presence);
  void forget(Address loop);
  // Forgets the loops that have stopped repeating their presence.
  void expire();

  bool present(Address loop) const { return heard_.contains(loop); }
  bool has_engine() const;
  // How many loops fail to connect to this one.
  size_t complaints(Address loop) const;
  bool complains(Address loop, Address about) const;
  // False if all the engines and relays that send requests to replicas fail to connect to this one.
  bool gets_requests(Address loop) const;
  // In the order of their addresses.
  std::vector<const wire::Presence*> all() const;

 private:
  struct Heard {
    wire::Presence presence;
    Time at;
  };

  struct Complaints {
    size_t all = 0;
    size_t of_senders = 0;
  };

  const AwakeClock& clock_;
  std::map<Address, Heard> heard_;
  std::map<Address, Complaints> complaints_;  // None is zero.
  size_t senders_ = 0;
};

}  // namespace metalog
