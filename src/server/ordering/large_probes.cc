#include "server/ordering/large_probes.h"

#include "common/wire/connectivity.h"

namespace metalog {
namespace {

// More than a jumbo frame holds.
constexpr size_t kPaddingBytes = 10 * kKiB;
constexpr unsigned kRoundsToFail = 3;
// A peer probes in every round. One that misses a round may have been paused or cut off, which loses large
// probes too. A fault that has been found mustn't end with a peer's first delay.
constexpr Duration kLongestGap = wire::kPresenceInterval * 5 / 4;
constexpr Duration kLongestGapInAFault = wire::kPresenceInterval * 2;

bool span_nodes(const std::vector<Address>& loops) {
  return std::ranges::any_of(loops,
                             [&](Address loop) { return with_loop(loop, 0) != with_loop(loops[0], 0); });
}

}  // namespace

bool LargeProbes::is_heard(const Fellow& fellow) const {
  return env_.now - fellow.heard_at < (fail_ ? kLongestGapInAFault : kLongestGap);
}

void LargeProbes::note_message(Address from, uint8_t type) {
  const auto found = fellows_.find(from);
  if (found == fellows_.end()) return;
  Fellow& fellow = found->second;
  if (type == wire::LargeProbeReply::kType) fellow = {};
  if (type == wire::ProbeReply::kType) fellow.awaits_small = false;
  if (!is_heard(fellow)) fellow.rounds = 0;
  fellow.heard_at = env_.now;
}

void LargeProbes::lost(Address loop) {
  if (const auto found = fellows_.find(loop); found != fellows_.end()) found->second.awaits_large = true;
}

void LargeProbes::begin_round(const std::set<Address>& fellows, const std::set<Address>& doubted) {
  std::erase_if(fellows_, [&](const auto& item) { return !fellows.contains(item.first); });
  std::vector<Address> unproven;
  for (const Address loop : fellows) {
    Fellow& fellow = fellows_[loop];
    fellow.awaits_large |= std::exchange(fellow.awaits_small, true);
    // A slow link is no fault.
    if (fellow.awaits_large && is_heard(fellow) && !env_.peers.is_in_transit(loop, env_.now)) {
      unproven.push_back(loop);
    } else {
      fellow.rounds = 0;
    }
  }
  if (!span_nodes(unproven)) unproven.clear();
  for (const Address loop : unproven) {
    const bool sends = !doubted.contains(loop);
    if (sends) env_.send(loop, wire::LargeProbe{std::string(kPaddingBytes, ' ')});
    if (unsigned& rounds = fellows_[loop].rounds; sends || rounds > 0) ++rounds;
  }
  std::erase_if(unproven, [this](Address loop) { return fellows_[loop].rounds < kRoundsToFail; });
  fail_ = span_nodes(unproven);
}

}  // namespace metalog
