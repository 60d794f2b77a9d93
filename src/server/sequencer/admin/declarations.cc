#include "server/sequencer/admin/declarations.h"

#include <algorithm>

#include "common/base/text.h"

namespace metalog {

Duration window_in_effect(const State& state, Duration own) {
  for (const auto& [boot, window] : state.declared_windows()) own = std::max(own, window);
  return own;
}

std::optional<std::string> window_dispute(const State& state) {
  const Duration longest = window_in_effect(state, {});
  for (const auto& [boot, window] : state.declared_windows()) {
    if (const Member* member = state.member_at(boot.address); member != nullptr && window < longest) {
      return text(
          "retention.ids differs (", member->name,
          " has a shorter one), and the sequencers' longest applies until all are restarted with the same");
    }
  }
  return std::nullopt;
}

bool Declarations::lacks_window(const entry::Boot& boot) const {
  return std::ranges::count(raft_.tip().declared_windows(), boot, &entry::WindowDeclaration::boot) == 0;
}

bool Declarations::declared(const entry::Boot& boot) const {
  const entry::Declaration* known = raft_.tip().policies().declared_by(boot.address);
  return known != nullptr && known->boot == boot;
}

bool Declarations::awaited(const raft::Follower& follower) const {
  return follower.member && raft_.followers().responsive(follower) &&
         (!declared({follower.address, follower.boot}) || lacks_window({follower.address, follower.boot}));
}

void Declarations::poll() {
  const entry::Boot self{env_.self, env_.boot};
  if (!declared(self)) raft_.propose(entry::Declaration{self, own_});
  if (lacks_window(self)) raft_.propose(entry::WindowDeclaration{self, own_window_});
  for (const raft::Follower& follower : raft_.followers().all()) {
    if (awaited(follower)) env_.send(follower.address, PolicyRequest{});
  }
}

// A late reply from an earlier boot would bring back what the file said then.
bool Declarations::is_current(const entry::Boot& boot) const {
  return role_of(boot.address) == Role::kSequencer && raft_.tip().boot_of(boot.address) == boot.id &&
         raft_.tip().member_at(boot.address) != nullptr;
}

void Declarations::on_reply(Address from, const PolicyReply& reply) {
  const entry::Boot boot{from, reply.boot};
  if (is_current(boot) && !declared(boot)) raft_.propose(entry::Declaration{boot, reply.policy});
}

void Declarations::on_reply(Address from, const WindowReply& reply) {
  const entry::Boot boot{from, reply.boot};
  if (is_current(boot) && lacks_window(boot)) raft_.propose(entry::WindowDeclaration{boot, reply.window});
}

bool Declarations::up_to_date() const {
  return std::ranges::none_of(raft_.followers().all(),
                              [this](const raft::Follower& follower) { return awaited(follower); });
}

}  // namespace metalog
