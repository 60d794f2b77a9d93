// Follows the metalog for an engine, a storage loop or a relay. It finds the leading sequencer or a relay,
// applies committed entries in order, gathers hints and gets fences. It halts the node if the hash chain
// breaks, and introduces every member to the Env.
#pragma once

#include <vector>

#include "actor/env.h"
#include "ordering/hints.h"
#include "ordering/state.h"
#include "wire/feed.h"

namespace metalog {

struct FeedOptions {
  std::vector<Member> seeds;  // Sequencers to ask first. One that is up is enough.
  HintLevel hints = HintLevel::kAll;
};

class Feed {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // After each entry. The hints that travelled beside it are already in.
    virtual void on_entry(const Change& change) = 0;
    // The state has jumped ahead to a snapshot: anything may have changed.
    virtual void on_snapshot() = 0;
    // Reports now go elsewhere, so they should be sent again.
    virtual void on_new_upstream() {}
  };

  Feed(Env& env, FeedOptions options, Listener& listener);
  ~Feed();

  // False if the message isn't one of the feed's.
  bool receive(Address from, const Message& message);
  void lost(Address peer);
  // Call it last in a turn.
  Time poll();

  // These references hold for the feed's life. References into the State don't outlive a snapshot.
  const State& state() const;
  const Hints& hints() const;
  // Whether it has lately heard from a working sequencer, directly or through a relay.
  bool connected() const;

  // Toward the leading sequencer. Either may be lost.
  void send_report(const wire::Report& report);
  void send_hints(const Stretch& stretch);
};

}  // namespace metalog
