// How loops find out whom they can reach, and tell the leading sequencer.
#pragma once

#include "common/base/release.h"
#include "common/wire/consent.h"
#include "common/wire/member.h"
#include "common/wire/message.h"

namespace metalog::wire {

// Every member answers it.
struct Probe {
  static constexpr uint8_t kType = 80;
  MetaIndex members_index;  // The entry from which the sender has its members.
  SeenEntry seen;           // The newest that it has applied, or that its disk has seen.
};

struct ProbeReply {
  static constexpr uint8_t kType = 81;
  std::vector<Member> sequencers;  // Only if they have changed since, in the prober's own history.
};

// Between storage loops, from the third cluster version on.
struct LargeProbe {
  static constexpr uint8_t kType = 89;
  std::string padding;
};

struct LargeProbeReply {
  static constexpr uint8_t kType = 90;
};

// From a sequencer that doesn't lead, before its answer to a Subscribe. It only serves to explain an outage.
struct NotLeading {
  static constexpr uint8_t kType = 83;
  bool learner = false;
  bool hears_leader = false;
  std::string obstacle;  // To an election, other than too few votes. For a person.
};

// Toward the leading sequencer, whenever it changes and every kPresenceInterval.
struct Presence {
  static constexpr uint8_t kType = 82;
  Address loop{};
  Member engine;  // What an engine's operator calls it. Others leave it empty.
  // Members' loops that it fails to connect to, in rising order. One that can't send large packets lists
  // itself.
  std::vector<Address> unreachable;
  std::string mistake;    // In its configuration, for a person.
  bool bypassed = false;  // An engine or a relay that sends no requests to replicas itself.
  BootId boot{};
  SoftwareRelease release;
};

// From a relay toward the leading sequencer, in a large cluster: its connection to a storage loop, whose
// reports it has passed on, broke. In a small one, the leader has such a connection itself.
struct Disconnected {
  static constexpr uint8_t kType = 84;
  Address loop{};
};

// From a relay to an engine, after each Subscribe, from the second cluster version on. It isn't sent empty.
struct MissedGroups {
  static constexpr uint8_t kType = 88;
  std::vector<Address> loops;  // The replicas of the shards of which it can connect to none, in rising order.
};

inline constexpr Duration kPresenceInterval = 1s;

}  // namespace metalog::wire
