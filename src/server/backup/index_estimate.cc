#include "server/backup/index_estimate.h"

#include "common/wire/chosen_ids.h"
#include "common/wire/workflow.h"
#include "server/storage/replica/replica_log.h"

namespace metalog::backup {
namespace {

// As storage/index/files/block.cc writes them, with their part of the filters.
constexpr uint64_t kPostingBytes = 14;
constexpr uint64_t kIdBytes = 14;
constexpr uint64_t kTagBytes = 20;
constexpr size_t kRecentTags = 1 << 16;

}  // namespace

IndexEstimate::IndexEstimate(ClusterId cluster, const State& state)
    : state_(state), hasher_(state.hasher(cluster)), recent_tags_(kRecentTags) {}

void IndexEstimate::add(const Batch& batch) {
  size_bytes_ += kPostingBytes + kIdBytes;  // For the shard as a whole.
  storage::Entry entry;
  for (Bytes rest = batch.entries; !rest.empty();) {
    CHECK(take_entry(rest, entry));
    if (entry.is_record()) {
      add_posting(entry.record.tag, batch.shard);
      size_bytes_ += wire::is_note(entry.record.id) ? kPostingBytes : 0;
      if (storage::shows_a_workflow(state_, entry.record)) size_bytes_ += kPostingBytes + sizeof(TagKey);
      if (wire::chosen_id_of(entry.record, entry.erased)) size_bytes_ += kPostingBytes + sizeof(TagKey);
    }
    if (entry.is_record() || entry.kind == storage::EntryKind::kLink)
      entry.record.for_each_also([&](Bytes tag) { add_posting(tag, batch.shard); });
  }
}

void IndexEstimate::add_posting(Bytes tag, ShardId shard) {
  const TagKey key = hasher_(tag);
  if (state_.home_of(key) != shard) return;
  const bool is_recent = std::exchange(recent_tags_[key.high % kRecentTags], key) == key;
  size_bytes_ += kPostingBytes + kIdBytes + (is_recent ? 0 : kTagBytes);
}

}  // namespace metalog::backup
