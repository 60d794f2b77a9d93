// A continuous backup's objects, as a restore, a sweep and a standby read them. The input is the contents of
// their envelopes, in the order of their keys. The checksums are added here, since a fuzzer would never find
// them.
#include "backup/sim_bucket.h"
#include "common/actor/file_format.h"
#include "fuzz.h"
#include "server/backup/continuous/restorable.h"
#include "server/backup/continuous/sweep_targets.h"
#include "server/storage/replica/entry.h"

namespace metalog::fuzz {
namespace {

using namespace backup;  // NOLINT(google-build-using-namespace)

constexpr ClusterId kCluster{7};

std::string log_of(Offset first) {
  Buffer records;
  append_record(records, "ann", "first", {}, "an address");
  storage::Entry entry;
  entry.kind = storage::EntryKind::kRecord;
  Bytes rest = records.view();
  CHECK(take_record(rest, entry.record));
  Buffer entries;
  append_entry(entries, entry);
  return encoded(std::vector<Batch>{
      {.shard = 0, .epoch = Epoch(1), .first = first, .count = 1, .entries = entries.view()}});
}

// One life with a shard, two objects, a point, a page of erasures and a claim.
std::map<std::string, std::string> sound_objects() {
  const Member node{"storage0", Role::kStorage, "host:1", "host"};
  State state;
  for (const Entry& entry :
       std::vector<Entry>{entry::Founding{.members = {node}, .replicas = {{node.address()}}},
                          entry::ShardChanges{{{0, entry::Boot{node.address(), BootId{5}}}}},
                          entry::Cut{1000, {{0, 2, 2, 0}}}})
    CHECK(state.apply(encode_entry(state.hash(), entry)).ok());
  sim::SimBucket bucket(1);
  const Life life{.number = 1,
                  .id = 9,
                  .cluster = kCluster,
                  .origin = state.origin(),
                  .begun = state.newest(),
                  .streams = 1};
  const PointName point{0, state.index(), state.tail(), 1000};
  const Erasure erasure{state.hasher(kCluster)("ann"), state.tail(), {Epoch(2)}};
  CHECK(create_life(bucket, life) && put_point(bucket, life, point, state.snapshot()) &&
        put_page(bucket, life, {1, state.incarnations(), state.index() + 1, {erasure}}) &&
        add_step(bucket, {}, state, step_of({.owner = state.newest(), .life = 1, .point = point}, true)));
  for (const uint64_t number : {1, 2}) {
    Object object{{.number = number,
                   .sealed = state.newest(),
                   .shards = {{.end = Offset(number), .base_from = 1, .base_object = 1}},
                   .needed = {1, {0}}}};
    object.chunks = {{0, ChunkKind::kLog, 1, Offset(number), log_of(Offset(number - 1))}};
    if (number == 1) object.chunks.push_back({0, ChunkKind::kBase, 0, Offset(), encoded(Base())});
    object.tags = tags_in(object.chunks, kCluster);
    Buffer encoding;
    encode_object(encoding, life, object);
    bucket.objects[life.object_key(0, number)] = encoding.view();
  }
  return bucket.objects;
}

// `change` gets each envelope's content, and gives the new one.
std::map<std::string, std::string> changed_objects(const std::function<std::string(Bytes)>& change) {
  static const std::map<std::string, std::string> sound = sound_objects();
  std::map<std::string, std::string> objects;
  for (const auto& [key, bytes] : sound) {
    Envelope envelope;
    for (Bytes rest = bytes; take_envelope(rest, envelope);)
      objects[key] += with_checksum({envelope.format, change(envelope.content)});
  }
  return objects;
}

// Whether it gave a whole point.
bool read_all(sim::SimBucket& bucket) {
  (void)read_steps(bucket, {});
  const Result<Restorable> point = Restorable::find(bucket, {});
  if (!point) return false;
  (void)point->strands_erasures();
  const bool is_whole = point->download({.is_wanted = [](ShardId) { return true; }}).ok();
  const Life life = *read_life(bucket, 1);
  const SweepTargets targets(*read_pages(bucket, life, 0), life, point->outline().state, 0, UINT64_MAX);
  for (const uint64_t number : {1, 2}) {
    if (const auto object = read_object(bucket, life, 0, number, Upto::kTags))
      (void)targets.sweep(bucket, life, 0, *object);
  }
  return is_whole;
}

}  // namespace

std::vector<std::string> seeds() {
  std::string pieces;
  sim::SimBucket bucket(1);
  bucket.objects = changed_objects([&](Bytes content) {
    pieces += encoded(content);
    return std::string(content);
  });
  CHECK(bucket.has_bytes("an address") && read_all(bucket) && !bucket.has_bytes("an address"));
  return {pieces};
}

void run(Bytes input) {
  sim::SimBucket bucket(1);
  bucket.objects = changed_objects([&](Bytes /*content*/) { return std::string(take_piece(input)); });
  read_all(bucket);
}

}  // namespace metalog::fuzz
