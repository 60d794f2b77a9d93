#include "server/sequencer/health/delays.h"

#include "common/base/check.h"

namespace metalog {
namespace {

// Healthy machines stall for up to this long, and the busier ones more often.
constexpr Duration kOrdinaryStall = 25ms;

bool clearly_longer(Duration delay, Duration other, Duration least_margin) {
  return delay - other > std::max(other, least_margin);
}

}  // namespace

void Delays::note(Address address, Duration delay) {
  CHECK(delay >= 0s);
  Peer& peer = peers_[address];
  peer.shortest.running = std::min(peer.shortest.running, delay);
  if (peer.longest.running == kSilent || delay > peer.longest.running) peer.longest.running = delay;
}

void Delays::Series::end_period() {
  std::shift_right(periods.begin(), periods.end(), 1);
  periods.front() = std::exchange(running, kSilent);
  auto sorted = periods;
  std::ranges::sort(sorted);
  good = sorted[1];
  bad = sorted[kPeriods - 2];
  usual = sorted[kPeriods - 3];
}

bool Delays::advance() {
  if (clock_.now() < period_ends_) return false;
  period_ends_ = clock_.now() + kPeriod;
  erase_if(peers_, [](auto& item) {
    item.second.shortest.end_period();
    item.second.longest.end_period();
    ++item.second.periods;
    return std::ranges::min(item.second.shortest.periods) == kSilent;
  });
  return true;
}

const Delays::Peer& Delays::find(Address address) const {
  static constexpr Peer kUnheard;
  const auto found = peers_.find(address);
  return found == peers_.end() ? kUnheard : found->second;
}

// A peer that connects a moment after the others was silent before that, but not slow.
size_t Delays::count_quicker(Address peer, std::span<const Address> others) const {
  return find(peer).periods < kPeriods ? 0 : count_ahead(peer, &Series::good, others, &Series::usual);
}

size_t Delays::count_ahead(Address address, Duration Series::*level, std::span<const Address> others,
                           Duration Series::*their_level) const {
  const Peer& peer = find(address);
  return std::ranges::count_if(others, [&](Address other_address) {
    const Peer& other = find(other_address);
    return clearly_longer(peer.shortest.*level, other.shortest.*their_level, margin_) ||
           clearly_longer(peer.longest.*level, other.longest.*their_level, kOrdinaryStall);
  });
}

}  // namespace metalog
