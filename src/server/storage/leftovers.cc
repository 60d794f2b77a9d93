#include "server/storage/leftovers.h"

#include <algorithm>

namespace metalog::storage {

Leftovers::Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<UnfitShard> unfit)
    : asker_(env, feed), unplaced_(std::move(unplaced)), unfit_(std::move(unfit)) {
  CHECK(!unplaced_.empty() || !unfit_.empty());
  env.log(Severity::kWarning, problem());
}

bool Leftovers::are_spare(const wire::AdminReply& reply) const {
  const auto status = asker_.status_in(reply);
  if (!status) return false;
  const std::vector<wire::ShardStatus>& shards = status->shards;
  const auto is_whole = [&](ShardId id) {
    return id < shards.size() && !shards[id].under_replicated && full_copies(shards[id]) > status->f;
  };
  // A loop that waits is silent, so it isn't among the full copies. If it asked for more than one, two such
  // loops could wait for each other.
  const auto is_safe_elsewhere = [&](const UnfitShard& unfit) {
    return unfit.shard < shards.size() && full_copies(shards[unfit.shard]) > 0;
  };
  return std::ranges::all_of(unplaced_, is_whole) && std::ranges::all_of(unfit_, is_safe_elsewhere);
}

std::string Leftovers::problem() const {
  if (unplaced_.empty()) {
    return text("its copy of shard ", unfit_.front().shard, " ", unfit_.front().flaw,
                ": it waits until another replica is healthy, and then copies that");
  }
  return text(
      "its folder has shard ", unplaced_.front(),
      ", which isn't placed here, and may be another node's folder: it waits until that shard has all "
      "its replicas elsewhere");
}

}  // namespace metalog::storage
