// Finds out which members this loop can't connect to, and tells the leader. The leader hears a node over a
// connection that the node opened, so it can't tell by itself that no one can dial it. This also finds the
// sequencers again, if all were replaced while this loop was cut off.
#pragma once

#include <map>

#include "common/wire/connectivity.h"
#include "server/ordering/large_probes.h"
#include "server/ordering/state.h"
#include "server/ordering/upstream.h"

namespace metalog {

// False if the message isn't a probe.
bool answer_probe(Env& env, const State& state, Address from, const Message& message);

class Connectivity {
 public:
  Connectivity(Env& env, const State& state, Upstream& upstream, const std::vector<Member>& seeds,
               Member engine, wire::SeenEntry anchored);

  // False if the message is not one of common/wire/connectivity.h.
  bool receive(Address from, const Message& message);
  void lost(Address peer);
  // A message that needs a full packet is sent again, for want of an answer.
  void on_large_repeat(Address peer) { chokes_[peer].has_repeated = true; }
  void on_new_members();
  void on_new_upstream() { tell_at_ = {}; }
  Time poll();
  // Of how many it fails to connect to every replica, as of the last presence.
  size_t unreachable_shards() const { return unreachable_shards_; }
  // Those replicas, in rising order.
  const std::vector<Address>& missed_groups() const { return missed_groups_; }
  bool reaches_storage() const { return unreachable_shards_ <= state_.shard_count() / 2U; }
  // Why no leader is heard, for a person.
  std::string outage() const;

 private:
  // A loop that hasn't answered a probe since its connection broke, or since it became a member.
  struct Doubt {
    Time probe_at{};
    bool probing = false;
    unsigned failures = 0;  // Connections that were refused or timed out. A slow answer isn't one.
  };

  // A loop that gets no large packets answers every probe, and then the connection times out again.
  struct Choke {
    bool has_repeated = false;  // Since the last break.
    unsigned breaks = 0;
    Time broke_at{};
  };

  struct Heard {
    wire::NotLeading state;
    Time at;
  };

  bool is_lost() const;
  void on_reply(Address from, const wire::ProbeReply& reply);
  void note_break(Address peer);
  void probe(Address loop);
  void doubt_storage();
  void probe_doubted();
  void probe_fellow_replicas();
  void ask_for_sequencers();
  void find_unreachable_shards();
  void tell_leader();

  Env& env_;
  const State& state_;
  Upstream& upstream_;
  const std::vector<Member> seeds_;
  const wire::SeenEntry anchored_;
  std::map<Address, Heard> sequencers_;
  std::vector<Address> guides_;  // The storage nodes and relays that it knows of, from the seeds too.
  size_t next_guide_ = 0;
  Time ask_at_{};
  std::map<Address, Doubt> doubts_;
  std::map<Address, Choke> chokes_;
  LargeProbes large_probes_{env_};
  Time probe_at_ = kNever;
  Time probe_fellows_at_{};
  bool passes_relays_by_ = false;
  wire::Presence presence_;  // As last sent.
  size_t unreachable_shards_ = 0;
  std::vector<Address> missed_groups_;
  Time tell_at_{};
};

}  // namespace metalog
