#include "server/sequencer/raft/consent.h"

#include <algorithm>

namespace metalog::raft {

Consent::Consent(Env& env, State tip, const std::vector<Member>& configured,
                 const std::set<std::string>& excused)
    : env_(env), tip_(std::move(tip)), excused_(excused) {
  std::ranges::copy_if(tip_.index() == MetaIndex() ? configured : tip_.members(), std::back_inserter(asked_),
                       [](const Member& member) { return member.role == Role::kStorage; });
}

void Consent::on_answer(Address loop, const wire::Seen& seen) {
  Answer& answer = answers_[loop];
  if (tip_.has(seen.applied) && tip_.has(seen.anchored)) {
    answer = seen.anchored.index > MetaIndex() || is_unused(loop) ? Answer::kConsents : Answer::kEmpty;
  } else if (std::exchange(answer, Answer::kRefuses) != Answer::kRefuses) {
    env_.log(Severity::kWarning, obstacle());
  }
}

bool Consent::is_unused(Address loop) const {
  if (tip_.tail() == SeqNum()) return true;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    if (tip_.shard(id).has_replica(loop)) return false;
  }
  return tip_.boot_of(loop) == BootId{};
}

Consent::Answer Consent::answer_of(const Member& node) const {
  Answer answer = Answer::kConsents;
  for (uint8_t loop = 0; loop < node.loops; ++loop) {
    const auto found = answers_.find(node.address(loop));
    answer = std::max(answer, found == answers_.end() ? Answer::kSilent : found->second);
  }
  return answer;
}

const Member* Consent::first_lacking() const {
  const auto found = std::ranges::find_if(asked_, [this](const Member& node) {
    return answer_of(node) != Answer::kConsents && (is_refused() || !excused_.contains(node.name));
  });
  return found == asked_.end() ? nullptr : &*found;
}

bool Consent::is_refused() const {
  return std::ranges::any_of(answers_, [](const auto& item) { return item.second == Answer::kRefuses; });
}

std::string Consent::refuser() const {
  const auto found =
      std::ranges::find(asked_, Answer::kRefuses, [this](const Member& node) { return answer_of(node); });
  return found == asked_.end() ? "a storage node" : "storage node " + found->name;
}

std::string Consent::obstacle() const {
  if (is_refused()) {
    const std::optional<IncarnationId> restore = tip_.lineage().restore();
    return text(
        refuser(),
        " has seen entries of the metalog that this sequencer lacks, so the sequencer's folder is empty, old "
        "or restored: start any other sequencers, put back its newest folder, or finish the restore",
        restore ? text(" with `--join ", format_restore_id(*restore), '`') : "",
        ". Keep the storage nodes' folders");
  }
  const Member* node = first_lacking();
  if (node == nullptr) return "";
  const bool is_empty = answer_of(*node) == Answer::kEmpty;
  return text("it waits for every storage node to confirm that its metalog is the newest: ",
              is_empty ? node->name + " can't, since its folder is empty or damaged. If"
                       : text("start the storage nodes. If ", node->name, " is dead, and"),
              " this sequencer's folder is no old copy, run `metalog member excuse ", node->name, '`');
}

}  // namespace metalog::raft
