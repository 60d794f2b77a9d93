// Writes and reads the files that hold a backup's markers, held records and batches. All calls block.
#pragma once

#include "server/backup/manifest.h"

namespace metalog::backup {

// Adds a chunk to the piece, and updates `piece`. An empty one gets its file.
Status append_chunk(Disk& folder, ShardId shard, Piece& piece, Bytes body, bool durably = true);

// A file that is missing, short or changed fails with EBADMSG.
Status check_piece(Disk& folder, ShardId shard, const Piece& piece);
// The same, but it reads nothing, and so misses a changed byte.
Status check_piece_size(Disk& folder, ShardId shard, const Piece& piece);

// Gives a chunk's body without erased data. `position` is how many bytes of bodies the piece has before it.
using ChunkRedactor = std::function<std::string(Bytes body, uint64_t position)>;
// If that changes the piece, or its file has more than it names, writes it anew under `new_id`. Updates
// `piece`.
Status redact_piece(Disk& folder, ShardId shard, Piece& piece, uint64_t new_id, const ChunkRedactor& redact);

// Reads one shard of a finished backup: its markers, its held file, and its batches from the base to the cut.
class ShardReader {
 public:
  // The folder and the manifest must outlive this.
  ShardReader(Disk& folder, const Manifest& manifest, ShardId shard);

  // Once this is true, all was sound, and the log has just the entries and records that the cut counts.
  bool done() const { return done_; }
  // Reads one more chunk. Damage is EBADMSG.
  Status advance();
  // Whether the markers and the held file have been read.
  bool is_at_log() const { return piece_ >= manifest_.markers.size() + manifest_.held.size(); }
  // A sequence number that the log's last numbering so far has given.
  SeqNum reached() const { return reached_; }

  // The chunk's content, which holds until the next `advance`.
  const std::vector<Marker>& markers() const { return markers_; }
  Bytes held_chunks() const { return held_chunks_; }
  const std::vector<Batch>& batches() const { return batches_; }
  uint64_t chunk_bytes() const { return chunk_bytes_; }
  // Frees its memory.
  void drop_chunk();

 private:
  bool take_markers();
  bool take_held_chunks();
  bool take_batches();

  Disk& folder_;
  const State& cut_;
  const ShardId shard_;
  const ShardManifest& manifest_;
  size_t piece_ = 0;
  Piece read_;  // The part of it that has been read.
  Extent end_;
  SeqNum reached_;
  uint64_t held_bytes_ = 0;
  bool done_ = false;
  std::string body_;
  uint64_t chunk_bytes_ = 0;
  std::vector<Marker> markers_;
  Bytes held_chunks_;
  std::vector<Batch> batches_;
};

}  // namespace metalog::backup
