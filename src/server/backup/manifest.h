// What a backup's folder holds. docs/formats/files.md has the overview.
#pragma once

#include <utility>

#include "common/actor/disk.h"
#include "server/ordering/state.h"
#include "server/storage/replica/messages.h"

namespace metalog::backup {

// Of the newest finished backup, and of what an unfinished one has copied so far.
inline constexpr const char* kManifestName = "manifest";
inline constexpr const char* kUnfinishedName = "unfinished.metalog-manifest";
// A copy of the first, since the pieces are of no use without one.
inline constexpr const char* kSpareName = "spare.metalog-manifest";
inline constexpr Bytes kPieceSuffix = ".metalog-piece";

// A file of chunks. It may be longer than this says, if a backup was interrupted while it wrote there.
struct Piece {
  std::string name(ShardId shard) const;

  uint64_t id = 0;  // Random.
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;  // The last chunk's, which covers all before it.
  Offset end;             // Of its last batch, or in bytes of its part of the held file. Zero for markers.
  uint64_t erasures = 0;  // It has no data of so many. In a manifest, at most as many as its state has.
};

struct ShardManifest {
  Offset end() const { return log.empty() ? base.extent.length : log.back().end; }
  uint64_t size_bytes() const;
  // These count through all three lists.
  size_t piece_count() const { return markers.size() + held.size() + log.size(); }
  const Piece& piece(size_t number) const;
  Piece& piece(size_t number) { return const_cast<Piece&>(std::as_const(*this).piece(number)); }

  storage::TruncationPoint base;
  // One replica's markers, held file and kept outcomes stand in for the log below the base.
  storage::SavedHolds holds;
  storage::SavedOutcomes outcomes;
  std::vector<Piece> markers;
  std::vector<Piece> held;
  std::vector<Piece> log;  // With no gap. The first may begin below the base.
};

struct Manifest {
  uint64_t size_bytes() const;
  // No piece has data of so many erasures.
  uint64_t purged() const;

  ClusterId cluster{};
  // It is at least as new as the state of any replica that gave a part of the pieces. In a finished backup it
  // is the cut: every shard's log ends at its ordered length.
  State state;
  std::vector<ShardManifest> shards;
  // Only release 0.3.0 lists any: those that were ordered after the cut and before the copying ended, oldest
  // first, with no `upto` past the cut. The pieces may lack any part of their data, so a restore must order
  // them.
  std::vector<Erasure> later_erasures;
  // How far tags were erased by erasures that the state no longer lists, so that a repeat of one is known.
  // Only a finished backup has them, from the second cluster version on.
  std::vector<Marker> erased_tags{};
};

// These block. Reading fails with ENOENT if the file is missing, EBADMSG if it is damaged, and EPROTO if it
// is of another version.
Result<Manifest> read_manifest(Disk& folder, const std::string& name);
// The finished backup, or why the folder has none. The spare stands in for a manifest that is damaged.
Result<Manifest> read_finished(Disk& folder);

std::string encode_manifest(const Manifest& manifest);

}  // namespace metalog::backup
