#include "server/sequencer/health/presence.h"

#include <algorithm>

#include "server/sequencer/admin/founding_check.h"

namespace metalog {
namespace {

constexpr Duration kProbeInterval = wire::kPresenceInterval / 2;
constexpr Duration kUnreachableAfter = 4 * kProbeInterval;

}  // namespace

std::optional<Member> moved_self(const Env& env, const SequencerOptions& options, const State& state) {
  const Member* self = state.member_at(env.self);
  if (self == nullptr) return std::nullopt;
  const auto configured = std::ranges::find(options.members, self->name, &Member::name);
  if (configured == options.members.end() || configured->endpoint == self->endpoint) return std::nullopt;
  Member moved = *self;
  moved.endpoint = configured->endpoint;
  return moved;
}

void SequencerPresence::hear(Address from) {
  const auto found = role_of(from) == Role::kSequencer ? heard_at_.find(from) : heard_at_.end();
  if (found == heard_at_.end()) return;
  if (clock_.now() - std::exchange(found->second, clock_.now()) >= kUnreachableAfter) poll_at_ = {};
}

const wire::Presence* SequencerPresence::poll() {
  if (clock_.now() < poll_at_) return nullptr;
  const State& state = raft_.log().committed();
  const Member* self = state.member_at(env_.self);
  if (self == nullptr) return nullptr;
  poll_at_ = clock_.now() + kProbeInterval;
  env_.advertise(state.members());
  std::erase_if(heard_at_,
                [&](const auto& item) { return std::ranges::count(raft_.sequencers(), item.first) == 0; });
  for (const Address sequencer : raft_.sequencers()) {
    if (sequencer == env_.self) continue;
    heard_at_.try_emplace(sequencer, clock_.now());
    env_.send(sequencer, wire::Probe{MetaIndex::max()});
  }
  if ((raft_.leading() || !raft_.has_leader()) && moved_self(env_, options_, state)) greet_members(state);
  tell(*self);
  return &told_;
}

// They know only its old address, but they use any connection that it opens.
void SequencerPresence::greet_members(const State& state) {
  for (const Member& member : state.members()) {
    if (member.role == Role::kSequencer) continue;
    env_.introduce(member);
    for (uint8_t loop = 0; loop < member.loops; ++loop)
      env_.send(member.address(loop), wire::Probe{MetaIndex::max()});
  }
}

void SequencerPresence::tell(const Member& self) {
  const State& state = raft_.log().committed();
  told_.unreachable.clear();
  for (const auto& [sequencer, heard_at] : heard_at_) {
    if (clock_.now() - heard_at >= kUnreachableAfter) told_.unreachable.push_back(sequencer);
  }
  const std::string mistake =
      founding_dispute(self.name + "'s configuration", options_, state.shard_count(), state.f());
  if (std::exchange(told_.mistake, mistake) != mistake) env_.log(Severity::kWarning, mistake);
  for (const Address sequencer : raft_.sequencers()) {
    if (sequencer != env_.self) env_.send(sequencer, told_);
  }
}

}  // namespace metalog
