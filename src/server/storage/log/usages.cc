#include "server/storage/log/usages.h"

namespace metalog::wal {
namespace {

// A replica that refills writes much of a shard's log into one segment, so that is divided further.
constexpr uint64_t kUsagesPerShard = 32;
// An open segment is measured again once it has grown by this part.
constexpr uint64_t kGrowthPart = 8;
// About what a batch's header and its line in the table take.
constexpr uint64_t kBatchOverheadBytes = 16;

}  // namespace

std::vector<LogUsage> Usages::live() {
  next_block_ = next_block_.value_or(0);
  drop_freed();
  std::vector<LogUsage> live;
  for (const auto& [segment, measured] : measured_) {
    for (const LogUsage& usage : measured.usages) {
      const Portion* portion = shared_.layout.find(usage.shard, usage.first_batch_end - 1);
      if (portion != nullptr && portion->segment == segment) live.push_back(usage);
    }
  }
  return live;
}

uint64_t Usages::measured_bytes() const {
  uint64_t total = 0;
  for (const auto& [segment, measured] : measured_) {
    if (const Segment* now = shared_.catalog.find(segment))
      total += std::min(measured.size_bytes, now->stored_bytes());
  }
  return total;
}

void Usages::drop_freed() {
  std::erase_if(measured_, [&](const auto& entry) { return shared_.catalog.find(entry.first) == nullptr; });
}

// One segment in a turn, since a table may be long.
Time Usages::poll() {
  if (!next_block_) return kNever;
  if (measured_.size() > 2 * shared_.catalog.all().size()) drop_freed();  // Nobody may ask again.
  for (const Segment* segment = shared_.catalog.at_or_after(*next_block_); segment != nullptr;
       segment = shared_.catalog.at_or_after(segment->end_block())) {
    if (!needs_measuring(*segment)) continue;
    const BatchTable* table = maintenance_.table(segment->id);
    if (table == nullptr) return kNever;
    measure(*segment, *table);
    if (segment->sealed()) next_block_ = segment->end_block();
    return shared_.env.now;
  }
  return kNever;
}

bool Usages::needs_measuring(const Segment& segment) const {
  const auto found = measured_.find(segment.id);
  return found == measured_.end() || segment.sealed() ||
         segment.size_bytes() > found->second.size_bytes + found->second.size_bytes / kGrowthPart;
}

void Usages::measure(const Segment& segment, const BatchTable& table) {
  const uint64_t shards = std::max<uint64_t>(shared_.layout.shards().size(), 1);
  const uint64_t most_bytes = shared_.catalog.size_bytes() / shards / kUsagesPerShard;
  std::vector<LogUsage> usages;
  uint64_t batch_bytes = 0;
  table.for_each([&](const StoredBatch& batch) {
    if (end_of(batch.location()) > segment.end) return;
    const uint64_t size_bytes = batch.size_bytes + kBatchOverheadBytes;
    if (usages.empty() || usages.back().shard != batch.shard ||
        usages.back().size_bytes + size_bytes > most_bytes)
      usages.push_back({batch.shard, batch.end()});
    usages.back().size_bytes += size_bytes;
    usages.back().end = batch.end();
    batch_bytes += size_bytes;
  });
  // Padding, checksums and the header are spread evenly.
  for (LogUsage& usage : usages) {
    const double part = static_cast<double>(usage.size_bytes) / static_cast<double>(batch_bytes);
    usage.size_bytes = static_cast<uint64_t>(part * static_cast<double>(segment.size_bytes()));
  }
  measured_[segment.id] = {segment.size_bytes(), std::move(usages)};
}

}  // namespace metalog::wal
