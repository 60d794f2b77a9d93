// The part of Admission that decides who may use the reserve of a tenant's quota.
#include "common/wire/workflow.h"
#include "server/storage/replica/admission.h"

namespace metalog::storage {

// The reserve is for work that has begun, and so can give its bytes back by ending: held tags, workflows that
// go without a hold, and their children, whose start also has the parent's tag.
std::optional<Ruling> Admission::rule_on_quota(const Proposal& proposal) {
  const Ruling refusal{Ruling::Kind::kAnswer, {.status = wire::AppendStatus::kOverQuota}};
  if (proposal.conditions.room != wire::QuotaRoom::kReserve) return refusal;
  const auto has_further_tag = [](const RecordView& record) { return !record.also.empty(); };
  if (proposal.is_start() && std::ranges::any_of(proposal.records, has_further_tag)) return std::nullopt;
  Hold hold;
  Lookup lookup = history_.hold(proposal.tag, hold);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  if (replica_log_.hold_changes().will_be_held(proposal.tag, hold.state() == HoldState::kHeld))
    return std::nullopt;
  std::optional<wire::ShardAppendReply> input;
  SeqNum trimmed;
  lookup = find_id(proposal.tag, wire::kInputId, proposal.records[0], input, trimmed);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  return input ? std::nullopt : std::optional(refusal);
}

}  // namespace metalog::storage
