// What a sequencer has noticed about the nodes since it started, whether it led or followed. A status says
// the same of these things after a change of leader.
#pragma once

#include <map>

#include "common/base/awake_clock.h"
#include "common/wire/admin.h"
#include "server/ordering/state.h"

namespace metalog {

// Tells the other sequencers of a second process under a name. A twin of the leader dials only its followers.
struct TwinSeen {
  static constexpr uint8_t kType = 110;
  Address loop{};
  std::string host;
};

class Sightings {
 public:
  // `configured` are the members that this sequencer's file names.
  Sightings(const AwakeClock& clock, const State& committed, Address self, std::vector<Member> configured);

  void note(const TwinSeen& twin);
  // Call it in every turn.
  void note_members();
  // Adds the recent twins, and the file's nodes that were never added.
  void add_to(wire::ClusterStatus& status) const;

 private:
  struct Twin {
    std::string host;
    Time seen;
  };

  const AwakeClock& clock_;
  const State& committed_;
  std::map<Address, Twin> twins_;
  // A node that is removed stays in the file that this process has read, and that is no mistake.
  std::vector<Member> never_members_;
  MetaIndex members_noted_;
};

}  // namespace metalog
