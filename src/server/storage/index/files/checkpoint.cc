#include "server/storage/index/files/checkpoint.h"

#include <cerrno>

#include "common/actor/small_file.h"
#include "common/wire/codec.h"

namespace metalog::tag_index {
namespace {

constexpr uint32_t kManifestMagic = 0x4d494c4d;  // "MLIM"

struct Manifest {
  Checkpoint checkpoint;
  std::vector<RunInfo> runs;
};

// The format 1.
struct OldManifest {
  struct Shard {
    ShardId id = 0;
    Space space = 0;
    uint32_t trims = 0;
  };

  std::string state;
  Space last_space = 0;
  std::vector<Shard> shards;
  std::vector<Trims> trims;
  std::vector<RunInfo> runs;
};

FileFormat manifest_format(ClusterId cluster, uint32_t version = kFormatVersion) {
  return {kManifestMagic, version, cluster};
}

std::optional<Manifest> decode_old(Bytes content) {
  const auto old = decode<OldManifest>(content);
  if (!old) return std::nullopt;
  Manifest manifest{{old->state, old->last_space, {}, old->trims}, old->runs};
  for (const auto& [id, space, trims] : old->shards) manifest.checkpoint.shards.push_back({id, space, trims});
  return manifest;
}

void note_missing_id_checks(Recovered& recovered) {
  for (Checkpoint::Shard& shard : recovered.checkpoint.shards) {
    for (const Part* part : parts_of(recovered.runs, shard.space))
      shard.id_checks_from = std::max(shard.id_checks_from, part->stats.max_seq + 1);
  }
}

bool consistent(const Checkpoint& checkpoint) {
  return std::ranges::is_sorted(checkpoint.shards, {}, &Checkpoint::Shard::space) &&
         std::ranges::all_of(checkpoint.shards, [&](const Checkpoint::Shard& shard) {
           return shard.trims < checkpoint.trims.size() && shard.space != 0 &&
                  shard.space <= checkpoint.last_space;
         });
}

// The file's halves are equal, and share no page. One of the format 1 has a single copy.
Result<std::string> read_manifest(Env& env, uint32_t& version) {
  auto file = env.disk().open(kManifestName, {});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  Failure failure{text(kManifestName, " is damaged"), EBADMSG};
  for (const Region copy : {Region{0, *size}, Region{0, *size / 2}, Region{*size / 2, *size / 2}}) {
    std::string bytes(copy.size_bytes, '\0');
    const Status status = (*file)->read(copy.offset, bytes);
    if (!status) failure = status.failure();
    Envelope envelope;
    if (Bytes rest = bytes; !status || !take_envelope(rest, envelope)) continue;
    if (copy.offset > 0) {
      env.note_damage();
      env.log(Severity::kWarning,
              text("the index goes by the second copy of its manifest: ", failure.message));
    }
    version = std::clamp(envelope.format.version, kOldestFormatVersion, kFormatVersion);
    const Status fits = check_format(envelope.format, manifest_format(env.cluster, version), kManifestName);
    if (!fits) return fits.failure();
    return std::string(envelope.content);
  }
  return failure;
}

Result<Recovered> open_files(Env& env) {
  uint32_t version = 0;
  const auto content = read_manifest(env, version);
  if (!content && content.failure().error_number == ENOENT) return Recovered{};
  if (!content) return content.failure();
  const bool is_old = version == kOldestFormatVersion;
  auto manifest = is_old ? decode_old(*content) : decode<Manifest>(*content);
  if (!manifest || !consistent(manifest->checkpoint))
    return Failure{text(kManifestName, " is damaged"), EBADMSG};

  Recovered recovered{std::move(manifest->checkpoint)};
  for (const RunInfo& info : manifest->runs) {
    auto run = Run::open(env.disk(), env.cluster, info);
    if (!run) return run.failure();
    recovered.runs.push_back(*run);
  }
  if (is_old) note_missing_id_checks(recovered);
  return recovered;
}

// Anything else, such as a failed read, says nothing against the files.
bool is_damage(const Failure& failure) {
  const int error = failure.error_number;
  return error == EBADMSG || error == ENOENT || error == ENODATA;
}

Status find_remains(Disk& disk, Recovered& recovered) {
  const auto names = disk.list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    const std::optional<uint64_t> number = number_of_file(name, kRunPrefix);
    if (!number) continue;
    recovered.last_number = std::max(recovered.last_number, *number);
    if (std::ranges::none_of(recovered.runs, [&](const auto& run) { return run->info.number == number; }))
      recovered.remains.push_back(*number);
  }
  return {};
}

}  // namespace

const Trims* Checkpoint::trims_of(Space space) const {
  const auto shard = std::ranges::lower_bound(shards, space, {}, &Shard::space);
  return shard == shards.end() || shard->space != space ? nullptr : &trims[shard->trims];
}

Result<Recovered> recover(Env& env, bool keeps_remains) {
  // The last boot may have renamed a manifest into place and died. It must not be undone once it is used.
  if (Status status = env.disk().sync_folder(); !status) return status.failure();
  Result<Recovered> recovered = open_files(env);
  if (!recovered) {
    if (!is_damage(recovered.failure())) return recovered;
    env.note_damage();
    env.log(Severity::kWarning, text("the index starts empty: ", recovered.failure().message));
    if (Status status = keeps_remains ? Status() : remove_manifest(env.disk()); !status)
      return status.failure();
    recovered = Recovered{};
  }
  if (Status status = find_remains(env.disk(), *recovered); !status) return status.failure();
  if (keeps_remains && recovered->checkpoint.state.empty()) return recovered;
  for (const uint64_t number : std::exchange(recovered->remains, {})) {
    if (Status status = env.disk().remove(run_name(number)); !status) return status.failure();
  }
  return recovered;
}

Status write_manifest(Disk& disk, ClusterId cluster, const Checkpoint& checkpoint,
                      const std::vector<RunInfo>& runs) {
  std::string copy = with_checksum({manifest_format(cluster), encoded(checkpoint) + encoded(runs)});
  copy.resize(round_up(copy.size()));
  // It syncs the folder first, or a power loss could keep the manifest and lose the name of a new run.
  return rewrite_file(disk, kManifestName, copy + copy);
}

Status remove_manifest(Disk& disk) {
  if (Status status = disk.remove(kManifestName); !status && status.failure().error_number != ENOENT) {
    return status;
  }
  return disk.sync_folder();
}

}  // namespace metalog::tag_index
