#include "server/backup/continuous/sweep_targets.h"

namespace metalog::backup {

SweepTargets::SweepTargets(const std::vector<ErasurePage>& pages, const Life& life, const State& state,
                           uint64_t known, uint64_t last)
    : hasher_(state.hasher(life.cluster)) {
  for (const ErasurePage& page : pages) {
    for (uint64_t number = std::max(page.first, known + 1); number <= std::min(page.last(), last); ++number) {
      add_erasure(erasures_, page.erasures[number - page.first], state);
      tags_.push_back(short_hash(page.erasures[number - page.first].tag));
    }
  }
  std::ranges::sort(tags_);
}

Status SweepTargets::sweep(Bucket& bucket, const Life& life, uint32_t stream, const Object& object) const {
  if (std::ranges::none_of(object.tags,
                           [this](uint32_t tag) { return std::ranges::binary_search(tags_, tag); }))
    return {};
  Result<Object> whole = read_object(bucket, life, stream, object.head.number, Upto::kChunks);
  if (!whole) return whole.failure();
  bool changes = false;
  for (Chunk& chunk : whole->chunks) {
    std::string body = redacted(chunk.kind, chunk.body, chunk.end, {erasures_, hasher_});
    changes |= body != chunk.body;
    chunk.body = std::move(body);
  }
  const std::string key = life.object_key(stream, object.head.number);
  Buffer bytes;
  if (changes) encode_object(bytes, life, *whole);
  const Status put = changes ? bucket.put(key, bytes.view(), whole->version) : Status();
  return put ? bucket.remove_old_versions(key) : put;
}

}  // namespace metalog::backup
