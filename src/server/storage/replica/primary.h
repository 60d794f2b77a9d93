// A replica's work as the primary of one epoch: it admits appends and links to the log. An append that must
// wait, for its links or for its ruling, waits aside, and holds up nothing behind it.
#pragma once

#include <map>
#include <set>

#include "server/storage/erase/boundaries.h"
#include "server/storage/links/linking.h"

namespace metalog::storage {

class Primary {
 public:
  Primary(Context& context, ReplicaLog& replica_log, const ErasedTagsCopy& erased_tags)
      : context_(context),
        replica_log_(replica_log),
        writer_(context, replica_log),
        admission_(context, replica_log, writer_, owners_),
        boundaries_(context, replica_log, owners_, erased_tags) {}

  Epoch epoch() const { return writer_.epoch(); }

  // Appends wait for its disk. They aren't in the log, so the sequencers can't see that by themselves.
  bool stuck() const { return admission_.stuck() || owners_.stuck(); }
  bool delays_forgetting() const { return admission_.delays_forgetting(); }

  // It is ruled on at the end of the turn, so that the cache misses of a turn's lookups overlap.
  void on_append(Address from, const wire::ShardAppend& request);
  // Prefetches for up to `limit` of those, and returns how many. They must be admitted before the next call.
  size_t announce(size_t limit);
  void admit_announced();
  // While a link is open, a repeat gets the first one's offset and writes nothing.
  void on_link(Address from, const AddLink& request);
  void on_link_added(const LinkAdded& added);
  void on_ask_ended(Address from, const AskEnded& ask);
  void on_ask_boundary(Address asker, const wire::AskBoundary& ask);
  // Call it once all arrivals are admitted.
  void poll();
  bool is_idle() const {
    return pending_appends_.empty() && kept_links_.empty() && owners_.is_idle() && boundaries_.is_idle();
  }

 private:
  struct Asker {
    Address via{};
    wire::Route route;
  };

  struct Arrival {
    Arrival(Address from, const wire::ShardAppend& request);

    Asker asker;
    Conditions conditions;
    size_t size_bytes = 0;
    TenantId tenant{};
    TagKey tag;
  };

  struct PendingAppend {
    Waitlist::Id id() const { return age.first_attempt.counter; }

    std::string bytes;
    uint64_t hash = 0;
    Proposal proposal;
    std::vector<Asker> askers;
    Age age;
    Time expires;
    uint64_t ticket = 0;     // Of its last ruling.
    bool has_asked = false;  // No further tag keeps a record that it repeats.
    std::optional<Linking> linking;
  };

  // It waits until the text of one of its keys is known, or for a release.
  struct KeptLink {
    Address from{};
    std::string request;
    uint64_t ticket = 0;
  };

  [[gnu::noinline]] void admit(const Asker& asker, const Proposal& proposal);
  // Either the ruling, or a refusal in place of an admission.
  Ruling admission(const Proposal& proposal, bool under_way);
  std::optional<wire::AppendStatus> refuse_if_no_room(bool under_way, TenantId tenant, size_t cost,
                                                      size_t size_bytes);
  // Lets a little of the light tenants' work into an overloaded shard.
  bool spare(TenantId tenant, size_t cost);
  bool needs_links(const Proposal& proposal) const;
  wire::ShardAppendReply write(const Proposal& proposal, const HoldEntry& hold, const Linking* linking);
  // Fills in the route.
  void reply(const Asker& asker, wire::ShardAppendReply& answer);

  // False if no pending append is the same.
  bool join_twin(const Asker& asker, const Proposal& proposal, uint64_t hash);
  void add_pending(const Asker& asker, const Proposal& proposal);
  // The answer, once there is one.
  std::optional<wire::ShardAppendReply> advance(PendingAppend& pending);
  bool must_ask(const PendingAppend& pending) const;
  void start_attempt(PendingAppend& pending);
  void end_attempt(PendingAppend& pending, bool appended);
  void advance_all();
  // Whether it waits for nothing more, and is gone, or only for a link.
  bool advance_and_park(Waitlist::Id id);
  void remove(PendingAppend& pending);
  PendingAppend* find(const Attempt& attempt) const;
  void keep_link(Address from, const AddLink& request, uint64_t ticket);
  void retry_kept_links();

  Context& context_;
  ReplicaLog& replica_log_;
  BatchWriter writer_;
  KeyOwners owners_{context_, replica_log_};
  Admission admission_;
  Boundaries boundaries_;
  std::vector<KeptLink> kept_links_;
  size_t kept_link_bytes_ = 0;
  std::vector<Arrival> arrivals_;
  Buffer arrived_bytes_;
  size_t next_arrival_ = 0;  // The first that isn't announced,
  size_t next_byte_ = 0;     // and where its records begin.
  size_t announced_ = 0;     // The sound ones, which stand at the front of `arrivals_` and `proposals_`.
  std::vector<Proposal> proposals_;  // It never shrinks, so that they keep their memory.
  uint64_t next_attempt_ = 0;
  std::map<Waitlist::Id, PendingAppend> pending_appends_;
  Waitlist waitlist_;
  std::set<Waitlist::Id> active_;  // The asides that aren't on the waitlist.
  boost::unordered_flat_map<uint64_t, PendingAppend*> pending_by_hash_;
  std::map<Attempt, PendingAppend*> attempts_;
  size_t pending_bytes_ = 0;
  size_t spared_cost_ = 0;
  Offset spared_from_;  // The log's length when that count began.
  uint64_t seen_events_ = 0;
  Time advance_at_{};
  uint64_t seen_records_ = 0;
};

}  // namespace metalog::storage
