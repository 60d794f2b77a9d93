#include "server/sequencer/placement/refiller.h"

#include <algorithm>
#include <set>

#include "server/ordering/copies.h"
#include "server/sequencer/placement/mover.h"

namespace metalog {
namespace {

// By then the loops of the last round, which may have been another leader's, are silent or copying.
constexpr Duration kRoundInterval = 1s;

}  // namespace

void Refiller::poll() {
  if (clock_.now() - round_began_ < kRoundInterval) return;
  round_began_ = clock_.now();
  std::map<Address, std::vector<ShardId>> waiting;
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    for (const Address replica : tip_.shard(shard).replicas) {
      if (progress_.loop(replica).would_fit && progress_.live(replica)) waiting[replica].push_back(shard);
    }
  }
  // A loop would otherwise copy shards that are about to leave it.
  if (waiting.empty() || !Mover(clock_, tip_, progress_).settled()) return;

  std::set<ShardId> taken;
  for (const auto& [loop, shards] : waiting) {
    const auto can_do_without = [&, loop = loop](ShardId shard) {
      const auto is_live_copy = [](const Grade& other) { return other.is_live() && other.is_sound_copy(); };
      const size_t full_copies = progress_.count(shard, is_live_copy, loop);
      return !taken.contains(shard) && is_spare(CopyState::kSound, full_copies, tip_.f());
    };
    if (!std::ranges::all_of(shards, can_do_without)) continue;
    taken.insert(shards.begin(), shards.end());
    env_.send(loop, wire::Refill{tip_.boot_of(loop)});
  }
}

}  // namespace metalog
