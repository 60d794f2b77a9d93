#include "server/backup/manifest.h"

#include <cerrno>
#include <iomanip>
#include <set>

#include "common/actor/small_file.h"
#include "common/base/text.h"

namespace metalog::backup {
namespace {

constexpr Bytes kPieceSuffix = ".metalog-piece";

struct Content {
  std::string snapshot;
  std::vector<ShardManifest> shards;
};

FileFormat format_of(ClusterId cluster) {
  return {.magic = 0x4b41424d /* "MBAK" */, .version = 1, .cluster = cluster};
}

}  // namespace

std::string Piece::name(ShardId shard) const {
  return text(shard, '-', std::hex, std::setfill('0'), std::setw(16), id, kPieceSuffix);
}

const Piece& ShardManifest::piece(size_t number) const {
  if (number < markers.size()) return markers[number];
  number -= markers.size();
  return number < held.size() ? held[number] : log.at(number - held.size());
}

uint64_t ShardManifest::size_bytes() const {
  uint64_t total = 0;
  for (size_t number = 0; number < piece_count(); ++number) total += piece(number).size_bytes;
  return total;
}

uint64_t Manifest::size_bytes() const {
  uint64_t total = 0;
  for (const ShardManifest& shard : shards) total += shard.size_bytes();
  return total;
}

Result<Manifest> read_manifest(Disk& folder, const std::string& name) {
  const Result<std::string> bytes = read_whole_file(folder, name);
  if (!bytes) return bytes.failure();
  const Failure damaged{text("the backup's ", name, " is damaged"), EBADMSG};
  Bytes rest = *bytes;
  Envelope envelope;
  if (!take_envelope(rest, envelope) || !rest.empty()) return damaged;
  const ClusterId cluster = envelope.format.cluster;
  if (Status own = check_format(envelope.format, format_of(cluster), "the backup"); !own)
    return own.failure();
  std::optional<Content> content = decode<Content>(envelope.content);
  if (!content) return damaged;
  Result<State> state = State::from_snapshot(content->snapshot);
  if (!state || state->shard_count() == 0 || state->shard_count() != content->shards.size()) return damaged;
  return Manifest{cluster, std::move(*state), std::move(content->shards)};
}

Status write_manifest(Disk& folder, const std::string& name, const Manifest& manifest) {
  CHECK(manifest.shards.size() == manifest.state.shard_count());
  // The pieces' names must outlast a power cut that the manifest outlasts.
  if (Status synced = folder.sync_folder(); !synced) return synced;
  return replace_small_file(folder, name, format_of(manifest.cluster),
                            encoded(Content{manifest.state.snapshot(), manifest.shards}));
}

Result<Manifest> read_finished(Disk& folder) {
  Result<Manifest> manifest = read_manifest(folder, kManifestName);
  if (manifest || manifest.failure().error_number != ENOENT) return manifest;
  return Failure{
      "the folder holds no finished backup: it has no manifest, which `metalog backup` writes last", ENOENT};
}

Status finish(Disk& folder, const Manifest& manifest) {
  std::set<std::string> needed;
  for (ShardId id = 0; id < manifest.state.shard_count(); ++id) {
    const ShardManifest& shard = manifest.shards[id];
    CHECK(shard.end() == manifest.state.shard(id).ordered.length);
    CHECK(shard.base.max_seq < manifest.state.trims().before);
    CHECK(shard.holds.points.copied_forward <= manifest.state.trims().before);
    CHECK(shard.holds.points.decided <= manifest.state.trims().before);
    CHECK(shard.outcomes.dropped.closed_by <= manifest.state.index());
    for (size_t number = 0; number < shard.piece_count(); ++number)
      needed.insert(shard.piece(number).name(id));
  }
  if (Status written = write_manifest(folder, kManifestName, manifest); !written) return written;
  const Result<std::vector<std::string>> names = folder.list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if (name != kUnfinishedName && (!name.ends_with(kPieceSuffix) || needed.contains(name))) continue;
    if (Status removed = folder.remove(name); !removed) return removed;
  }
  return folder.sync_folder();
}

}  // namespace metalog::backup
