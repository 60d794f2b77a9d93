// The serving side of a Feed, in every sequencer and relay. It streams committed entries and hints to its
// subscribers, and brings those who missed some up to date from its recent entries or from a snapshot.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/actor/env.h"
#include "common/wire/feed.h"
#include "server/ordering/hint_batch.h"
#include "server/ordering/state.h"

namespace metalog {

struct PublisherOptions {
  size_t recent_bytes = 32 * kMiB;  // Whoever is further behind gets a snapshot.
  size_t piece_bytes = 512 * kKiB;  // The most that one CatchUp brings, give or take an entry.
};

class Publisher {
 public:
  // `committed` must outlive this, and hold only committed entries.
  Publisher(Env& env, const State& committed, PublisherOptions options = {});

  // Takes Subscribe, CatchUp and HintsUp. False for any other message. Pass them on even while paused:
  // a new leader must already know whom to tell.
  bool receive(Address from, const Message& message);
  void lost(Address peer);

  // Call it after each entry that the State has applied, paused or not. A jump to a snapshot needs no call.
  void publish(Bytes entry);
  // Queues hint batches for the subscribers. They go with the next entry.
  void add_hints(Bytes hint_batches);

  // Streams from now on, and tells every subscriber so at once. A leader calls it once it has committed in
  // its own term. Calling it again with the same term does nothing.
  void serve(Term term, Address leader);
  // Tells primaries, by way of the subscribers, whether anyone in the cluster takes tags' fingerprints.
  void ask_for_tags(bool wanted);
  // The state at first. A paused publisher only answers.
  void pause();

  // Call it last in a turn.
  Time poll();
  size_t subscribers() const { return subscribers_.size(); }
  uint32_t subscribed_engines() const;
  // Whether any subscriber has lately asked for tags' fingerprints.
  bool tags_wanted() const { return env_.now < tags_wanted_until_; }

 private:
  struct Subscriber {
    wire::Subscribe request;
    Time renewed;
  };

  bool serving() const { return term_ != Term(); }
  void subscribe(Address from, const wire::Subscribe& request);
  bool vouches() const;
  wire::Update update(MetaIndex first, Bytes entries) const;
  void catch_up(Address from, const wire::CatchUp& request);
  void send_snapshot(Address to, const wire::CatchUp& request);
  void forget_entries_before_a_jump(MetaIndex expected_newest);
  void send_hints(Address to, const wire::Subscribe& request);
  void clear_unsent_entries();
  void broadcast();
  void expire();

  Env& env_;
  const State& state_;
  const PublisherOptions options_;
  std::map<Address, Subscriber> subscribers_;
  Time tags_wanted_until_;
  Term term_;
  Address leader_{};
  bool asks_for_tags_ = true;

  std::deque<std::string> recent_;  // Ends with the entry at newest_.
  size_t recent_bytes_ = 0;
  MetaIndex newest_;
  std::string snapshot_;
  MetaIndex snapshot_index_;

  // What the next broadcast carries.
  Buffer unsent_entries_;
  Buffer unsent_abridged_;  // The same entries.
  size_t unsent_count_ = 0;
  size_t unsent_hint_bytes_ = 0;
  std::vector<std::string> tag_hints_;  // By shard.
  Buffer scratch_;

  Time broadcast_at_ = kNever;
  Duration quiet_{};  // The wait before the next heartbeat.
  Time expire_at_{};
};

}  // namespace metalog
