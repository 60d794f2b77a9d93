#include "ordering/upstream.h"

#include <algorithm>

#include "base/backoff.h"

namespace metalog {
namespace {

constexpr Duration kSilence = 5 * wire::kHeartbeatInterval / 2;
constexpr Duration kSearchInterval = 40ms;
// Under load, how often a relay is compared with another. That is how a slow one is found out.
constexpr Duration kCompareInterval = 100ms;
constexpr Duration kChallengePatience = 15ms;
constexpr Duration kMaxChallengePatience = 120ms;
constexpr Duration kChallengeMemory = 5s;
constexpr Duration kUrgentSparePatience = 30ms;
constexpr Duration kSparePatience = 400ms;  // Longer than an election.
constexpr Duration kMaxSparePatience = 4s;
constexpr Duration kStayAway = 2s;  // From the preferred relay, after leaving it.
constexpr uint32_t kCrowd = 8;      // Fewer engines at a relay aren't worth a move.
// When to go past the relays, Restraint aside. While they answer but have no leader, the sequencers are most
// likely electing one, and are better left alone.
constexpr Duration kRelaysSilent = 80ms;
constexpr Duration kRelaysLeaderless = 1s;

}  // namespace

Upstream::Upstream(Env& env, const std::vector<Member>& seeds, HintLevel hints, bool use_relays)
    : env_(env), hints_(hints), use_relays_(use_relays), restraint_(env), served_at_(env.now) {
  for (const Member& seed : seeds) {
    env_.introduce(seed);
    if (seed.role == Role::kSequencer) seeds_.push_back(seed.address());
  }
  sequencers_ = seeds_;
  configured_seeds_ = seeds_.size();
}

void Upstream::set_rumoured(const std::vector<Member>& sequencers) {
  seeds_.resize(configured_seeds_);
  for (const Member& sequencer : sequencers) {
    env_.introduce(sequencer);
    if (std::ranges::find(seeds_, sequencer.address()) == seeds_.end()) seeds_.push_back(sequencer.address());
  }
}

void Upstream::set_members(const std::vector<Member>& members) {
  const auto rank = [&](Address relay) { return hash64(encoded(relay), static_cast<uint64_t>(env_.self)); };
  sequencers_.clear();
  relays_.clear();
  for (const Member& member : members) {
    env_.introduce(member);
    if (member.role == Role::kSequencer) sequencers_.push_back(member.address());
    if (member.role != Role::kRelay || !use_relays_) continue;
    // One loop of each, so that the spare is always another node.
    const uint64_t loop = rank(member.address()) % std::max<uint8_t>(member.loops, 1);
    relays_.push_back(member.address(static_cast<uint8_t>(loop)));
  }
  std::ranges::sort(relays_, {}, rank);
  restraint_.set_relays(relays_.size());
  pass_over(Address());
  relays_asked_at_ = kNever;
  last_serving_relay_ = relays_.empty() ? Address() : relays_.front();
  if (through_relay() && std::ranges::find(relays_, current_) == relays_.end()) serving_ = false;
  probe_now_ = true;
}

void Upstream::set_hints(HintLevel hints) {
  if (std::exchange(hints_, hints) != hints) probe_now_ = true;
}

Address Upstream::spare() const {
  for (size_t i = 0; i < relays_.size(); ++i) {
    const Address relay = relays_[(spare_ + i) % relays_.size()];
    if (relay != current_) return relay;
  }
  return {};
}

// Requests need a connection to every storage loop, so they leave the relays only after a second wait.
Address Upstream::gateway() const {
  if (through_relay()) return current_;
  return env_.now - std::max(switched_at_, relay_served_at_) < restraint_.wait() ? last_serving_relay_
                                                                                 : Address();
}

bool Upstream::connected() const { return serving_ && env_.now - served_at_ < kSilence; }

void Upstream::on_update(Address from, const wire::Update& update) {
  const bool serves = update.term != Term();
  if (role_of(from) == Role::kRelay) {
    if (std::ranges::find(relays_, from) == relays_.end()) return;
    relays_asked_at_ = kNever;
    spare_answered_ = spare_answered_ || from == spare();
    if (serves && from == spare()) {
      useless_spares_ = 0;
      spare_asked_at_ = kNever;
    }
    if (serves) {
      last_serving_relay_ = from;
      relay_served_at_ = env_.now;
    }
    if (serves && from != current_) on_other_relay(from, update);
  } else if (role_of(from) == Role::kSequencer && serves && from != current_ && wants_sequencers()) {
    if (!connected() || (!through_relay() && update.term > term_)) switch_to(from, update.term);
  }
  if (from != current_) return;

  serving_ = serves;
  if (!serves) return;
  served_at_ = env_.now;
  changed_ = changed_ || update.term > term_;
  term_ = std::max(term_, update.term);
  if (update.newest <= newest_) return;
  newest_ = update.newest;
  moved_since_probe_ = true;
  if (expecting_since_ != kNever) entry_patience_.observe(env_.now - expecting_since_);
  expecting_since_ = kNever;
  overdue_probes_ = 0;
}

void Upstream::on_other_relay(Address relay, const wire::Update& update) {
  // Its answer has aged on the way, and under load the metalog has moved on since.
  const bool level = update.term >= term_ && update.newest >= newest_at_probe_;
  const bool rested = env_.now - switched_at_ >= kStayAway;
  const bool hurried = !found_relay_ || restraint_.wait() > Duration();
  const bool better = through_relay() ? relay == relays_.front() && rested : rested || hurried;
  if (!connected() || (level && better)) {
    switch_to(relay, update.term);
  } else if (update.newest > newest_) {
    challenge(relay, update.newest, 0);
  }
}

// Hashing alone gives the busiest of 30 relays half as many engines again as the mean, and it sets the p99.
void Upstream::on_load(Address relay, uint32_t engines) {
  if (relay == current_) restraint_.set_engines_at_relay(engines);
  if (relays_.size() < 2 || current_ != relays_[0]) return;
  if (relay == relays_[0]) engines_at_first_ = engines;
  if (relay != relays_[1] || engines_at_first_ < std::max(engines + 2, kCrowd)) return;
  // All of a crowded relay's engines hear the same, and only a few of them should go.
  if (env_.now - switched_at_ < kStayAway || env_.random.below(engines_at_first_) != 0) return;
  std::swap(relays_[0], relays_[1]);
  engines_at_first_ = 0;
  switch_to(relay, term_);
}

void Upstream::on_fence_reply(Address from, uint64_t round) {
  if (from == current_) {
    round_ = std::max(round_, round);
  } else if (from == spare() && round > round_) {
    challenge(from, MetaIndex(), round);
  }
}

void Upstream::challenge(Address by, MetaIndex newest, uint64_t round) {
  if (!challenge_ && through_relay()) challenge_ = {by, newest, round, env_.now + challenge_patience()};
}

// When all relays are short of CPU they take turns at being ahead, and each move costs repeated requests.
Duration Upstream::challenge_patience() const {
  const unsigned lately = env_.now - challenge_won_at_ < kChallengeMemory ? challenges_won_ : 0;
  return std::min(doubled(std::max(kChallengePatience, entry_patience_.wait()), lately, 3),
                  kMaxChallengePatience);
}

void Upstream::settle_challenge() {
  if (newest_ >= challenge_->newest && round_ >= challenge_->round) {
    challenge_.reset();
  } else if (env_.now >= challenge_->deadline) {
    challenges_won_ = env_.now - challenge_won_at_ < kChallengeMemory ? challenges_won_ + 1 : 1;
    challenge_won_at_ = env_.now;
    switch_to(challenge_->by, term_);
  }
}

void Upstream::switch_to(Address publisher, Term term) {
  const bool to_relay = role_of(publisher) == Role::kRelay;
  if (through_relay()) subscribe(current_, false);
  if (to_relay || through_relay()) subscribe(publisher, true);
  if (to_relay || through_relay() || current_ == Address()) switched_at_ = env_.now;
  found_relay_ = found_relay_ || to_relay;
  const Address left = std::exchange(current_, publisher);
  term_ = term;
  changed_ = serving_ = true;
  served_at_ = env_.now;
  // The relay that has just failed this node is a poor spare. One that it left for its first choice is fine.
  pass_over(Address());
  if (to_relay && publisher != relays_.front() && left == spare()) pass_over(left);
  challenge_.reset();
}

// The spare is now the relay after this one or, given zero, the first.
void Upstream::pass_over(Address relay) {
  const auto found = std::ranges::find(relays_, relay);
  spare_ = found == relays_.end() ? 0 : found - relays_.begin() + 1;
  spare_asked_at_ = kNever;
}

void Upstream::lost(Address peer) {
  if (peer == current_ && serving_) {
    serving_ = false;
    probe_now_ = true;
  }
}

void Upstream::expect_entry() { expecting_since_ = std::min(expecting_since_, env_.now); }

bool Upstream::wants_sequencers() const {
  if (relays_.empty() || !through_relay()) return true;
  if (connected()) return false;
  const Time then = env_.now - restraint_.wait();
  return served_at_ <= then - kRelaysLeaderless || relays_asked_at_ <= then - kRelaysSilent;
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

// Each new spare costs a handshake. If those are what is slow, or the sequencers are electing a leader,
// hurrying on would have every node dial every relay.
Duration Upstream::spare_patience() const {
  const bool urgent = !connected() && !spare_answered_;
  const Duration first = urgent ? kUrgentSparePatience + restraint_.wait() / 32 : kSparePatience;
  return std::min(doubled(first, useless_spares_, 7), kMaxSparePatience);
}

void Upstream::probe_relays() {
  relays_asked_at_ = std::min(relays_asked_at_, env_.now);
  if (through_relay()) subscribe(current_, true);
  if (spare() == Address()) return;
  if (spare_asked_at_ <= env_.now - spare_patience()) {
    ++useless_spares_;
    pass_over(spare());
  }
  if (spare_asked_at_ == kNever) {
    spare_asked_at_ = env_.now;
    spare_answered_ = false;
  }
  subscribe(spare(), false);
  const Address preferred = relays_.front();
  if (preferred != current_ && preferred != spare() && env_.now - switched_at_ >= kStayAway) {
    subscribe(preferred, false);
  }
}

void Upstream::probe() {
  if (wants_sequencers()) tell_sequencers(true);
  if (!relays_.empty()) probe_relays();
  if (expecting_since_ <= env_.now - entry_patience_.wait()) ++overdue_probes_;
  probed_at_ = env_.now;
  newest_at_probe_ = newest_;
  probe_now_ = moved_since_probe_ = false;
}

Time Upstream::next_probe() const {
  if (!connected()) {
    return probed_at_ + kSearchInterval + (subscribed_to_sequencers_ ? restraint_.wait() / 16 : Duration());
  }
  const bool comparing = moved_since_probe_ && !relays_.empty();
  const Time routine = probed_at_ + (comparing ? kCompareInterval : wire::kKeepaliveInterval);
  if (expecting_since_ == kNever) return routine;
  const Duration patience = doubled(entry_patience_.wait(), overdue_probes_, 7);
  return std::min(routine, std::max(expecting_since_, probed_at_) + patience);
}

Time Upstream::poll() {
  if (challenge_) settle_challenge();
  if (subscribed_to_sequencers_ && !wants_sequencers()) tell_sequencers(false);
  if (probe_now_ || env_.now >= next_probe()) probe();
  return std::min({next_probe(), connected() ? served_at_ + kSilence : kNever,
                   challenge_ ? challenge_->deadline : kNever});
}

}  // namespace metalog
