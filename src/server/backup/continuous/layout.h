// What a continuous backup keeps in its bucket. docs/formats/files.md has the overview.
//
// Readers block. They fail with ENOENT if an object is missing, EBADMSG if it is damaged, and EPROTO if it is
// of a later version.
#pragma once

#include "server/backup/continuous/bucket.h"
#include "server/backup/shard_copy.h"

namespace metalog::backup {

// A number as part of a key. A store lists only upward, and the newest is wanted first, so it counts down.
std::string name_of(uint64_t number);
std::optional<uint64_t> number_in(Bytes name);
bool is_missing_or_damaged(const Failure& failure);

inline IncarnationId last_restore_of(const State& state) {
  return state.incarnations().last_restore().value_or(IncarnationId{});
}

// Whether the State, which is at least as new, is of that entry's history.
inline bool continues(const State& state, const wire::SeenEntry& entry) {
  return entry.index <= state.index() && state.incarnations().reaches(entry.incarnation, entry.index);
}

// One unbroken backup, which begins with a full copy. A restore of the cluster begins the next, and so does a
// loss in the bucket.
struct Life {
  bool is_damaged() const { return id == 0; }
  std::string stream_folder(uint32_t stream) const { return text("life-", number, "/stream-", stream); }
  std::string points_folder() const { return text("life-", number, "/points"); }
  std::string erasures_folder() const { return text("life-", number, "/erasures"); }
  std::string object_key(uint32_t stream, uint64_t object) const {
    return text(stream_folder(stream), '/', name_of(object));
  }
  // The shards take turns among the streams.
  ShardId shard_at(uint32_t stream, size_t place) const {
    return static_cast<ShardId>(stream + place * streams);
  }

  uint64_t number = 0;
  uint64_t id = 0;  // Random. Each of its objects has it.
  ClusterId cluster{};
  uint64_t origin = 0;
  wire::SeenEntry begun;
  IncarnationId restore{};  // The cluster's last, or zero.
  uint32_t streams = 0;
  uint64_t erasures_before = 0;  // Its pages begin after so many,
  bool misses_erasures = false;  // and the life before it lacks some of those.
};

inline constexpr const char* kLivesFolder = "lives";

Status create_life(Bucket& bucket, const Life& life);
// A damaged one has only its number.
Result<Life> read_life(Bucket& bucket, uint64_t number);
Result<std::vector<Life>> read_lives(Bucket& bucket);  // Oldest first.

// Some erasures in a row. Each page begins where its writer knew the list to end, so two may overlap.
struct ErasurePage {
  uint64_t last() const { return first + erasures.size() - 1; }
  wire::SeenEntry written() const { return {incarnations.current(), index}; }

  uint64_t first = 0;
  Incarnations incarnations;  // Of the State that had them.
  MetaIndex index;
  std::vector<Erasure> erasures;
};

Status put_page(Bucket& bucket, const Life& life, const ErasurePage& page);
Result<ErasurePage> read_page(Bucket& bucket, const Life& life, uint64_t first);
// The sound ones that may have an erasure after the first `known`, oldest first.
Result<std::vector<ErasurePage>> read_pages(Bucket& bucket, const Life& life, uint64_t known);
// How far they go on from `known` with no gap.
uint64_t listed_through(const std::vector<ErasurePage>& pages, uint64_t known);

// A point is a snapshot of the metalog. Its key says enough to choose one.
struct PointName {
  static std::optional<PointName> from(Bytes name);
  std::string name() const;

  uint64_t served_ms = 0;
  MetaIndex index;
  SeqNum tail;
  uint64_t time_ms = 0;  // By its writer's clock, since an idle log has no time.
};

Status put_point(Bucket& bucket, const Life& life, const PointName& point, Bytes snapshot);
Result<State> read_point(Bucket& bucket, const Life& life, const PointName& point);
// Those whose served time is no later, newest first.
Result<std::vector<PointName>> list_points(Bucket& bucket, const Life& life, uint64_t served_ms = UINT64_MAX);
// With one request, so only the last minute's or so.
Result<std::vector<PointName>> list_newest_points(Bucket& bucket, const Life& life);

// A handover to a standby goes in steps, and so does every change of the place's owner. Each is created once,
// after the one before, so those who race agree. Each restore of the cluster has its own row of them. See
// Steps.
struct HandoverStep {
  enum class Kind : uint8_t { kCancelled, kAsked, kDecided };

