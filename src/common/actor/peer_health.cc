#include "common/actor/peer_health.h"

#include <algorithm>

namespace metalog {
namespace {

// What a quiet loop may repeat at once, and how long it takes to earn that again without new requests.
constexpr double kSavedRepeats = 32;
constexpr Duration kRefill = 2s;

}  // namespace

void PeerHealth::asked(Address address) {
  Peer& peer = peers_[address];
  peer.oldest_open = std::min(peer.oldest_open, now_);
  peer.newest_asked = now_;
}

// Among many replicas, the answer that overtakes is the luckiest, and by it most would look slow. Their
// requests would then take other connections, whose frames would be rarer still. So there the mean is the
// measure. Among a few, as with a relay and its spare, the mean may be that of the slow one.
Duration PeerHealth::tolerable_lag(Role role) const {
  const Answers& answers = answers_of(role);
  const int64_t count = role == Role::kStorage ? std::ssize(peers_) : 0;
  // The wait for a frame, which the luckiest answer was spared, grows with the peers that share the frames.
  const int64_t most_luck = std::max(std::clamp<int64_t>(count / 5, 1, 4), count / 24);
  const Duration usual = std::clamp(answers.mean, answers.newest_took, most_luck * answers.newest_took);
  return std::max(tuning_.least_timeout, tuning_.round_trips_behind * usual);
}

void PeerHealth::answered(Address address, wire::Timestamp asked_at) {
  const Duration took = asked_at.age(now_);
  const Time sent = now_ - took;
  Answers& answers = answers_of(role_of(address));
  if (answers.turn != now_) note_turn(role_of(address));
  answers.slowest = std::max(answers.slowest, took);
  const bool overtaken = sent <= answers.newest_asked + wire::Timestamp::kGrain;
  const Duration lag = overtaken ? took - answers.newest_took - tolerable_lag(role_of(address)) : 0s;
  if (!overtaken) {
    answers.newest_asked = sent;
    answers.newest_took = took;
    answers.overtaken_before = std::max(answers.overtaken_before, sent - tolerable_lag(role_of(address)));
  }

  const auto found = peers_.find(address);
  // If the peer has answered a later question, this one has waited for something else, such as links or a
  // cut.
  if (found == peers_.end() || sent + wire::Timestamp::kGrain < found->second.newest_answered) return;
  Peer& peer = found->second;
  peer.newest_answered = std::max(peer.newest_answered, sent);
  const bool all = sent + wire::Timestamp::kGrain >= peer.newest_asked;
  peer.oldest_open = all ? kNever : std::max(peer.oldest_open, sent);
  // Turning away from a peer costs packets, so a hiccup does that only briefly.
  if (lag > 0s)
    peer.shunned_until = std::max(peer.shunned_until, now_ + std::min(2 * lag, tuning_.probation));
}

// Answers come in batches, which would make a hiccup look lasting and any delay look steady. So only the
// slowest of each turn counts.
void PeerHealth::note_turn(Role role) {
  Answers& answers = answers_of(role);
  const Duration error = std::min(std::exchange(answers.slowest, 0s), 2 * timeout(role)) - answers.mean;
  answers.mean += error / 16;
  answers.deviation += (std::chrono::abs(error) - answers.deviation) / 16;
  answers.turn = now_;
}

// It stays behind until it answers.
void PeerHealth::failed(Address address) {
  peers_[address] = {
      .oldest_open = Time::min(), .newest_asked = now_, .shunned_until = now_ + tuning_.probation};
}

void PeerHealth::excuse(Role role) {
  for (auto& [address, peer] : peers_) {
    if (role_of(address) == role) peer.oldest_open = kNever;
  }
}

bool PeerHealth::on_part(Address address, Time began) {
  if (now_ - began < tuning_.tolerable_queue) return false;
  Time& moved_at = peers_[address].moved_at;
  if (now_ - moved_at < tuning_.tolerable_queue) return false;
  moved_at = now_;
  return true;
}

// A connection keeps its order, so it is ruled out by the answer to a question that came after the slow
// message, or long after the request.
bool PeerHealth::is_in_transit(Address neighbour, Time sent_at) const {
  const auto found = peers_.find(neighbour);
  if (found == peers_.end()) return false;
  const Peer& peer = found->second;
  return now_ - peer.moved_at < tuning_.surely_lost &&
         peer.newest_answered < std::min(peer.moved_at, sent_at + tuning_.longest_timeout);
}

bool PeerHealth::suspects(Address address, const Peer& peer) const {
  return now_ < peer.shunned_until || peer.oldest_open < answers_of(role_of(address)).overtaken_before;
}

bool PeerHealth::suspects(Address address) const {
  const auto found = peers_.find(address);
  return found != peers_.end() && suspects(address, found->second);
}

// The question that it has left open may have been lost.
bool PeerHealth::admits(Address address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end() || !suspects(address, found->second)) return true;
  return now_ >= std::max(found->second.shunned_until, found->second.newest_asked + tuning_.probation);
}

size_t PeerHealth::suspects() const {
  return std::ranges::count_if(peers_, [&](const auto& item) { return suspects(item.first, item.second); });
}

Duration PeerHealth::timeout(Role role, unsigned failures) const {
  const Answers& answers = answers_of(role);
  // An idle loop has few answers by which to forget a stall, so a long timeout needs the newest to be slow
  // too.
  const Duration most = std::clamp(4 * answers.newest_took, tuning_.longest_timeout, tuning_.surely_lost);
  return tuning_.timeout(std::min(2 * answers.mean + 4 * answers.deviation, most), failures);
}

bool PeerHealth::may_repeat(TenantId tenant, Time sent_at) {
  if (now_ - sent_at >= tuning_.surely_lost) return true;
  auto& [repeats, counted_at] = budget_of(tenant);
  const double refill = kSavedRepeats * (now_ - std::exchange(counted_at, now_)) / kRefill;
  repeats = std::min(repeats + refill, kSavedRepeats);
  if (repeats < 1) return false;
  --repeats;
  return true;
}

Time PeerHealth::next_try(Time sent_at) const {
  return now_ + std::max(tuning_.least_timeout, (now_ - sent_at) / 4);
}

}  // namespace metalog
