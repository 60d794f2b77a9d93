#include "server/storage/log/repairs.h"

#include <algorithm>
#include <set>

namespace metalog::wal {
namespace {

constexpr size_t kMaxBadBlocks = 256;

bool is_copy(const Batch& batch, const StoredBatch& of) {
  return batch.shard == of.shard && batch.first == of.first && batch.epoch == of.epoch &&
         batch.count == of.count && batch.entries.size() == of.size_bytes;
}

}  // namespace

bool Repairs::report(uint64_t block) {
  const Segment* segment = shared_.catalog.find(block);
  if (segment == nullptr || block == segment->id || blocks_.contains(block)) return true;
  if (blocks_.size() >= kMaxBadBlocks) return false;
  blocks_.emplace(block, BadBlock{segment->id});
  warn(*segment, block);
  return true;
}

void Repairs::on_restored_from_memory(const Segment& segment, uint64_t block) {
  ++patched_total_;
  warn(segment, block);
}

void Repairs::warn(const Segment& segment, uint64_t block) {
  shared_.env.note_damage();
  shared_.env.log(Severity::kWarning,
                  text(file_name(segment.file), " has a bad block at byte ", segment.file_offset(block)));
}

std::optional<SegmentId> Repairs::table_needed() const {
  for (const auto& [block, bad] : blocks_) {
    if (bad.payload.empty()) return bad.segment;
  }
  return std::nullopt;
}

void Repairs::identify(SegmentId segment, const BatchTable& table) {
  for (auto& [block, bad] : blocks_) {
    if (bad.segment != segment || !bad.payload.empty()) continue;
    bad.payload.assign(kPayloadBytes, '\0');
    bad.missing = table.touching(block);
  }
  drop_dead();
}

void Repairs::drop_dead() {
  for (auto& entry : blocks_) {
    BadBlock& bad = entry.second;
    std::erase_if(bad.missing,
                  [&](const StoredBatch& batch) { return !shared_.layout.is_live(batch, bad.segment); });
  }
  list_damage();
}

void Repairs::list_damage() {
  damage_.clear();
  std::set<uint64_t> listed;
  for (const auto& [block, bad] : blocks_) {
    for (const StoredBatch& batch : bad.missing) {
      if (listed.insert(batch.position).second) damage_.push_back({batch.shard, batch.first});
    }
  }
}

void Repairs::restore(const Batch& batch) {
  bool changed = false;
  for (auto& [block, bad] : blocks_) {
    const auto found =
        std::ranges::find_if(bad.missing, [&](const StoredBatch& of) { return is_copy(batch, of); });
    if (found == bad.missing.end()) continue;
    const Location part = part_in(block, found->location());
    batch.entries.copy(&bad.payload[part.position % kPayloadBytes], part.size_bytes,
                       part.position - found->position);
    bad.present.push_back(part);
    bad.missing.erase(found);
    changed = true;
  }
  if (!changed) return;
  list_damage();
  ++shared_.rounds.loads_finished;
}

const char* Repairs::restored(Location part) const {
  const auto found = blocks_.find(block_of(part.position));
  if (found == blocks_.end()) return nullptr;
  const bool is_present = std::ranges::any_of(found->second.present, [&](Location present) {
    return present.position <= part.position && end_of(part) <= end_of(present);
  });
  return is_present ? found->second.payload.data() : nullptr;
}

std::vector<Patch> Repairs::patches() const {
  std::vector<Patch> patches;
  for (const auto& [block, bad] : blocks_) {
    if (bad.payload.empty() || !bad.missing.empty()) continue;
    // A boot scans an unsealed segment, and a patch would end that scan.
    const Segment& segment = shared_.catalog.at(block);
    if (segment.sealed()) patches.push_back({segment, block, bad.payload});
  }
  return patches;
}

std::optional<uint64_t> Repairs::next_bad(uint64_t block) const {
  const auto found = blocks_.lower_bound(block);
  return found != blocks_.end() ? std::optional(found->first) : std::nullopt;
}

void Repairs::withdraw(uint64_t block) {
  blocks_.erase(block);
  list_damage();
  ++shared_.rounds.loads_finished;
}

void Repairs::forget(const Segment& segment) {
  blocks_.erase(blocks_.lower_bound(segment.id), blocks_.lower_bound(segment.end_block()));
}

void Repairs::describe(Health& health) const {
  health.gauge("log_bad_blocks", "Blocks of the log that wait for repair.", blocks_.size());
  health.counter("log_repaired_blocks_total", "Bad blocks of the log that were written anew.",
                 patched_total_);
}

}  // namespace metalog::wal
