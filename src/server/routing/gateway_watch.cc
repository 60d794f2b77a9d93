#include "server/routing/gateway_watch.h"

#include <algorithm>

namespace metalog {
namespace {

constexpr Duration kPeriod = 100ms;
// Fewer answers in a period say little, and moving them would help nobody.
constexpr size_t kLeastAnswers = 16;
// In a period, for each usual round trip that the gateway takes. A queue needs a period or two to drain, and
// by then only some of the relays should have left. Where a whole group is full, the slowest loses most.
constexpr double kChanceToLeave = 0.03;
constexpr double kMostChance = 0.25;
constexpr Duration kShortestAbsence = 4s;
constexpr Duration kReminder = 1s;

}  // namespace

void GatewayWatch::note_answers(Address loop, size_t answers, size_t congested) {
  Answers& of_loop = answers_[loop];
  of_loop.count += answers;
  of_loop.congested += congested;
}

std::vector<Address> GatewayWatch::avoided() const {
  std::vector<Address> loops;
  loops.reserve(avoided_until_.size());
  for (const auto& [loop, until] : avoided_until_) loops.push_back(loop);
  return loops;
}

void GatewayWatch::inform(Address engine) {
  if (informed_.insert(engine).second) env_.send(engine, wire::AvoidGateways{env_.self, avoided()});
}

std::map<Address, double> GatewayWatch::find_full() const {
  std::vector<Duration> round_trips;
  for (const auto& [loop, answers] : answers_) {
    if (answers.count >= kLeastAnswers) round_trips.push_back(env_.frames.round_trip(loop));
  }
  if (round_trips.empty()) return {};
  const auto median = round_trips.begin() + (std::ssize(round_trips) - 1) / 2;
  std::ranges::nth_element(round_trips, median);
  std::map<Address, double> full;
  const Duration usual = std::max(*median, env_.tuning.least_timeout);
  for (const auto& [loop, answers] : answers_) {
    const double slowness = env_.frames.round_trip(loop) / (1.0 * usual);
    if (answers.count >= kLeastAnswers && (slowness > 2 || 4 * answers.congested > answers.count))
      full[loop] = slowness;
  }
  // Then the load is too much for all, or the queue is this relay's own.
  if (2 * full.size() > round_trips.size()) full.clear();
  return full;
}

// One member of the group must remain.
void GatewayWatch::leave(Address loop, const State& state) {
  const auto is_avoided = [&](Address member) { return member == loop || avoided_until_.contains(member); };
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    const ShardState& group = state.shard(shard);
    if (!group.has_replica(loop) || !std::ranges::all_of(group.replicas, is_avoided)) continue;
    for (const Address member : group.replicas) avoided_until_.erase(member);
  }
  avoided_until_[loop] = env_.now + env_.random.between(kShortestAbsence, 4 * kShortestAbsence);
  informed_.clear();
}

bool GatewayWatch::poll(const State& state) {
  if (env_.now < period_ends_) return false;
  period_ends_ = env_.now + kPeriod;
  if (std::erase_if(avoided_until_, [&](const auto& item) { return item.second <= env_.now; }) > 0 ||
      env_.now >= inform_again_at_) {
    informed_.clear();
    inform_again_at_ = env_.now + kReminder;
  }
  std::map<Address, double> full = find_full();
  for (const auto& [loop, slowness] : full) {
    if (were_full_.contains(loop) && !avoided_until_.contains(loop) &&
        env_.random.chance(std::min(kChanceToLeave * slowness, kMostChance)))
      leave(loop, state);
  }
  were_full_ = std::move(full);
  answers_.clear();
  return true;
}

}  // namespace metalog
