#include "server/sequencer/declarations.h"

#include <algorithm>

namespace metalog {

bool Declarations::declared(const entry::Boot& boot) const {
  const entry::Declaration* known = raft_.tip().policies().declared_by(boot.address);
  return known != nullptr && known->boot == boot;
}

bool Declarations::awaited(const raft::Follower& follower) const {
  return follower.member && raft_.followers().responsive(follower) &&
         !declared({follower.address, follower.boot});
}

void Declarations::poll() {
  const entry::Boot self{env_.self, env_.boot};
  if (!declared(self)) raft_.propose(entry::Declaration{self, own_});
  for (const raft::Follower& follower : raft_.followers().all()) {
    if (awaited(follower)) env_.send(follower.address, PolicyRequest{});
  }
}

void Declarations::on_reply(Address from, const PolicyReply& reply) {
  const entry::Boot boot{from, reply.boot};
  // A late reply from an earlier boot would bring back what the file said then.
  if (raft_.tip().boot_of(from) != reply.boot || raft_.tip().member_at(from) == nullptr) return;
  if (role_of(from) == Role::kSequencer && !declared(boot))
    raft_.propose(entry::Declaration{boot, reply.policy});
}

bool Declarations::up_to_date() const {
  return std::ranges::none_of(raft_.followers().all(),
                              [this](const raft::Follower& follower) { return awaited(follower); });
}

}  // namespace metalog
