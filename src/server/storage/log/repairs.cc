#include "server/storage/log/repairs.h"

#include <algorithm>

namespace metalog::wal {
namespace {

constexpr size_t kWindowBlocks = 8 * kMiB / kBlockBytes;
constexpr size_t kBlocksPerTurn = 128;
// Blocks whose batches no peer gives, or that can't be written, make way for others after this long.
constexpr Duration kPatience = 5s;
constexpr const char* kIsMissing = "is missing: it is fetched from peers, unless it is put back";

bool is_copy(const Batch& batch, const StoredBatch& of) {
  return batch.epoch == of.epoch && batch.count == of.count && batch.entries.size() == of.size_bytes;
}

}  // namespace

Repairs::Repairs(Shared& shared, const std::vector<Segment>& lost) : shared_(shared) { set_lost(lost); }

void Repairs::report(uint64_t block) {
  const Segment* segment = shared_.catalog.find(block);
  if (segment == nullptr || block == segment->id || is_bad(block)) return;
  if (!is_bad(block - 1)) warn(*segment, text("has a bad block at byte ", segment->file_offset(block)));
  waiting_.add({block, block + 1});
}

std::optional<SegmentId> Repairs::set_lost(const std::vector<Segment>& lost) {
  std::set<SegmentId> back = std::exchange(lost_, {});
  for (const Segment& segment : lost) {
    CHECK(segment.sealed());
    lost_.insert(segment.id);
    if (back.erase(segment.id) > 0) continue;
    warn(segment, kIsMissing);
    report_all(segment);
  }
  // Such a file takes the place of the mended part, and has yet to be read.
  for (const SegmentId segment : back) report_all(shared_.catalog.at(segment));
  return back.empty() ? std::nullopt : std::optional(*back.begin());
}

void Repairs::report_all(const Segment& segment) {
  waiting_.add({segment.id + 1, segment.end_block()});
  for (auto at = window_.lower_bound(segment.id); at != window_.lower_bound(segment.end_block()); ++at)
    waiting_.subtract({at->first, at->first + 1});
}

void Repairs::on_restored_from_memory(const Segment& segment, uint64_t block) {
  ++patched_total_;
  warn(segment, text("has a bad block at byte ", segment.file_offset(block)));
}

void Repairs::warn(const Segment& segment, const std::string& what) {
  shared_.env.note_damage();
  shared_.env.log(Severity::kWarning, text(file_name(segment.file), " ", what));
}

std::optional<uint64_t> Repairs::next_waiting(uint64_t block) const {
  const auto found = waiting_.lower_bound({block, block + 1});
  return found != waiting_.end() ? std::optional(std::max(found->lower(), block)) : std::nullopt;
}

std::optional<SegmentId> Repairs::table_needed() const {
  if (waiting_.empty() || window_.size() >= kWindowBlocks) return std::nullopt;
  return shared_.catalog.at(next_waiting(admit_from_).value_or(waiting_.begin()->lower())).id;
}

void Repairs::admit(const BatchTable& table) {
  uint64_t block = next_waiting(admit_from_).value_or(waiting_.begin()->lower());
  const Segment& segment = shared_.catalog.at(block);
  const uint64_t end = block + std::min(kBlocksPerTurn, kWindowBlocks - window_.size());
  // A header never waits, so this stays within the segment.
  for (; block < end && next_waiting(block) == block; ++block) {
    waiting_.subtract({block, block + 1});
    BadBlock& bad = window_[block];
    bad = {std::make_shared<std::string>(kPayloadBytes, '\0'), table.touching(block)};
    std::erase_if(bad.missing, [&](const auto& batch) { return !shared_.layout.is_live(batch, segment.id); });
    for (const StoredBatch& batch : bad.missing) missing_.try_emplace({batch.shard, batch.first}, batch);
    if (bad.missing.empty()) complete_.insert(block);
  }
  admit_from_ = block;
  overflowed_ = !waiting_.empty() && (overflowed_ || window_.size() == kWindowBlocks);
  progressed_at_ = shared_.env.now;
}

Time Repairs::poll() {
  if (waiting_.empty() || window_.size() < kWindowBlocks) return kNever;
  if (shared_.env.now < progressed_at_ + kPatience) return progressed_at_ + kPatience;
  for (const auto& [block, bad] : std::exchange(window_, {})) waiting_.add({block, block + 1});
  complete_.clear();
  missing_.clear();
  return shared_.env.now;
}

void Repairs::drop_dead() {
  std::erase_if(missing_, [&](const auto& entry) {
    const StoredBatch& batch = entry.second;
    const bool is_dead = !shared_.layout.is_live(batch, shared_.catalog.at(block_of(batch.position)).id);
    if (is_dead) fill_in(batch, std::nullopt);
    return is_dead;
  });
}

std::optional<Damage> Repairs::next_damage(ShardId shard, Offset from, size_t enough_bytes) const {
  auto next = missing_.lower_bound({shard, from});
  if (next == missing_.end() || next->second.shard != shard) return std::nullopt;
  Damage damage{next->second.first};
  for (Offset end = damage.first;
       damage.size_bytes < enough_bytes && next != missing_.end() && next->first == std::pair(shard, end);
       ++next) {
    damage.size_bytes += next->second.size_bytes;
    end = next->second.end();
  }
  return damage;
}

bool Repairs::restore(const Batch& batch) {
  const auto found = missing_.find({batch.shard, batch.first});
  if (found == missing_.end() || !is_copy(batch, found->second)) return false;
  fill_in(found->second, batch.entries);
  missing_.erase(found);
  progressed_at_ = shared_.env.now;
  ++shared_.rounds.loads_finished;
  return true;
}

boost::iterator_range<Repairs::Window::iterator> Repairs::blocks_of(const StoredBatch& batch) {
  return {window_.lower_bound(block_of(batch.position)),
          window_.lower_bound(blocks_for(end_of(batch.location())))};
}

void Repairs::fill_in(const StoredBatch& batch, std::optional<Bytes> entries) {
  for (auto& [block, bad] : blocks_of(batch)) {
    const auto found = std::ranges::find(bad.missing, batch.position, &StoredBatch::position);
    if (found == bad.missing.end()) continue;
    bad.missing.erase(found);
    if (bad.missing.empty()) complete_.insert(block);
    if (!entries) continue;
    const Location part = bad.present.emplace_back(part_in(block, batch.location()));
    entries->copy(&(*bad.payload)[part.position % kPayloadBytes], part.size_bytes,
                  part.position - batch.position);
  }
}

const char* Repairs::restored(Location part) const {
  const auto found = window_.find(block_of(part.position));
  if (found == window_.end()) return nullptr;
  const bool is_present = std::ranges::any_of(found->second.present, [&](Location present) {
    return present.position <= part.position && end_of(part) <= end_of(present);
  });
  return is_present ? found->second.payload->data() : nullptr;
}

// A boot scans an unsealed segment, and a patch would end that scan.
std::vector<Patch> Repairs::patches() const {
  std::vector<Patch> patches;
  for (const uint64_t block : complete_) {
    const Segment& segment = shared_.catalog.at(block);
    if (segment.sealed()) patches.push_back({segment, block, window_.at(block).payload});
  }
  return patches;
}

bool Repairs::has_patches() const {
  return std::ranges::any_of(complete_, [&](uint64_t block) { return shared_.catalog.at(block).sealed(); });
}

bool Repairs::has_many_patches() const { return complete_.size() >= kWindowBlocks / 2 && has_patches(); }

void Repairs::on_patched(uint64_t block) {
  withdraw(block);
  ++patched_total_;
}

std::optional<SegmentId> Repairs::mended() const {
  for (const SegmentId segment : lost_) {
    if (next_bad(segment).value_or(UINT64_MAX) >= shared_.catalog.at(segment).end_block()) return segment;
  }
  return std::nullopt;
}

std::optional<uint64_t> Repairs::next_bad(uint64_t block) const {
  const auto found = window_.lower_bound(block);
  if (found == window_.end()) return next_waiting(block);
  return std::min(found->first, next_waiting(block).value_or(UINT64_MAX));
}

Repairs::Window::iterator Repairs::evict(Window::iterator block) {
  for (const StoredBatch& batch : std::exchange(block->second.missing, {})) {
    const auto lacks_it = [&](const Window::value_type& other) {
      return std::ranges::count(other.second.missing, batch.position, &StoredBatch::position) > 0;
    };
    if (std::ranges::none_of(blocks_of(batch), lacks_it)) missing_.erase({batch.shard, batch.first});
  }
  complete_.erase(block->first);
  return window_.erase(block);
}

void Repairs::withdraw(uint64_t block) {
  waiting_.subtract({block, block + 1});
  if (const auto found = window_.find(block); found != window_.end()) evict(found);
  ++shared_.rounds.loads_finished;
}

void Repairs::forget(const Segment& segment) {
  lost_.erase(segment.id);
  waiting_.subtract({segment.id, segment.end_block()});
  for (auto at = window_.lower_bound(segment.id); at != window_.lower_bound(segment.end_block());)
    at = evict(at);
}

void Repairs::describe(Health& health) const {
  health.gauge("log_bad_blocks", "Blocks of the log that wait for repair.", window_.size() + waiting_.size());
  health.counter("log_repaired_blocks_total", "Bad blocks of the log that were written anew.",
                 patched_total_);
  if (lost_.empty()) return;
  health.problem = text(file_name(shared_.catalog.at(*lost_.begin()).file), " ", kIsMissing);
}

}  // namespace metalog::wal
