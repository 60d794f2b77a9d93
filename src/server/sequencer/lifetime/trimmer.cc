#include "server/sequencer/lifetime/trimmer.h"

#include <algorithm>
#include <map>
#include <set>

namespace metalog {
namespace {

// Each trim disturbs caches and each forgetting is kept for a while, so a long age has few of them.
constexpr int kTrimsPerAge = 64;

// A loop's report, and how many live copies there are, at most, of what it holds.
struct Holder {
  const std::vector<wire::KeptBytes>* kept = nullptr;
  uint64_t copies = 0;
};

std::set<Address> lagging_loops(const State& tip, const Progress& progress) {
  std::set<Address> loops;
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    for (const Address replica : tip.shard(shard).replicas) {
      if (progress.grade(shard, replica).copy < Copy::kRecent) loops.insert(replica);
    }
  }
  return loops;
}

// Figures from before `removed_at` may count a replica that has gone, beside the one that took its place.
std::map<Address, Holder> live_holders(const State& tip, const Progress& progress, MetaIndex removed_at,
                                       const std::set<Address>& except) {
  std::map<Address, Holder> holders;
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    std::vector<Address> live = tip.shard(shard).replicas;
    std::erase_if(live, [&](Address replica) { return !progress.live(replica) || except.contains(replica); });
    for (const Address replica : live) {
      Holder& holder = holders[replica];
      holder = {&progress.loop(replica).kept, std::max<uint64_t>(holder.copies, live.size())};
    }
  }
  std::erase_if(holders,
                [&](const auto& holder) { return progress.loop(holder.first).kept_as_of < removed_at; });
  return holders;
}

// The least that one replica of the log takes from `before` on.
uint64_t bytes_from(SeqNum before, const std::map<Address, Holder>& holders) {
  uint64_t bytes = 0;
  for (const auto& [address, holder] : holders) {
    const auto point = std::ranges::lower_bound(*holder.kept, before, {}, &wire::KeptBytes::before);
    if (point != holder.kept->end()) bytes += point->bytes / holder.copies;
  }
  return bytes;
}

}  // namespace

entry::Trim Trimmer::trim() {
  const Retention& retention = tip_.policy().retention;
  entry::Trim trim{.before = std::max({tip_.trims().before, before_by_size(retention.size_bytes),
                                       before_by_age(retention.age, trimmed_ms_)})};
  trim.forget_before = std::min(trim.before, before_by_age(retention.forget_age, forgot_ms_));
  return trim;
}

SeqNum Trimmer::before_by_age(Duration age, uint64_t& last_ms) const {
  const uint64_t now_ms = timekeeper_.served_ms();
  const auto age_ms = static_cast<uint64_t>(age / 1ms);
  if (age <= 0s || now_ms < age_ms || now_ms - last_ms < age_ms / kTrimsPerAge) return SeqNum(1);
  last_ms = now_ms;
  return tip_.last_by(now_ms - age_ms) + 1;
}

void Trimmer::note_removals() {
  uint64_t removals = 0;
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard)
    removals += tip_.shard(shard).last_removal.value;
  if (std::exchange(removals_, removals) != removals) removed_at_ = tip_.index();
}

// Disks free trimmed records late, so trimming until they shrink would overshoot. The loops say instead what
// they would need after a trim, and this is the highest point that surely leaves the size.
SeqNum Trimmer::before_by_size(uint64_t size_bytes) {
  if (size_bytes == 0) return SeqNum(1);
  note_removals();
  // No choice of loops gives too much. One that lags counts as a copy and adds few bytes, but without it some
  // shards may have no copy.
  const auto all = live_holders(tip_, progress_, removed_at_, {});
  const auto up_to_date = live_holders(tip_, progress_, removed_at_, lagging_loops(tip_, progress_));
  SeqNum low = tip_.trims().before;
  for (SeqNum high = tip_.tail() + 1; low < high;) {
    const SeqNum middle = high - (high - low) / 2;
    if (std::max(bytes_from(middle, all), bytes_from(middle, up_to_date)) >= size_bytes) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

}  // namespace metalog
