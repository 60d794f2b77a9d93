#include "server/backup/manifest.h"

#include <cerrno>
#include <iomanip>

#include "common/actor/small_file.h"
#include "common/base/text.h"

namespace metalog::backup {
namespace {

constexpr uint32_t kVersion = 4;
constexpr uint32_t kVersionWithErasedTags = 5;

struct Content {
  std::string snapshot;
  std::vector<ShardManifest> shards;
};

FileFormat format_of(ClusterId cluster, uint32_t version = kVersion) {
  return {.magic = 0x4b41424d /* "MBAK" */, .version = version, .cluster = cluster};
}

void vouch_for_at_most(uint64_t erasures, std::vector<ShardManifest>& shards) {
  for (ShardManifest& shard : shards) {
    for (size_t number = 0; number < shard.piece_count(); ++number)
      shard.piece(number).erasures = std::min(shard.piece(number).erasures, erasures);
  }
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

uint64_t Manifest::purged() const {
  uint64_t least = state.erasures().count();
  for (const ShardManifest& shard : shards) {
    for (size_t number = shard.markers.size(); number < shard.piece_count(); ++number)
      least = std::min(least, shard.piece(number).erasures);
  }
  return least;
}

Result<Manifest> read_manifest(Disk& folder, const std::string& name) {
  const Result<std::string> bytes = read_whole_file(folder, name);
  if (!bytes) return bytes.failure();
  const Failure damaged{text("the backup's ", name, " is damaged"), EBADMSG};
  Bytes rest = *bytes;
  Envelope envelope;
  if (!take_envelope(rest, envelope) || !rest.empty()) return damaged;
  const ClusterId cluster = envelope.format.cluster;
  const bool is_first_version = envelope.format.version == 1;
  const uint32_t readable = std::clamp(envelope.format.version, 1U, kVersionWithErasedTags);
  if (Status own = check_format(envelope.format, format_of(cluster, readable), "the backup"); !own)
    return own.failure();
  Bytes fields = envelope.content;
  Content content;
  std::vector<Erasure> later;
  std::vector<Marker> erased;
  if (!take(fields, content) || (!fields.empty() && !take(fields, later)) ||
      (readable == kVersionWithErasedTags && !take(fields, erased)) || !fields.empty())
    return damaged;
  Result<State> state = State::from_snapshot(content.snapshot);
  if (!state && state.failure().error_number == EPROTO) return state.failure();
  if (!state || state->shard_count() == 0 || state->shard_count() != content.shards.size()) return damaged;
  if (std::ranges::any_of(later, [&](const Erasure& one) { return one.upto > state->tail(); }))
    return damaged;
  const auto is_impossible = [&](const Marker& one) {
    return one.tag == kWholeShard || one.seq == SeqNum() || one.seq > state->tail();
  };
  std::erase_if(erased, is_impossible);
  // Version 1 counted erasures past the cut, so its later backups may have passed erased data over.
  if (is_first_version) vouch_for_at_most(state->erasures().compacted(), content.shards);
  return Manifest{cluster, std::move(*state), std::move(content.shards), std::move(later), std::move(erased)};
}

Result<Manifest> read_finished(Disk& folder) {
  Result<Manifest> manifest = read_manifest(folder, kManifestName);
  if (manifest) return manifest;
  if (manifest.failure().error_number == ENOENT) {
    return Failure{
        "the folder holds no finished backup: it has no manifest, which `metalog backup` writes last",
        ENOENT};
  }
  if (manifest.failure().error_number != EBADMSG) return manifest;
  const Result<Manifest> spare = read_manifest(folder, kSpareName);
  return spare ? spare : manifest;
}

std::string encode_manifest(const Manifest& manifest) {
  CHECK(manifest.shards.size() == manifest.state.shard_count());
  Content content{manifest.state.snapshot(), manifest.shards};
  // A restore may give the numbers of later erasures out again, to other tags.
  vouch_for_at_most(manifest.state.erasures().count(), content.shards);
  const std::string fields = encoded(content) + encoded(manifest.later_erasures);
  if (manifest.erased_tags.empty()) return with_checksum({format_of(manifest.cluster), fields});
  return with_checksum(
      {format_of(manifest.cluster, kVersionWithErasedTags), fields + encoded(manifest.erased_tags)});
}

}  // namespace metalog::backup