  bool stops_log() const { return kind != Kind::kCancelled; }
  bool is_decided() const { return kind == Kind::kDecided; }

  uint64_t number = 0;  // Zero before the first.
  Kind kind = Kind::kCancelled;
  uint64_t origin = 0;
  // The decision: the standby with this plan begins that restore, from that point of that life. Other
  // steps may have a Claim here.
  uint64_t site = 0;
  IncarnationId restore{};
  uint64_t life = 0;
  PointName point;
};

// The metalog has a decision under this number. So no step follows it there, whatever becomes of the bucket.
inline constexpr uint64_t kLastStep = UINT64_MAX;

// Both are for the cluster with this last restore.
Status create_step(Bucket& bucket, IncarnationId of_restore, const HandoverStep& step);
Result<HandoverStep> read_step(Bucket& bucket, IncarnationId of_restore, uint64_t number);

// What a stream has of one shard, with all its objects so far.
struct ShardHead {
  Offset log_from;  // It has the log from here, which is at most `base`,
  Offset end;       // up to here.
  uint64_t log_bytes = 0;
  Offset base;
  uint64_t base_from = 0;    // The base's chunks lie in the objects from this
  uint64_t base_object = 0;  // to this one, which has its Base. Zero until there is one.
  uint64_t base_bytes = 0;
  uint64_t erased_through = 0;  // Its erased tags reflect so many erasures.
  // The log from the base up to here was copied again, into fewer objects, of which that is the first.
  Offset merged_to;
  uint64_t merged_from = 0;
  uint64_t merged_bytes = 0;
};

struct Sweep {
  uint64_t swept = 0;  // No object of the stream has data of so many erasures.
  uint64_t goal = 0;   // Nor will those from `cursor` on have data of so many.
  uint64_t cursor = 0;
  uint64_t began_ms = 0;  // In served time.
};

// What a restore from these bases must read.
struct Needed {
  uint64_t first_object = 1;
  std::vector<uint64_t> log_bytes_before;  // Of each shard.
};

// Each object of a stream begins with one, and it never changes.
struct Head {
  bool has_bases() const;
  uint64_t kept_bytes(size_t place) const;

  uint64_t number = 0;
  wire::SeenEntry sealed;  // The bases fit every State from this entry on.
  uint64_t erasures = 0;   // The pages had so many. No object so far lacks data of another.
  std::vector<ShardHead> shards;
  Needed needed;
  SeqNum based_at_trim;   // The bases were last renewed for this trim point,
  uint64_t based_ms = 0;  // at this served time.
  Sweep sweep;
};

struct Chunk {
  ShardId shard = 0;
  ChunkKind kind{};
  uint64_t piece = 0;  // Its ID. A Base names those that belong to it.
  Offset end;          // As the piece's.
  std::string body;
  uint64_t erasures = 0;  // It has no data of so many.
};

struct Base {
  ShardManifest manifest;  // With no log.
  std::vector<Marker> erased_tags;
};

// A hash of each home tag whose data an object has. They rise. It takes only the bits that are the same in
// every version of a key, since those cost no cryptographic hash.
using TagHashes = std::vector<uint32_t>;
inline uint32_t short_hash(const TagKey& tag) {
  return static_cast<uint32_t>(tag.slot() << 16 | tag.fingerprint());
}
TagHashes tags_in(const std::vector<Chunk>& chunks, ClusterId cluster);

struct Object {
  Head head;
  TagHashes tags;
  std::vector<Chunk> chunks;
  std::string version;  // The store's. It isn't part of the bytes.
};

enum class Upto { kHead, kTags, kChunks };

void encode_object(Buffer& out, const Life& life, const Object& object);
Result<Object> read_object(Bucket& bucket, const Life& life, uint32_t stream, uint64_t number, Upto part);

// The number of the folder's newest object, or zero.
Result<uint64_t> newest_in(Bucket& bucket, const std::string& folder);

}  // namespace metalog::backup
