// Decides when a loop's messages leave, and when it takes its next turn.
//
// A write costs its sender, its receiver and the network about the same whatever it carries. So a connection
// has only a few frames in flight, and what is sent meanwhile gathers. A loop's connections to one role also
// share a bound, at either end, and the busier ones get more of it. Frames carry trailers that measure the
// round trip, queues included, so frames grow by themselves with distance, with the size of the cluster, and
// when a machine runs short of packets.
//
// A node answers a frame of a role that it serves at once. What it sends there unasked rides with the next
// answer, or leaves by itself if that is overdue.
//
// An engine keeps step with its relay. A rack's round trip is so short that both would take as many turns as
// their cores allow. So the relay sets the pace, by its way to storage, and the engine sleeps between its
// frames.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "common/actor/actor.h"
#include "common/actor/outbox.h"
#include "common/actor/tuning.h"
#include "common/wire/timestamp.h"

namespace metalog {

namespace wire {

// Ends every frame between nodes.
struct FrameTrailer {
  static constexpr uint8_t kType = 245;
  Timestamp sent;
  std::optional<Timestamp> echo;  // That of the receiver's newest frame, plus how long ago it came.
  uint32_t gap_us = 0;            // The sender can take no more than a frame in this time.
};

}  // namespace wire

class Frames {
 public:
  using Write = std::function<void(Address to, Bytes frame)>;

  struct Pause {
    Time until;          // No turn begins before this,
    Address ended_by{};  // unless a frame comes from this peer.
  };

  Frames(Address self, const Tuning& tuning) : self_(self), tuning_(tuning) {}

  // The earliest time at which a message to this peer would leave. Work that only makes sense once for each
  // frame can wait for it.
  Time ready_at(Address peer) const;
  // What is sent to this peer in this turn leaves at its end. It is for the few messages that every append
  // waits for.
  void hurry(Address peer) { channel_to(peer).ready_at = {}; }
  // With the queues on the way. Zero if it isn't known.
  Duration round_trip(Address peer) const;
  // After this long, an answer that the peer gives at once is overdue. So is a message that it sends at fixed
  // times, this long after its time.
  Duration timeout(Address peer, unsigned failures = 0) const;

  // The rest is for drivers. They show it every message from a node, and don't pass on one for which it
  // returns true.
  [[nodiscard]] bool take(Address from, const Message& message, Time now) {
    if (message.type == wire::FrameTrailer::kType) return on_trailer(from, message, now), true;
    recent_messages_ += static_cast<double>(message.count());
    messages_before_trailer_ += message.count();
    return false;
  }
  void count_message() { ++recent_messages_; }
  // Empties the outbox, and writes the frames that are due, or all. Returns when the next one is.
  Time flush(Outbox& outbox, Time now, const Write& write, bool all = false);
  // Call it once in each turn. Waking costs as much as tens of messages, so a loop lets them gather.
  // `all_near`: its peers are on this machine.
  Pause pause(Time now, bool all_near = false);

  void describe(Health& health) const;

 private:
  static constexpr size_t kRoles = static_cast<size_t>(Role::kClient);

  struct Channel {
    Address peer{};
    Buffer gathered;
    Time ready_at;
    Duration round_trip{};
    Time heard_at;
    std::optional<wire::Timestamp> heard;  // Of the peer's newest frame.
    uint32_t unanswered = 0;               // The peer's frames since this side's last.
    uint32_t messages = 0;                 // Lately, both ways.
    Duration told_gap{};                   // This side's, in its last trailer.
    Duration peers_gap{};
    bool listed = false;  // In `waiting_`.
  };

  struct Totals {
    double weight = 0;
    Duration round_trip{};
    Time sampled_at;
    uint64_t frames = 0;
  };

  Channel& channel_to(Address peer);
  void add_messages(Channel& channel, uint32_t count);
  void measure(Channel& channel, Duration sample, Time now);
  void on_trailer(Address from, const Message& message, Time now);
  void list(Channel& channel);
  bool owes_answer(const Channel& channel) const;
  bool is_due(const Channel& channel, size_t size_bytes, Time now) const;
  Duration own_gap(const Channel& channel) const;
  void send(Channel& channel, Buffer& frame, Time now, const Write& write);
  void fade(Time now);
  Totals& totals_of(Address peer) { return totals_[static_cast<size_t>(role_of(peer)) % kRoles]; }
  const Totals& totals_of(Address peer) const { return totals_[static_cast<size_t>(role_of(peer)) % kRoles]; }

  const Address self_;
  const Tuning& tuning_;
  boost::unordered_flat_map<Address, std::unique_ptr<Channel>> channels_;
  std::vector<Channel*> waiting_;
  std::array<Totals, kRoles> totals_{};
  Time fade_at_;
  Address relay_{};                       // The last that an engine wrote to.
  uint32_t messages_before_trailer_ = 0;  // Of the frame that is being read.
  double recent_messages_ = 0;
  Time faded_at_;
};

}  // namespace metalog
