#include "ordering/upstream.h"

#include <algorithm>

#include "base/backoff.h"

namespace metalog {
namespace {

constexpr Duration kSilence = 5 * wire::kHeartbeatInterval / 2;
constexpr Duration kSearchInterval = 40ms;
// Under load, how often a relay is compared with another. That is how a slow one is found out.
constexpr Duration kCompareInterval = 100ms;
constexpr Duration kEntryPatience = 10ms;
constexpr Duration kChallengePatience = 15ms;
constexpr Duration kSparePatience = 30ms;
constexpr unsigned kMaxSpareDoublings = 7;
constexpr Duration kStayAway = 2s;  // From the preferred relay, after leaving it.
constexpr uint32_t kCrowd = 8;      // Fewer engines at a relay aren't worth a move.
// When to go past the relays. While they answer but have no leader, the sequencers are most likely
// electing one, and are better left alone.
constexpr Duration kRelaysSilent = 80ms;
constexpr Duration kRelaysLeaderless = 1s;

}  // namespace

Upstream::Upstream(Env& env, const std::vector<Member>& seeds, HintLevel hints, bool use_relays)
    : env_(env), hints_(hints), use_relays_(use_relays), served_at_(env.now) {
  for (const Member& seed : seeds) {
    env_.introduce(seed);
    if (seed.role == Role::kSequencer) seeds_.push_back(seed.address());
  }
  sequencers_ = seeds_;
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
  spare_ = 0;
  spare_asked_at_ = relays_asked_at_ = kNever;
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

bool Upstream::connected() const { return serving_ && env_.now - served_at_ < kSilence; }

void Upstream::on_update(Address from, const wire::Update& update) {
  const bool serves = update.term != Term();
  if (role_of(from) == Role::kRelay) {
    if (std::ranges::find(relays_, from) == relays_.end()) return;
    relays_asked_at_ = kNever;
    if (from == spare()) silent_spares_ = 0;
    if (serves && from == spare()) spare_asked_at_ = kNever;
    if (serves && from != current_) on_other_relay(from, update);
  } else if (role_of(from) == Role::kSequencer && serves && from != current_) {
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
  expecting_since_ = kNever;
  overdue_probes_ = 0;
}

void Upstream::on_other_relay(Address relay, const wire::Update& update) {
  // Its answer has aged on the way, and under load the metalog has moved on since.
  const bool level = update.term >= term_ && update.newest >= newest_at_probe_;
  const bool rested = env_.now - switched_at_ >= kStayAway;
  const bool better = through_relay() ? relay == relays_.front() && rested : rested || switched_at_ == Time();
  if (!connected() || (level && better)) {
    switch_to(relay, update.term);
  } else if (update.newest > newest_) {
    challenge(relay, update.newest, 0);
  }
}

// Hashing alone gives the busiest of 30 relays half as many engines again as the mean, and it sets the p99.
void Upstream::on_load(Address relay, uint32_t engines) {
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
  if (!challenge_ && through_relay()) challenge_ = {by, newest, round, env_.now + kChallengePatience};
}

void Upstream::settle_challenge() {
  if (newest_ >= challenge_->newest && round_ >= challenge_->round) {
    challenge_.reset();
  } else if (env_.now >= challenge_->deadline) {
    switch_to(challenge_->by, term_);
  }
}

void Upstream::switch_to(Address publisher, Term term) {
  const bool to_relay = role_of(publisher) == Role::kRelay;
  if (through_relay()) subscribe(current_, false);
  if (to_relay && wants_sequencers()) tell_sequencers(false);
  if (to_relay || through_relay()) {
    subscribe(publisher, true);
    switched_at_ = env_.now;
  }
  current_ = publisher;
  term_ = term;
  changed_ = serving_ = true;
  served_at_ = env_.now;
  spare_ = 0;
  spare_asked_at_ = kNever;
  challenge_.reset();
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
  return env_.now - served_at_ >= kRelaysLeaderless ||
         (relays_asked_at_ != kNever && env_.now - relays_asked_at_ >= kRelaysSilent);
}

// Every sequencer is told, not only the leader, so that the next leader can announce itself at once.
void Upstream::tell_sequencers(bool stream) {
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
  if (spare() == Address()) return;
  // Each new spare costs a handshake. If those are what is slow, hurrying on would have every node dial every
  // relay.
  const Duration patience = kSparePatience * (1 << std::min(silent_spares_, kMaxSpareDoublings));
  if (spare_asked_at_ != kNever && env_.now - spare_asked_at_ >= patience) {
    ++silent_spares_;
    spare_ = std::ranges::find(relays_, spare()) - relays_.begin() + 1;
    spare_asked_at_ = kNever;
  }
  spare_asked_at_ = std::min(spare_asked_at_, env_.now);
  subscribe(spare(), false);
  const Address preferred = relays_.front();
  if (preferred != current_ && preferred != spare() && env_.now - switched_at_ >= kStayAway) {
    subscribe(preferred, false);
  }
}

void Upstream::probe() {
  if (wants_sequencers()) tell_sequencers(true);
  if (!relays_.empty()) probe_relays();
  if (expecting_since_ != kNever && env_.now - expecting_since_ >= kEntryPatience) ++overdue_probes_;
  probed_at_ = env_.now;
  newest_at_probe_ = newest_;
  probe_now_ = moved_since_probe_ = false;
}

Time Upstream::next_probe() const {
  if (!connected()) return probed_at_ + kSearchInterval;
  const bool comparing = moved_since_probe_ && !relays_.empty();
  const Time routine = probed_at_ + (comparing ? kCompareInterval : wire::kKeepaliveInterval);
  if (expecting_since_ == kNever) return routine;
  const Duration patience = doubled(kEntryPatience, overdue_probes_, 7);
  return std::min(routine, std::max(expecting_since_, probed_at_) + patience);
}

Time Upstream::poll() {
  if (challenge_) settle_challenge();
  if (probe_now_ || env_.now >= next_probe()) probe();
  return std::min({next_probe(), connected() ? served_at_ + kSilence : kNever,
                   challenge_ ? challenge_->deadline : kNever});
}

}  // namespace metalog
