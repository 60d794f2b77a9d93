#include "server/sequencer/founding_check.h"

#include "common/wire/connectivity.h"

namespace metalog {

std::string founding_dispute(Bytes source, const SequencerOptions& options, size_t shards, size_t f) {
  if (options.shards == shards && options.f == f) return {};
  return text(source, " has shards = ", options.shards, " and f = ", int{options.f},
              ", but the cluster keeps the ", "shards = ", shards, " and f = ", f,
              " that it was founded with: put those back");
}

void FoundingCheck::poll(const State& state) {
  if (env_.now < check_at_) return;
  const Member* self = state.member_at(env_.self);
  if (self == nullptr) return;
  check_at_ = env_.now + wire::kPresenceInterval;
  const wire::Presence presence{
      .loop = env_.self,
      .mistake = founding_dispute(self->name + "'s configuration", options_, state.shard_count(), state.f())};
  if (presence.mistake.empty()) return;
  if (!std::exchange(logged_, true)) env_.log(Severity::kWarning, presence.mistake);
  for (const Member& member : state.members()) {
    if (member.role == Role::kSequencer) env_.send(member.address(), presence);
  }
}

}  // namespace metalog
