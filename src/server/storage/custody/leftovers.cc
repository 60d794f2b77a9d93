#include "server/storage/custody/leftovers.h"

#include <algorithm>

namespace metalog::storage {

Leftovers::Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<UnfitShard> unfit)
    : check_(env, feed, env.boot),
      read_back_(env, feed),
      unplaced_(std::move(unplaced)),
      unfit_(std::move(unfit)) {
  CHECK(!unplaced_.empty() || !unfit_.empty());
  env.log(Severity::kWarning, problem());
}

bool Leftovers::receive(Address from, const Message& message) {
  read_back_.receive(from, message);
  const std::optional<SpareCheck::Answer> answer = check_.answer_in(message);
  if (!answer || !are_spare(*answer)) return false;
  for (const ShardId shard : unplaced_) read_back_.require(shard, kWholeLog);
  for (const UnfitShard& unfit : unfit_) read_back_.require(unfit.shard, {Offset(), unfit.base});
  return read_back_.has_passed();
}

std::vector<ShardId> Leftovers::take_spare(Address from, const Message& message) {
  CHECK(unplaced_.empty());
  read_back_.receive(from, message);
  const std::optional<SpareCheck::Answer> answer = check_.answer_in(message);
  std::vector<ShardId> spare;
  if (!answer) return spare;
  for (const UnfitShard& unfit : unfit_) {
    if (!answer->is_spare(unfit.shard, CopyState::kFailed)) continue;
    read_back_.require(unfit.shard, {Offset(), unfit.base});
    if (read_back_.has_passed(unfit.shard)) spare.push_back(unfit.shard);
  }
  for (const ShardId shard : spare) forget(shard);
  return spare;
}

void Leftovers::forget(ShardId shard) {
  std::erase_if(unfit_, [&](const UnfitShard& unfit) { return unfit.shard == shard; });
  read_back_.withdraw(shard);
}

bool Leftovers::are_spare(const SpareCheck::Answer& answer) const {
  // A replica that is absent may be the one whose folder this is.
  const auto is_whole = [&](ShardId shard) {
    return answer.is_spare(shard, CopyState::kSound) && answer.has_all_replicas(shard);
  };
  const auto is_safe_elsewhere = [&](const UnfitShard& unfit) {
    return answer.is_spare(unfit.shard, CopyState::kFailed);
  };
  return std::ranges::all_of(unplaced_, is_whole) && std::ranges::all_of(unfit_, is_safe_elsewhere);
}

std::string Leftovers::problem() const {
  if (unplaced_.empty()) {
    return text("its copy of shard ", unfit_.front().shard, " ", unfit_.front().flaw,
                ": it waits until another replica is healthy, and then copies what it lacks",
                read_back_.problem());
  }
  return text(
      "its folder has shard ", unplaced_.front(),
      ", which isn't placed here, and may be another node's folder: it waits until that shard has all "
      "its replicas elsewhere",
      read_back_.problem());
}

}  // namespace metalog::storage
