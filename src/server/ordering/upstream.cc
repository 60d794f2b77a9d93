#include "server/ordering/upstream.h"

#include <algorithm>

#include "common/base/backoff.h"
#include "common/wire/report.h"

namespace metalog {
namespace {

constexpr Duration kSilence = 5 * wire::kHeartbeatInterval / 2;
constexpr Duration kSearchInterval = 40ms;
constexpr Duration kEntryTimeout = 15ms;
// Relays that answer but have no leader are most likely waiting for an election, which is better left alone.
constexpr Duration kElectionTime = 1s;
constexpr Duration kSlowWay = 500ms;
constexpr Duration kTrialInterval = 200ms;
constexpr Duration kFirstShun = 2s;
constexpr unsigned kShunDoublings = 4;
constexpr Duration kRelapseWithin = 10s;
constexpr uint32_t kCrowd = 8;  // Fewer engines at a relay aren't worth a move.
constexpr size_t kMostCompared = 4;

}  // namespace

Upstream::Upstream(Env& env, const std::vector<Member>& seeds, bool abridged, IsNear is_near)
    : env_(env),
      abridged_(abridged),
      is_near_(std::move(is_near)),
      restraint_for_each_node_(env.random.between(2ms, 6ms)),
      served_at_(env.now) {
  std::vector<Member> members;
  for (const Member& seed : seeds) {
    env_.introduce(seed);
    if (!members.empty() && members.back().address() == seed.address()) continue;  // Its second endpoint.
    members.push_back(seed);
    if (seed.role == Role::kSequencer) seeds_.push_back(seed.address());
  }
  sequencers_ = seeds_;
  configured_seeds_ = seeds_.size();
  // When a zone comes back, hundreds of nodes need a snapshot at once. Their relays have one too.
  if (!Tree(members, env_.tuning.fan_out).is_large()) return;
  set_members(members);
  current_ = last_relay_;
  take_spare_from(0);
}

void Upstream::set_rumoured(const std::vector<Member>& sequencers) {
  seeds_.resize(configured_seeds_);
  for (const Member& sequencer : sequencers) {
    env_.introduce(sequencer);
    if (std::ranges::find(seeds_, sequencer.address()) == seeds_.end()) seeds_.push_back(sequencer.address());
  }
}

void Upstream::list_relays(const Tree& tree) {
  const auto hash_of = [&](Address relay) {
    return hash64(encoded(relay), static_cast<uint64_t>(env_.self));
  };
  relays_.clear();
  near_relays_ = 0;
  const std::vector<const Member*> usable = is_near_ ? tree.relays() : tree.hubs_of(env_.self);
  for (const Member* relay : usable) {
    // One loop of each, so that the spare is always another node.
    const Address loop = relay->address(hash_of(relay->address()) % std::max<uint8_t>(relay->loops, 1));
    relays_.push_back(loop);
    if (is_near_ ? is_near_(*relay, loop) : relay == usable.front())
      std::swap(relays_[near_relays_++], relays_.back());
  }
  std::ranges::sort(std::span(relays_).first(near_relays_), {}, hash_of);
  std::ranges::sort(std::span(relays_).subspan(near_relays_), {}, hash_of);
}

void Upstream::set_members(const std::vector<Member>& members) {
  sequencers_.clear();
  loops_of_its_role_ = 0;
  for (const Member& member : members) {
    env_.introduce(member);
    if (member.role == Role::kSequencer) sequencers_.push_back(member.address());
    if (member.role == role_of(env_.self)) loops_of_its_role_ += member.loops;
  }
  const Tree tree(members, env_.tuning.fan_out);
  large_cluster_ = tree.is_large();
  list_relays(tree);
  relays_asked_at_ = kNever;
  last_relay_ = relays_.empty() ? Address() : relays_.front();
  if (through_relay() && rank_of(current_) == relays_.size()) serving_ = false;
  take_spare_from(0);
  probe_now_ = true;
}

void Upstream::want_tags(ShardId shard, Duration lease) {
  if (shard >= tags_wanted_until_.size()) tags_wanted_until_.resize(shard + 1);
  wants_more_ |= std::exchange(tags_wanted_until_[shard], env_.now + lease) <= env_.now;
}

std::vector<ShardId> Upstream::wanted_tags() const {
  std::vector<ShardId> shards;
  for (size_t shard = 0; shard < tags_wanted_until_.size(); ++shard) {
    if (env_.now < tags_wanted_until_[shard]) shards.push_back(static_cast<ShardId>(shard));
  }
  return shards;
}

void Upstream::subscribe(Address publisher, bool stream) {
  env_.send(publisher, stream ? wire::Subscribe{true, abridged_, wanted_tags()} : wire::Subscribe{false});
}

// The sequencers come after all relays.
size_t Upstream::rank_of(Address publisher) const {
  return std::ranges::find(relays_, publisher) - relays_.begin();
}

// What is harmless for ten nodes swamps the sequencers and replicas when hundreds do it at once. So a node
// holds back before it goes past its relays, for a time that grows with the number of its kind and is its
// own. In a small cluster, the members all talk to the leader anyway.
Duration Upstream::restraint() const {
  constexpr size_t kFew = 16;
  constexpr size_t kMost = 1000;
  size_t crowd = large_cluster_ ? loops_of_its_role_ : 0;
  if (role_of(env_.self) == Role::kEngine) crowd = relays_.size() * std::max(engines_at_relay_, kCrowd);
  return restraint_for_each_node_ * (std::clamp(crowd, kFew, kMost) - kFew);
}

Duration Upstream::entry_timeout() const { return std::max(kEntryTimeout, timeout_); }

Time Upstream::silent_at() const {
  // A heartbeat may be waiting behind a flood's requests, and a storage loop that gives up stops reporting.
  const Duration unread =
      role_of(env_.self) == Role::kStorage ? std::min(env_.queue_delay.get(), 2 * kSilence) : Duration();
  return served_at_ + std::max(kSilence, wire::kHeartbeatInterval + 2 * timeout_) + unread;
}

bool Upstream::connected() const { return serving_ && env_.now < silent_at(); }

void Upstream::on_update(Address from, const wire::Update& update) {
  const bool serves = update.term != Term();
  if (role_of(from) == Role::kRelay) {
    if (rank_of(from) == relays_.size() || shuns_relay()) return;
    relays_asked_at_ = kNever;
    // A spare that has no leader is of no use, unless the present relay has none either.
    if (from == spare_ && (serves || !connected())) {
      spare_silent_at_ = kNever;
      silent_spares_ = 0;
    }
    if (serves) {
      last_relay_ = from;
      last_relay_at_ = env_.now;
    }
    if (serves && from != current_ && !connected()) switch_to(from);
  } else if (serves && from != current_ && wants_sequencers()) {
    if (!connected() || (!through_relay() && update.term > term_)) switch_to(from);
  }
  if (update.term > term_) {
    term_ = update.term;
    leader_ = update.leader;
    changed_ = true;
    // The leader may have booted since it was last told. Its answers would then hide that it streams nothing.
    probe_now_ = probe_now_ || subscribed_to_sequencers_;
  }
  if (from != current_) return;
  serving_ = serves;
  if (!serves) return;
  served_at_ = env_.now;
  if (update.newest <= newest_) return;
  newest_ = update.newest;
  expecting_since_ = kNever;
  overdue_probes_ = 0;
}

void Upstream::on_barrier_from(Address relay, Duration took, bool is_first) {
  if (relay == current_ || rank_of(relay) == relays_.size() || shuns_relay()) return;
  // The late answers to its trials would lead it away from the quick relay that it has found.
  if (took > kSlowWay && !is_first) return;
  const bool trusted = !env_.peers.suspects(relay);
  // Between two suspects, it would otherwise move with every barrier.
  const bool may_move = trusted || env_.now - moved_at_ >= env_.tuning.probation;
  if (!connected() || !through_relay() || is_slow() || (may_move && env_.peers.suspects(current_)) ||
      (trusted && rank_of(relay) < rank_of(current_)))
    switch_to(relay);
}

// Hashing alone gives the busiest of 30 relays half as many engines again as the mean, and it sets the p99.
void Upstream::on_load(Address relay, uint32_t engines) {
  if (relay == current_) engines_at_relay_ = engines;
  if (near_relays_ == 1 || rank_of(current_) != 0 || rank_of(relay) != 1 || relays_.size() < 2) return;
  // All of a crowded relay's engines hear the same, and only a few of them should go.
  if (engines_at_relay_ < std::max(engines + 2, kCrowd) ||
      !env_.random.chance(0.25 * (engines_at_relay_ - engines) / engines_at_relay_))
    return;
  // Just after a move, as when a cluster starts, the counts are still settling.
  if (env_.now - moved_at_ < 2 * wire::kKeepaliveInterval || env_.peers.suspects(relay)) return;
  std::swap(relays_[0], relays_[1]);
  engines_at_relay_ = engines;
  switch_to(relay);
}

void Upstream::switch_to(Address publisher) {
  const bool to_relay = role_of(publisher) == Role::kRelay;
  if (through_relay()) subscribe(current_, false);
  if (to_relay || through_relay()) subscribe(publisher, true);
  if (through_relay() && !connected()) env_.peers.failed(current_);
  if (through_relay() || current_ == Address()) last_relay_at_ = env_.now;
  const Address left = std::exchange(current_, publisher);
  changed_ = serving_ = true;
  moved_at_ = env_.now;
  probe_now_ = probe_now_ || !relays_.empty();  // The new spare needs its connection before it is needed.
  served_at_ = env_.now;
  if (to_relay || spare_ == Address()) take_spare_from(rank_of(left));
}

// Each new spare costs a handshake, so one is kept until it is of no use.
void Upstream::take_spare_from(size_t rank) {
  spare_ = {};
  spare_silent_at_ = kNever;
  for (size_t i = 0; i < relays_.size() && spare_ == Address(); ++i) {
    if (const Address relay = relays_[(rank + i) % relays_.size()]; relay != current_) spare_ = relay;
  }
}

void Upstream::on_late_barrier() {
  if (spare_ == Address()) return;
  to_test_.push_back(spare_);
  if (spare_silent_at_ == kNever) probe_spare();  // It may be gone too, as when a zone is lost.
}

void Upstream::lost(Address peer) {
  if (peer != current_ || !serving_) return;
  // A relay that looked for another hub first would stop serving meanwhile, and scatter its engines.
  if (through_relay() && connected() && spare_ != Address() && spare_silent_at_ == kNever &&
      !env_.peers.suspects(spare_))
    return switch_to(spare_);
  if (through_relay() && relays_.size() == 1 && !large_cluster_) shun_sole_relay();
  serving_ = false;
  probe_now_ = true;
}

// A relay may answer on each new connection, and break it under real traffic, as when its link drops large
// packets. So from the second break on, the node stays away, and each time for longer.
void Upstream::shun_sole_relay() {
  if (env_.now - shunned_until_ > kRelapseWithin) breaks_ = 0;
  broken_at_ = env_.now;
  shunned_until_ = env_.now + (breaks_ == 0 ? 0s : doubled(kFirstShun, breaks_ - 1, kShunDoublings));
  ++breaks_;
}

// The relay may be the only way that there is.
bool Upstream::shuns_relay() const {
  return env_.now < shunned_until_ && (connected() ? !through_relay() : env_.now - broken_at_ < kSlowWay);
}

bool Upstream::wants_sequencers() const {
  if (relays_.empty() || !through_relay()) return true;
  if (connected()) return false;
  const Time then = env_.now - restraint();
  return served_at_ <= then - kElectionTime ||
         relays_asked_at_ <= then - 2 * std::max(kSearchInterval, timeout_);
}

// Every sequencer is told, not only the leader, so that the next leader can announce itself at once.
void Upstream::tell_sequencers(bool stream) {
  subscribed_to_sequencers_ = stream;
  for (const Address sequencer : sequencers_) subscribe(sequencer, stream);
  if (connected()) return;
  // The members may have come from a sequencer that is far behind.
  for (const Address seed : seeds_) {
    if (std::ranges::find(sequencers_, seed) == sequencers_.end()) subscribe(seed, stream);
  }
}

void Upstream::probe_relays() {
  relays_asked_at_ = std::min(relays_asked_at_, env_.now);
  if (through_relay()) subscribe(current_, true);
  probe_spare();
}

void Upstream::probe_spare() {
  if (spare_ == Address()) return;
  // If handshakes are what is slow, hurrying on would have every node dial every relay.
  const Duration patience = std::max(kSearchInterval + restraint() / 32, env_.frames.timeout(spare_));
  spare_silent_at_ = std::min(spare_silent_at_, env_.now + doubled(patience, silent_spares_, 6));
  subscribe(spare_, false);
}

// Relays that rank together may fail together, so the next is any that hasn't failed yet.
void Upstream::replace_spare() {
  env_.peers.failed(spare_);
  std::vector<Address> untried = relays_;
  std::erase_if(untried, [&](Address relay) { return relay == current_ || env_.peers.suspects(relay); });
  take_spare_from(untried.empty() ? rank_of(spare_) + 1
                                  : rank_of(untried[env_.random.below(untried.size())]));
  ++silent_spares_;
  probe_spare();
}

void Upstream::compare_relays() {
  if (spare_ != Address()) to_test_.push_back(spare_);
  if (!through_relay()) return;
  for (const Address relay : std::span(relays_).first(std::min(rank_of(current_), kMostCompared))) {
    if (env_.peers.admits(relay)) to_test_.push_back(relay);
  }
}

void Upstream::probe() {
  const bool overdue = expecting_since_ <= env_.now - entry_timeout();
  const bool moved = std::exchange(newest_at_probe_, newest_) != newest_;
  if (wants_sequencers()) tell_sequencers(true);
  if (overdue && through_relay() && connected() && env_.now < renew_at_ && !probe_now_) {
    to_test_.push_back(current_);  // If that barrier is late too, the spare is asked.
  } else {
    // Most moves are for a hiccup, and the way through another rack's relay is longer.
    const Duration displaced_for = rank_of(current_) > 0 ? env_.now - moved_at_ : wire::kKeepaliveInterval;
    renew_at_ = env_.now + std::clamp(displaced_for, env_.tuning.probation, wire::kKeepaliveInterval);
    if (!relays_.empty()) probe_relays();
    if (connected() && (moved || rank_of(current_) > 0)) compare_relays();
  }
  overdue_probes_ += overdue ? 1 : 0;
  probed_at_ = env_.now;
  probe_now_ = false;
}

Time Upstream::next_probe() const {
  if (!connected()) {
    return probed_at_ + std::max(kSearchInterval, timeout_) +
           (subscribed_to_sequencers_ ? restraint() / 16 : 0s);
  }
  if (expecting_since_ == kNever) return renew_at_;
  return std::min(renew_at_,
                  std::max(expecting_since_, probed_at_) + doubled(entry_timeout(), overdue_probes_, 7));
}

// In a large cluster, the leader hears a storage loop only through relays, and can't tell it that those have
// stalled. So the loop tests its way as often as it reports, and has moved on before its silence is held
// against it.
Time Upstream::next_test() const {
  const bool tests = large_cluster_ && role_of(env_.self) == Role::kStorage && through_relay() && connected();
  return tests ? tested_at_ + std::max(wire::kReportInterval, timeout_) : kNever;
}

bool Upstream::is_slow() const { return through_relay() && timeout_ > kSlowWay; }

// The spare may be as slow, so a node whose way is slow tries every relay in turn.
Time Upstream::next_trial() const {
  return is_slow() && relays_.size() > 1 ? tried_at_ + kTrialInterval : kNever;
}

Time Upstream::poll() {
  timeout_ = env_.frames.timeout(current_);
  if (env_.now >= next_trial()) {
    tried_at_ = env_.now;
    to_test_.push_back(relays_[trials_++ % relays_.size()]);
  }
  if (env_.now >= next_test()) {
    tested_at_ = env_.now;
    to_test_.push_back(current_);
  }
  if (std::exchange(wants_more_, false) && connected()) subscribe(current_, true);
  if (env_.now >= spare_silent_at_) replace_spare();
  if (subscribed_to_sequencers_ && !wants_sequencers()) tell_sequencers(false);
  if (probe_now_ || env_.now >= next_probe()) probe();
  return std::min(
      {next_probe(), next_test(), next_trial(), spare_silent_at_, connected() ? silent_at() : kNever});
}

}  // namespace metalog
