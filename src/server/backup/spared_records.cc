#include "server/backup/spared_records.h"

#include <map>

#include "server/backup/pieces.h"
#include "server/storage/erase/redaction.h"

namespace metalog::backup {
namespace {

using Sparing = std::multimap<TagKey, std::vector<uint64_t>*>;

void add_places(const Batch& batch, const TagHasher& hasher, const Sparing& sparing) {
  storage::Entry entry;
  for (Bytes rest = batch.entries; take_entry(rest, entry);) {
    if (!entry.is_record() && entry.kind != storage::EntryKind::kLink) continue;
    for (auto [each, end] = sparing.equal_range(hasher(entry.record.tag)); each != end; ++each) {
      std::vector<uint64_t>& spared = *each->second;
      if (!std::ranges::binary_search(spared, storage::digest_of_copy(entry.record))) continue;
      const uint64_t place = digest_of(entry, batch);
      spared.insert(std::ranges::lower_bound(spared, place), place);
    }
  }
}

}  // namespace

Status name_spared_by_place(Disk& folder, const Manifest& manifest, std::vector<Erasure>& erasures) {
  const State& cut = manifest.state;
  if (cut.version() >= kSecondClusterVersion) return {};
  Sparing sparing;
  for (Erasure& erasure : erasures) {
    if (!erasure.spared.empty() && erasure.upto < cut.tail()) sparing.emplace(erasure.tag, &erasure.spared);
  }
  // A link may outlast its record in the logs, so the tags' homes aren't enough.
  for (ShardId shard = 0; !sparing.empty() && shard < cut.shard_count(); ++shard) {
    for (ShardReader reader(folder, manifest, shard); !reader.done();) {
      if (Status status = reader.advance(); !status) return status;
      for (const Batch& batch : reader.batches()) add_places(batch, cut.hasher(manifest.cluster), sparing);
    }
  }
  return {};
}

}  // namespace metalog::backup
