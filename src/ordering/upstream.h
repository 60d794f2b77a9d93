// Chooses whom a Feed listens to and sends to: the leading sequencer or, if the cluster has any, a relay.
// A wrong choice only costs time.
#pragma once

#include <optional>
#include <vector>

#include "actor/env.h"
#include "ordering/patience.h"
#include "ordering/restraint.h"
#include "ordering/state.h"
#include "wire/feed.h"

namespace metalog {

class Upstream {
 public:
  Upstream(Env& env, const std::vector<Member>& seeds, HintLevel hints, bool use_relays);

  void set_members(const std::vector<Member>& members);
  // Sequencers that another node knows of. They are asked too, while no one serves.
  void set_rumoured(const std::vector<Member>& sequencers);
  void set_hints(HintLevel hints);
  HintLevel hints() const { return hints_; }
  void on_update(Address from, const wire::Update& update);
  void on_load(Address relay, uint32_t engines);
  void on_fence_reply(Address from, uint64_t round);
  void lost(Address peer);
  // An entry should come soon. If none does, the other publishers are asked how far they are.
  void expect_entry();
  Time poll();

  // Zero until a publisher has been heard to serve.
  Address current() const { return current_; }
  bool has_relays() const { return !relays_.empty(); }
  bool through_relay() const { return role_of(current_) == Role::kRelay; }
  // The leader's, as last heard.
  Term term() const { return term_; }
  // The relay that carries requests to replicas, or zero if they go directly.
  Address gateway() const;
  // When the current publisher was last heard to serve.
  Time served_at() const { return served_at_; }
  // The relay to hedge with, or zero.
  Address spare() const;
  const std::vector<Address>& sequencers() const { return sequencers_; }
  bool connected() const;
  // Since when its requests to relays have had no answer at all. kNever if one has answered.
  Time relays_silent_since() const { return relays_asked_at_; }
  bool asks_sequencers() const { return subscribed_to_sequencers_; }
  // Whether an expected entry is overdue.
  bool doubtful() const { return overdue_probes_ > 0; }
  // True once after each change of publisher or leader.
  bool take_change() { return std::exchange(changed_, false); }

 private:
  // Another relay was this far. Unless the current one gets there in time, it is dropped.
  struct Challenge {
    Address by{};
    MetaIndex newest;
    uint64_t round = 0;
    Time deadline;
  };

  void on_other_relay(Address relay, const wire::Update& update);
  void challenge(Address by, MetaIndex newest, uint64_t round);
  void settle_challenge();
  Duration challenge_patience() const;
  void switch_to(Address publisher, Term term);
  void probe();
  void probe_relays();
  Duration spare_patience() const;
  void pass_over(Address relay);
  bool wants_sequencers() const;
  void tell_sequencers(bool stream);
  void subscribe(Address publisher, bool stream) { env_.send(publisher, wire::Subscribe{hints_, stream}); }
  Time next_probe() const;

  Env& env_;
  HintLevel hints_;
  const bool use_relays_;
  std::vector<Address> seeds_;  // The configured sequencers, and then the rumoured ones.
  size_t configured_seeds_ = 0;
  std::vector<Address> sequencers_;
  std::vector<Address> relays_;  // In this node's order of preference.
  size_t spare_ = 0;
  unsigned useless_spares_ = 0;  // In a row.
  bool spare_answered_ = false;  // Though perhaps only to say that it has no leader.
  Restraint restraint_;
  Address last_serving_relay_{};
  Time relay_served_at_;
  bool found_relay_ = false;  // Ever.
  bool subscribed_to_sequencers_ = false;
  uint32_t engines_at_first_ = 0;

  Address current_{};
  Term term_;
  bool changed_ = false;
  bool serving_ = false;  // As it last said.
  Time served_at_;
  Time switched_at_;
  MetaIndex newest_;    // How far the current publisher has been heard to be,
  uint64_t round_ = 0;  // and the newest fence round that it answered.
  std::optional<Challenge> challenge_;
  unsigned challenges_won_ = 0;  // Lately.
  Time challenge_won_at_;

  Time probed_at_;
  MetaIndex newest_at_probe_;
  bool probe_now_ = true;
  bool moved_since_probe_ = false;
  Time expecting_since_ = kNever;
  Patience entry_patience_{10ms, 50ms};
  unsigned overdue_probes_ = 0;
  Time spare_asked_at_ = kNever;   // kNever once it has said that it serves.
  Time relays_asked_at_ = kNever;  // kNever once any has answered.
};

}  // namespace metalog
