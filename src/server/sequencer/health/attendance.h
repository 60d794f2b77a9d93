// Which loops the leader has lately heard of, and which members' loops they fail to connect to.
#pragma once

#include <functional>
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
  // Null if it isn't present.
  const wire::Presence* find(Address loop) const;
  // It has listened for long enough to have heard every loop that reaches it.
  bool is_complete() const { return clock_.now() - since_ > 2 * wire::kPresenceInterval; }
  bool has_engine(const std::function<bool(const wire::Presence&)>& fits = nullptr) const;
  // How many loops fail to connect to this one.
  size_t complaints(Address loop) const;
  bool complains(Address loop, Address about) const;
  size_t complaints_of_engines(Address loop) const;
  std::vector<Address> storage_loops_that_miss(Address loop) const;
  // False if all the engines and relays that send requests to replicas fail to connect to this one.
  bool gets_requests(Address loop) const;
  bool is_reached_by_other_roles(Address sequencer) const;
  bool is_missed_by_engines_at_most(Address loop) const;
  // In the order of their addresses.
  std::vector<const wire::Presence*> all() const;

 private:
  struct Heard {
    wire::Presence presence;
    Time at;
  };

  // Of loops.
  struct Count {
    void add(const wire::Presence& presence, int step);

    int all = 0;
    int sequencers = 0;
    int direct_engines = 0;
    int relayed_engines = 0;
    int relays = 0;  // That pass requests on.
  };

  const AwakeClock& clock_;
  const Time since_ = clock_.now();
  std::map<Address, Heard> heard_;
  std::map<Address, Count> complaints_;  // None is zero.
  Count present_;
};

}  // namespace metalog
