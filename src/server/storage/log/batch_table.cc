// A stored table is all varints: the number of shards, and for each its ID, first offset and number of
// batches. Each batch then has the gap since the shard's previous entries, and its epoch, count and size.
#include "server/storage/log/batch_table.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog::wal {
namespace {

bool take_row(Bytes& in, ShardId shard, const Segment& segment, BatchTable::Row& row) {
  StoredBatch batch{.position = segment.begin(), .shard = shard};
  uint64_t batches = 0;
  if (!take_varint(in, batch.first.value) || !take_varint(in, batches) || batches == 0) return false;
  while (row.size() < batches) {
    uint32_t gap_bytes = 0;
    if (!take_number(in, gap_bytes) || !take_shape(in, batch)) return false;
    batch.position += gap_bytes;
    if (end_of(batch.location()) > segment.end) return false;
    row.push_back(batch);
    batch.first = batch.end();
    batch.position += batch.size_bytes;
  }
  return true;
}

}  // namespace

void BatchTable::add(const StoredBatch& batch) {
  auto& [shard, end, row] = finder_.enter(rows_, batch.shard);
  if (std::exchange(end, batch.end()) != batch.first || batch.fresh) {
    while (!row.empty() && (batch.fresh || row.back().end() != batch.first)) row.pop_back();
  }
  row.push_back(batch);
}

BatchTable::Range BatchTable::from(ShardId shard, Offset first) const {
  const auto found = finder_.lower_bound(rows_, shard);
  if (found == rows_.end() || found->shard != shard) return {};
  const Row& row = found->row;
  const auto batch = std::ranges::lower_bound(row, first, {}, &StoredBatch::first);
  if (batch == row.end() || batch->first != first) return {};
  return {batch, row.end()};
}

const StoredBatch* BatchTable::containing(ShardId shard, Offset offset) const {
  const auto found = finder_.lower_bound(rows_, shard);
  if (found == rows_.end() || found->shard != shard) return nullptr;
  const auto batch = std::ranges::upper_bound(found->row, offset, {}, &StoredBatch::end);
  return batch != found->row.end() && batch->first <= offset ? &*batch : nullptr;
}

std::vector<StoredBatch> BatchTable::touching(uint64_t block) const {
  std::vector<StoredBatch> found;
  for (const auto& [shard, end, row] : rows_) {
    auto batch = std::partition_point(row.begin(), row.end(), [&](const StoredBatch& earlier) {
      return end_of(earlier.location()) <= block * kPayloadBytes;
    });
    for (; batch != row.end() && block_of(batch->position) <= block; ++batch) found.push_back(*batch);
  }
  return found;
}

std::vector<StoredBatch> BatchTable::by_position() const {
  std::vector<StoredBatch> all;
  for (const auto& [shard, end, row] : rows_) all.insert(all.end(), row.begin(), row.end());
  std::ranges::sort(all, {}, &StoredBatch::position);
  return all;
}

size_t BatchTable::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [shard, end, row] : rows_) bytes += kKiB + row.size() * sizeof(StoredBatch);
  return bytes;
}

Buffer BatchTable::encode(const Segment& segment) const {
  Buffer out;
  append_varint(out, rows_.size());
  for (const auto& [shard, end, row] : rows_) {
    CHECK(!row.empty());
    append_varint(out, shard);
    append_varint(out, row.front().first.value);
    append_varint(out, row.size());
    uint64_t position = segment.begin();
    for (const StoredBatch& batch : row) {
      append_varint(out, batch.position - position);
      const char* shape_end = write_shape(out.extend(kMaxBatchHeaderBytes), batch);
      out.shrink_to(shape_end - out.data());
      position = end_of(batch.location());
    }
  }
  return out;
}

std::optional<BatchTable> BatchTable::decode(Bytes bytes, const Segment& segment) {
  BatchTable table;
  uint64_t shards = 0;
  if (!take_varint(bytes, shards)) return std::nullopt;
  while (table.rows_.size() < shards) {
    ShardId shard = 0;
    if (!take_number(bytes, shard)) return std::nullopt;
    ShardRow& stored = table.finder_.enter(table.rows_, shard);
    if (!stored.row.empty() || !take_row(bytes, shard, segment, stored.row)) return std::nullopt;
    stored.end = stored.row.back().end();
  }
  if (!bytes.empty()) return std::nullopt;
  return table;
}

}  // namespace metalog::wal
