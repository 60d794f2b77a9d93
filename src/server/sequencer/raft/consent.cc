#include "server/sequencer/raft/consent.h"

#include <algorithm>

namespace metalog::raft {

Consent::Consent(Env& env, State tip, const std::function<entry::Founding()>& founding,
                 const std::vector<Member>& configured)
    : env_(env),
      tip_(std::move(tip)),
      placement_(tip_.index() == MetaIndex() ? founding()
                                             : entry::Founding{.f = static_cast<uint8_t>(tip_.f())}) {
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard)
    placement_.replicas.push_back(tip_.shard(shard).replicas);
  const bool may_have_grown = std::ranges::any_of(configured, [&](const Member& member) {
    return member.role == Role::kSequencer && tip_.member_at(member.address()) == nullptr;
  });
  if (!may_have_grown) return;
  const auto is_removed = [&](Address replica) {
    return std::ranges::none_of(
        configured, [&](const Member& member) { return member.address() == with_loop(replica, 0); });
  };
  for (std::vector<Address>& replicas : placement_.replicas)
    doubts_replicas_ |= std::erase_if(replicas, is_removed) > 0;
}

void Consent::on_answer(Address loop, const wire::Seen& seen) {
  if (!tip_.has(seen.applied) || !tip_.has(seen.anchored)) {
    consenting_.erase(loop);
    if (!std::exchange(refused_, true)) env_.log(Severity::kWarning, obstacle());
    return;
  }
  if (!consenting_.insert(loop).second) return;
  given_ = std::ranges::any_of(placement_.replicas, [&](const std::vector<Address>& replicas) {
    return std::ranges::count_if(replicas, [&](Address replica) { return consenting_.contains(replica); }) >
           placement_.f;
  });
}

std::string Consent::obstacle() const {
  if (refused_) {
    return "a storage node has seen entries of the metalog that this sequencer lacks, so its folder is "
           "empty, old or "
           "restored: start any other sequencers, put back its newest folder, or finish the restore. Keep "
           "the "
           "storage nodes' folders";
  }
  return text("it waits for ", placement_.f + 1,
              " replicas of a shard to confirm that its metalog is the newest: start the storage nodes",
              doubts_replicas_
                  ? ", and the other sequencers of its file. Nodes that the file lacks don't count"
                  : "");
}

}  // namespace metalog::raft
