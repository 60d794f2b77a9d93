#include "server/engine/doubts.h"

namespace metalog::engine {

uint64_t Doubts::bytes_of(TenantId tenant) const {
  const auto found = bytes_.find(tenant);
  return found == bytes_.end() ? 0 : found->second;
}

void Doubts::add(const Attempt& attempt) {
  if (digests_.size() >= kMostKept) return charge_(attempt.tenant, attempt.size_bytes);
  const auto [found, is_new] = doubts_.try_emplace(attempt.digest, Doubt{attempt});
  if (is_new) bytes_[attempt.tenant] += attempt.size_bytes;
  Doubt& doubt = found->second;
  const Offset ordered_before = std::min(doubt.newest.ordered_before, attempt.ordered_before);
  doubt.newest = attempt;
  doubt.newest.ordered_before = ordered_before;
  doubt.ends_at = kNever;
  doubt.tokens.push_back(attempt.token);
  doubt.unanswered.insert(attempt.token);
  digests_[attempt.token] = attempt.digest;
}

// A refusal speaks only for the copy that met it.
void Doubts::on_answer(Token token, wire::AppendStatus status, const EpochOffset& epoch_offset) {
  const auto digest = digests_.find(token);
  if (digest == digests_.end() || status > wire::AppendStatus::kConflict) return;
  Doubt& doubt = doubts_.at(digest->second);
  if (status != wire::AppendStatus::kAppended) return void(doubt.unanswered.erase(token));
  if (!doubt.place || doubt.place->epoch < epoch_offset.epoch) doubt.place = epoch_offset;
}

std::optional<bool> Doubts::judge(Doubt& doubt, const ShardState& shard, Time now) {
  const Attempt& attempt = doubt.newest;
  if (doubt.place) {
    const Verdict verdict = shard.judge(*doubt.place);
    if (verdict != Verdict::kDead) return verdict == Verdict::kOrdered ? std::optional(true) : std::nullopt;
    if (doubt.place->epoch >= attempt.epoch) return false;
  }
  const Offset first = attempt.ordered_before;
  const bool has_grown =
      shard.ordered.length > first && (first < shard.known_from() || shard.epoch_at(first) <= attempt.epoch);
  // A primary that stays in office takes the appends of its earlier epochs too.
  if (has_grown || doubt.is_answered() || shard.epoch > attempt.epoch)
    doubt.ends_at = std::min(doubt.ends_at, now + kPatience);
  return now < doubt.ends_at ? std::nullopt : std::optional(has_grown && !doubt.is_answered());
}

void Doubts::review(const State& state, Time now) {
  for (auto next = doubts_.begin(); next != doubts_.end();) {
    const auto own = next++;
    Doubt& doubt = own->second;
    const std::optional<bool> is_stored = judge(doubt, state.shard(doubt.newest.shard), now);
    if (!is_stored) continue;
    if (*is_stored) charge_(doubt.newest.tenant, doubt.newest.size_bytes);
    if ((bytes_[doubt.newest.tenant] -= doubt.newest.size_bytes) == 0) bytes_.erase(doubt.newest.tenant);
    for (const Token token : doubt.tokens) digests_.erase(token);
    doubts_.erase(own);
  }
}

void Doubts::charge_all_that_may_be_stored() {
  for (const auto& [digest, doubt] : std::exchange(doubts_, {})) {
    if (doubt.place || !doubt.is_answered()) charge_(doubt.newest.tenant, doubt.newest.size_bytes);
  }
  digests_.clear();
  bytes_.clear();
}

}  // namespace metalog::engine
