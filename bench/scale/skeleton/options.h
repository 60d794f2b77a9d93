// The skeleton's settings, and the shape of its cluster. Times are in milliseconds.
#pragma once

#include <optional>
#include <span>

namespace metalog::skeleton {

struct Options {
  // Each word is `name=value`. Nothing, and a message on stderr, if one is wrong.
  static std::optional<Options> parse(std::span<char* const> words);

  // Nodes are numbered by their place in the list of hosts. The first sequencer leads. Storage nodes form
  // groups of three, and each is the primary of one shard.
  int first_storage() const { return sequencers; }
  int first_relay() const { return sequencers + storage; }

  int sequencers = 5;
  int storage = 36;
  int functions = 40'000;
  double seconds = 5;
  int port = 7800;  // The first node's. The others follow.
  // Whether a relay reaches a group through one member. Otherwise it writes to every primary.
  bool gateways = true;
  int reporters = 3;  // Members of a group that report to the leader. With 1, that member is no primary.
  double tick = 1;    // The least time between a relay's frames to one storage node,
  double barrier_tick = 1;  // between its barrier rounds, whose answers bring the cuts,
  double peer_tick = 0.5;   // between frames inside a group,
  double report_tick = 1;   // between a storage node's reports,
  double cut_tick = 0.5;    // and between cuts.
  double sync = 0.4;
  double think = 0.3;  // A function's way through its engine and back.
  // Reads that wait for no barrier are unsafe. They bound what any cheaper barrier can gain.
  bool barriers = true;
  int answer_bytes = 330;
  bool reno = false;  // In place of the system's congestion control.
};

inline constexpr int kLeader = 0;
inline constexpr int kGroupSize = 3;

}  // namespace metalog::skeleton
