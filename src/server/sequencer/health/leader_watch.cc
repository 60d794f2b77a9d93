#include "server/sequencer/health/leader_watch.h"

namespace metalog {
namespace {

constexpr Duration kTimingInterval = 10ms;

}  // namespace

bool LeaderWatch::receive(Address from, const Message& message) {
  if (role_of(from) != Role::kSequencer) return false;
  if (const auto reply = message.as<TimingReply>()) {
    delays_.note(from, reply->sent.age(env_.now));
    jitter_watch_.note(from, reply->sent.age(env_.now));
    return true;
  }
  if (const auto jitters = message.as<Jitters>()) return jitter_watch_.on_jitters(from, *jitters), true;
  const auto timing = message.as<Timing>();
  if (!timing) return false;
  env_.send(from, TimingReply{timing->sent});
  std::erase(critics_, from);
  if (raft_.serving() && timing->slow_in == raft_.log().term()) critics_.push_back(from);
  return true;
}

// Those that are quicker make a majority with this one.
bool LeaderWatch::is_slow(Address sequencer) const {
  const std::vector<Address>& all = raft_.sequencers();
  return sequencer != env_.self && delays_.count_quicker(sequencer, all) + 1 >= raft::majority_of(all.size());
}

void LeaderWatch::judge() {
  if (clock_.now() - leader_since_ >= Delays::kMemory)
    excused_ = excused_ && !delays_.keeps_up(leader_, raft_.sequencers());
  slow_ = is_slow(leader_);
}

// A critic has a quick round trip to some follower, so it isn't slow itself.
void LeaderWatch::pass_the_lead() {
  for (const Address critic : std::exchange(critics_, {})) {
    if (!raft_.resign(critic)) continue;
    return env_.log(Severity::kWarning, "passes the lead on: it is slower than the other sequencers");
  }
}

Time LeaderWatch::poll() {
  if (std::exchange(leader_, raft_.leader()) != leader_) {
    excused_ = std::exchange(slow_, false) && !is_slow(leader_);
    leader_since_ = clock_.now();
  }
  if (delays_.advance()) judge();
  jitter_watch_.poll();
  if (!raft_.serving()) critics_.clear();
  if (critics_.size() >= raft::majority_of(raft_.sequencers().size())) pass_the_lead();

  if (clock_.now() >= busy_until_) return kNever;
  if (clock_.now() < time_at_) return time_at_;
  for (const Address sequencer : raft_.sequencers()) {
    if (sequencer == env_.self) continue;
    const bool complains = sequencer == leader_ && slow_ && !excused_;
    env_.send(sequencer, Timing{wire::Timestamp::of(env_.now), complains ? raft_.log().term() : Term()});
  }
  return time_at_ = clock_.now() + kTimingInterval;
}

}  // namespace metalog
