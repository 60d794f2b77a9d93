// Follows the metalog for an engine, a storage loop or a relay. It finds the leading sequencer or a relay,
// applies committed entries in order, gathers hints and gets barriers. It halts the node if the hash chain
// breaks, and introduces every member to the Env.
#pragma once

#include <deque>
#include <vector>

#include "common/actor/env.h"
#include "common/wire/feed.h"
#include "server/ordering/applier.h"
#include "server/ordering/barriers.h"
#include "server/ordering/connectivity.h"
#include "server/ordering/hints.h"
#include "server/ordering/state.h"
#include "server/ordering/upstream.h"

namespace metalog {

struct FeedOptions {
  std::vector<Member> seeds;     // Sequencers to ask first. One that is up is enough.
  Upstream::IsNear is_near;      // Without it, the feed uses no relay, but for a relay's hubs.
  Member engine;                 // What status shows of this node, if it is an engine.
  bool keeps_seq_ranges = true;  // See State::stop_keeping_seq_ranges.
  wire::SeenEntry anchored;      // What its disk had seen at this boot.
};

class Feed : Applier::Listener {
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
    // Just before on_entry, for passing the entry on.
    virtual void on_entry_bytes(Bytes /*entry*/) {}
  };

  Feed(Env& env, const FeedOptions& options, Listener& listener);

  // False if the message isn't one of the feed's.
  bool receive(Address from, const Message& message);
  void lost(Address peer);
  // Call it last in a turn.
  Time poll();

  // These references hold as long as the feed does. References into the State don't outlive a snapshot.
  const State& state() const { return applier_.state(); }
  const Hints& hints() const { return hints_; }
  const Upstream& upstream() const { return upstream_; }
  // Whether it has lately heard from a working sequencer, directly or through a relay.
  bool connected() const { return upstream_.connected(); }
  // If not, why not.
  std::string outage() const { return connectivity_.outage(); }
  // Why it can't serve reads, connected or not. Empty if it can.
  std::string problem() const;
  // False if it fails to connect to every replica of most shards.
  const std::vector<Address>& missed_groups() const { return connectivity_.missed_groups(); }
  bool reaches_storage() const { return connectivity_.reaches_storage(); }
  size_t unreachable_shards() const { return connectivity_.unreachable_shards(); }
  void on_large_repeat(Address peer) { connectivity_.on_large_repeat(peer); }
  // Says that the caller waits for an entry, so that a silent publisher is found out sooner.
  void expect_entry() { upstream_.expect_entry(); }
  // Subscribes to the shard's fingerprints, for so long from now.
  void want_tags(ShardId shard, Duration lease) { upstream_.want_tags(shard, lease); }

  // Once passed_barrier() reaches the ticket, the State has every entry that anyone had applied at this call.
  // No barrier passes before the State may serve, and none of an engine while a handover has stopped the log.
  BarrierTicket request_barrier() { return barriers_.request(); }
  BarrierTicket passed_barrier() const { return passed_barrier_; }
  // No one had seen a later sequence number when the last barrier that passed was requested. At most the
  // State's tail.
  SeqNum barrier_tail() const { return barrier_tail_; }
  // The same for a ticket that has passed, or if that was long ago for a later one.
  SeqNum barrier_tail(BarrierTicket ticket) const {
    return barrier_tails_[ticket.value % barrier_tails_.size()];
  }
  uint64_t barrier_rounds() const { return barriers_.rounds_begun(); }

  // Toward the leading sequencer. Any of these may be lost.
  // The `way` is the leader or a relay. A `heartbeat` also takes a second way, so that a lost relay or hub
  // doesn't make the loop look dead.
  void send_report(const wire::Report& report, Address way, bool heartbeat);
  // Until then, only a heartbeat should be sent.
  Time next_report() const { return next_report_; }
  void send_hints(const HintBatch& hint_batch) {
    if (tags_wanted_) hint_batch.append_to(unsent_hints_);
  }
  // Whether any node of the cluster takes tags' fingerprints, as last heard.
  bool tags_wanted() const { return tags_wanted_; }
  void pass_up(const Message& message);

 private:
  void applied(Bytes entry, const Change& change) override;
  void jumped() override;
  bool believes(Address publisher, IncarnationId incarnation) const;
  void on_update(Address from, const wire::Update& update);
  void on_barrier_reply(Address from, wire::BarrierReply reply);
  void pass_barriers();
  void notice_members();
  bool notice_upstream();

  Env& env_;
  Listener& listener_;
  const bool is_engines_;
  Applier applier_;
  Hints hints_;
  Upstream upstream_;
  Barriers barriers_;
  Connectivity connectivity_;
  MetaIndex members_index_;

  std::deque<Barrier> unapplied_;  // By ticket. They wait for their entries.
  BarrierTicket passed_barrier_;
  SeqNum barrier_tail_;
  // A read that is judged by a later barrier than its own fetches again, so this must outlast a slow fetch.
  std::array<SeqNum, 2048> barrier_tails_{};

  Time next_report_;
  Buffer unsent_hints_;
  bool tags_wanted_ = true;
};

}  // namespace metalog
