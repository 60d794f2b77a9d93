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
  if (!may_have_grown || tip_.index() == MetaIndex()) return;
  std::ranges::copy_if(configured, std::back_inserter(awaited_),
                       [](const Member& member) { return member.role == Role::kStorage; });
}

bool Consent::vouch(const std::vector<Address>& replicas) const {
  size_t counted = 0;
  size_t answered = 0;
  for (const Address replica : replicas) {
    const auto found = consenting_.find(replica);
    if (found == consenting_.end()) continue;
    ++answered;
    counted += found->second ? 1 : 0;
  }
  return counted > placement_.f || answered == replicas.size();
}

bool Consent::consents(const Member& node) const {
  for (uint8_t loop = 0; loop < node.loops; ++loop) {
    if (!consenting_.contains(node.address(loop))) return false;
  }
  return true;
}

void Consent::on_answer(Address loop, const wire::Seen& seen) {
  if (!tip_.has(seen.applied) || !tip_.has(seen.anchored)) {
    consenting_.erase(loop);
    if (!std::exchange(refused_, true)) env_.log(Severity::kWarning, obstacle());
    return;
  }
  const bool counts = seen.anchored.index > MetaIndex() || tip_.index() == MetaIndex();
  if (!consenting_.emplace(loop, counts).second) return;
  std::erase_if(awaited_, [this](const Member& node) { return consents(node); });
  given_ =
      awaited_.empty() && std::ranges::any_of(placement_.replicas, std::bind_front(&Consent::vouch, this));
}

std::string Consent::obstacle() const {
  if (refused_) {
    return "a storage node has seen entries of the metalog that this sequencer lacks, so its folder is "
           "empty, old or "
           "restored: start any other sequencers, put back its newest folder, or finish the restore. Keep "
           "the "
           "storage nodes' folders";
  }
  if (!awaited_.empty()) {
    return text(
        "its file names sequencers that its metalog lacks, so it waits for every storage node of the "
        "file, such as ",
        awaited_.front().name,
        ", to confirm that its metalog is the newest: start "
        "those and the other sequencers, and take nodes that aren't members out of the file");
  }
  return text("it waits for ", placement_.f + 1,
              " replicas of a shard to confirm that its metalog is the newest: start the storage nodes",
              tip_.index() == MetaIndex() ? "" : ". One with an empty folder counts only if all are up");
}

}  // namespace metalog::raft
