#include "server/sequencer/health/jitter_watch.h"

#include <algorithm>

#include "common/base/release.h"

namespace metalog {
namespace {

constexpr Duration kPeriod = 1s;
constexpr int kPeriodsInARow = 3;
constexpr int64_t kLeastSamples = 30;
// A single pause must not outweigh a period.
constexpr Duration kLongestSample = 40ms;
// The leader's load alone adds up to half of this.
constexpr Duration kLeastGain = 1ms;
// If the jitter goes with the load of leading, the lead goes round once, and then ever more rarely.
constexpr Duration kShortestRest = 1min;
constexpr Duration kLongestRest = 1h;

// In a small cluster the sequencers share their machines with busier nodes.
bool is_large(const State& state, const Tuning& tuning) {
  return std::cmp_greater_equal(std::ranges::count(state.members(), Role::kStorage, &Member::role),
                                2 * tuning.gateways_from_relays);
}

}  // namespace

void JitterWatch::note(Address peer, Duration round_trip) {
  Samples& samples = samples_[peer];
  const Duration sample = std::min(round_trip, kLongestSample);
  samples = {samples.count + 1, samples.sum + sample, std::min(samples.shortest, sample)};
}

void JitterWatch::on_jitters(Address from, const Jitters& jitters) {
  View& view = views_[from] = {.told_at = clock_.now()};
  for (const Jitter& peer : jitters.peers) view.jitters[peer.sequencer] = peer.jitter_us * 1us;
}

// One that is far away seems steady, since its samples are cut short. It gets no figure.
std::map<Address, Duration> JitterWatch::take_jitters() {
  std::map<Address, Duration> jitters;
  for (const auto& [peer, samples] : std::exchange(samples_, {})) {
    if (samples.count >= kLeastSamples && samples.shortest < kLongestSample / 4)
      jitters[peer] = samples.sum / samples.count - samples.shortest;
  }
  return jitters;
}

// `own_jitter` is the sum of this one's part and the follower's. If they differ by a third of that, this
// one's is twice the follower's.
bool JitterWatch::is_steadier(Address follower, Duration own_jitter) const {
  Duration gains{};
  int64_t count = 0;
  for (const auto& [third, view] : views_) {
    if (!view.jitters.contains(env_.self) || !view.jitters.contains(follower)) continue;
    gains += view.jitters.at(env_.self) - view.jitters.at(follower);
    ++count;
  }
  // The leader's connections are busy, so on those a timing also waits for half a gap between frames, each
  // way.
  const Duration gap = env_.frames.round_trip(follower) / env_.tuning.frames_per_peer;
  return count > 0 && gains / count - gap > std::max(kLeastGain, (own_jitter - gap) / 3);
}

void JitterWatch::judge(const std::map<Address, Duration>& own) {
  const Time now = clock_.now();
  std::erase_if(views_, [&](const auto& item) { return now - item.second.told_at > 2 * kPeriod; });
  std::map<Address, int> before = std::exchange(steadier_periods_, {});
  std::optional<Address> heir;
  for (const auto& [follower, jitter] : own) {
    if (!is_steadier(follower, jitter)) continue;
    const int periods = steadier_periods_[follower] = before[follower] + 1;
    if (periods >= kPeriodsInARow && (!heir || jitter < own.at(*heir))) heir = follower;
  }
  if (!heir || now < passed_at_ + rest_ || !raft_.resign(heir)) return;
  rest_ = now - passed_at_ > 2 * kLongestRest ? kShortestRest
                                              : std::clamp(2 * rest_, kShortestRest, kLongestRest);
  passed_at_ = now;
  env_.log(Severity::kInfo, "passes the lead on: another sequencer's machine answers more steadily");
}

void JitterWatch::poll() {
  if (clock_.now() < period_ends_) return;
  period_ends_ = clock_.now() + kPeriod;
  const std::map<Address, Duration> own = take_jitters();
  const State& state = raft_.log().committed();
  const bool is_on = state.version() >= kThirdClusterVersion && is_large(state, env_.tuning);
  if (is_on && raft_.serving()) return judge(own);
  steadier_periods_.clear();
  if (!is_on || !own.contains(raft_.leader())) return;
  Jitters jitters;
  for (const auto& [peer, jitter] : own) jitters.peers.push_back({peer, static_cast<uint32_t>(jitter / 1us)});
  env_.send(raft_.leader(), jitters);
}

}  // namespace metalog
