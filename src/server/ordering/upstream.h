// Chooses whom a Feed listens to and asks for barriers: the leading sequencer or, if the cluster has any, a
// relay. A relay chooses among its hubs in the Tree, if it has any. A wrong choice only costs time.
//
// A barrier tests the whole way to the sequencers, so relays are judged by their barriers alone. The node
// moves when another relay has just given one, and either ranks higher or has left the present one behind.
#pragma once

#include <functional>
#include <vector>

#include "common/actor/env.h"
#include "common/wire/feed.h"
#include "server/ordering/tree.h"

namespace metalog {

class Upstream {
 public:
  // Whether the node should take this loop of this relay before those for which that isn't so.
  using IsNear = std::function<bool(const Member& relay, Address loop)>;

  // Without `is_near`, a node that isn't a relay itself uses none.
  Upstream(Env& env, const std::vector<Member>& seeds, bool abridged, IsNear is_near);

  void set_members(const std::vector<Member>& members);
  // Sequencers that another node knows of. They are asked too, while no one serves.
  void set_rumoured(const std::vector<Member>& sequencers);
  void want_tags(ShardId shard, Duration lease);
  std::vector<ShardId> wanted_tags() const;
  void on_update(Address from, const wire::Update& update);
  void on_load(Address relay, uint32_t engines);
  // `is_first` says that this reply completed its round.
  void on_barrier_from(Address relay, Duration took, bool is_first);
  void on_late_barrier();
  void lost(Address peer);
  // An entry should come soon. If none does, the other publishers are asked.
  void expect_entry() { expecting_since_ = std::min(expecting_since_, env_.now); }
  Time poll();

  // Zero until a publisher has been heard to serve, unless the cluster is large.
  Address current() const { return current_; }
  // See Tree::is_large.
  bool in_large_cluster() const { return large_cluster_; }
  bool has_relays() const { return !relays_.empty(); }
  bool through_relay() const { return role_of(current_) == Role::kRelay; }
  bool connected() const;
  // As last heard.
  Term term() const { return term_; }
  Address leader() const { return leader_; }
  // Where a report goes, unless it finds a frame to ride on.
  Address toward_leader() const { return large_cluster_ ? current_ : leader_; }
  // The relay that carries requests to replicas, or zero if they go directly. Requests need a connection to
  // every storage loop, so they leave the relays only after a second wait.
  Address gateway() const {
    if (through_relay()) return current_;
    return last_relay_ != Address() && env_.now - last_relay_at_ < restraint() ? last_relay_ : Address();
  }
  // The relay to try when the present one fails, or zero.
  Address spare() const { return spare_; }
  const std::vector<Address>& sequencers() const { return sequencers_; }
  // When the present publisher was last heard to serve.
  Time served_at() const { return served_at_; }
  // Since when its requests to relays have had no answer at all. kNever if one has answered.
  Time relays_silent_since() const { return relays_asked_at_; }
  bool asks_sequencers() const { return subscribed_to_sequencers_; }
  // True once after each change of publisher or leader.
  bool take_change() { return std::exchange(changed_, false); }
  // Relays that should be asked for a barrier now, though no read may need one. The asker empties it.
  std::vector<Address>& to_test() { return to_test_; }

 private:
  size_t rank_of(Address publisher) const;
  void switch_to(Address publisher);
  void shun_sole_relay();
  bool shuns_relay() const;
  void take_spare_from(size_t rank);
  void list_relays(const Tree& tree);
  void probe();
  void probe_relays();
  void probe_spare();
  void replace_spare();
  void compare_relays();
  bool wants_sequencers() const;
  void tell_sequencers(bool stream);
  void subscribe(Address publisher, bool stream);
  Duration restraint() const;
  Duration entry_timeout() const;
  Time silent_at() const;
  Time next_test() const;
  bool is_slow() const;
  Time next_trial() const;
  Time next_probe() const;

  Env& env_;
  const bool abridged_;
  std::vector<Time> tags_wanted_until_;  // By shard.
  bool wants_more_ = false;              // Than the present publisher has been told.
  const IsNear is_near_;
  const Duration restraint_for_each_node_;
  std::vector<Address> seeds_;  // The configured sequencers, and then the rumoured ones.
  size_t configured_seeds_ = 0;
  std::vector<Address> sequencers_;
  std::vector<Address> relays_;  // In this node's order of preference.
  size_t near_relays_ = 0;
  uint32_t engines_at_relay_ = 0;
  bool large_cluster_ = false;
  size_t loops_of_its_role_ = 0;

  Address current_{};
  Time moved_at_;
  bool serving_ = false;  // As it last said.
  Time served_at_;
  Duration timeout_{};  // For an answer that it gives at once.
  MetaIndex newest_;    // How far it has been heard to be.
  Term term_;
  Address leader_{};
  bool changed_ = false;
  bool subscribed_to_sequencers_ = false;

  Address spare_{};
  Time spare_silent_at_ = kNever;  // When its answer is overdue. kNever once it has said anything.
  unsigned silent_spares_ = 0;     // In a row.
  std::vector<Address> to_test_;
  Address last_relay_{};  // The last that was heard to serve.
  Time last_relay_at_;
  Time relays_asked_at_ = kNever;  // kNever once any has said anything.

  // Of connections to a sole relay.
  Time broken_at_;
  unsigned breaks_ = 0;  // In a row.
  Time shunned_until_;

  Time probed_at_;
  Time renew_at_;
  Time tested_at_;
  Time tried_at_;
  size_t trials_ = 0;
  MetaIndex newest_at_probe_;
  bool probe_now_ = true;
  Time expecting_since_ = kNever;
  unsigned overdue_probes_ = 0;
};

}  // namespace metalog
