// The log's decoders, fed directly, since a fuzzer would never get past the checksums.
#include "fuzz.h"
#include "server/storage/log/batch_table.h"
#include "server/storage/log/manifest.h"

namespace metalog::wal {
namespace {

// Whatever a scan accepts must make a table that decodes again, and must be safe to replay.
void scan(Bytes payloads) {
  Segment segment{.id = 7};
  segment.end = segment.begin() + payloads.size();
  BatchTable table;
  Layout layout;
  parse_batches(payloads, segment.begin(), [&](const StoredBatch& batch) {
    CHECK(batch.position > segment.begin() && end_of(batch.location()) <= segment.end);
    table.add(batch);
    layout.replay(batch, segment.id);
  });
  const Buffer bytes = table.encode(segment);
  const std::optional<BatchTable> again = BatchTable::decode(bytes.view(), segment);
  CHECK(again && again->encode(segment).view() == bytes.view());
  for (const ShardLayout& held : layout.shards()) CHECK(held.durable == held.end());
}

void use_table(Bytes bytes) {
  const Segment segment{.id = 7, .end = 64 * kMiB};
  const std::optional<BatchTable> table = BatchTable::decode(bytes, segment);
  if (!table) return;
  for (const StoredBatch& batch : table->touching(segment.id + 1)) {
    CHECK(table->from(batch.shard, batch.first).begin->position == batch.position);
  }
}

void use_manifest(Bytes content) {
  std::optional<Manifest> manifest = parse_manifest(content);
  if (!manifest) return;
  Layout layout(manifest->shards);
  for (const Segment& segment : manifest->segments) layout.lose({&segment.id, 1}, segment.id % 2 == 0);
  for (const ShardLayout& held : layout.shards()) CHECK(held.portions.empty());
  take_unused(*manifest, UINT64_MAX);
}

}  // namespace
}  // namespace metalog::wal

namespace metalog::fuzz {

std::vector<std::string> seeds() { return {std::string(64, '\0'), std::string(256, '\1')}; }

void run(Bytes bytes) {
  wal::scan(bytes);
  wal::use_table(bytes);
  wal::use_manifest(bytes);
  (void)wal::parse_segment_header(bytes, ClusterId{1});
  (void)wal::parse_segment_header(wal::wrap(wal::Magic::kSegment, ClusterId{1}, bytes), ClusterId{1});
}

}  // namespace metalog::fuzz
