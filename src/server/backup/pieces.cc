#include "server/backup/pieces.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog::backup {
namespace {

struct ChunkHeader {
  uint64_t checksum = 0;
  uint32_t size_bytes = 0;
};

constexpr size_t kHeaderBytes = 12;

// The chain begins at the piece's ID, so a chunk is sound only in its own file and place.
uint64_t checksum_after(const Piece& before, Bytes body) {
  return hash64(body, before.size_bytes == 0 ? before.id : before.checksum);
}

void extend(Piece& piece, Bytes body, uint64_t checksum) {
  piece.checksum = checksum;
  piece.size_bytes += kHeaderBytes + body.size();
}

Failure damage(ShardId shard, const Piece& piece, Bytes what) {
  return {text("the backup is damaged: ", piece.name(shard), ' ', what), EBADMSG};
}

Result<std::shared_ptr<File>> open_piece(Disk& folder, ShardId shard, const Piece& piece) {
  auto file = folder.open(piece.name(shard), {});
  if (!file)
    return file.failure().error_number == ENOENT ? damage(shard, piece, "is missing") : file.failure();
  const Result<uint64_t> size = (*file)->size();
  if (!size) return size.failure();
  if (*size < piece.size_bytes) return damage(shard, piece, "is cut short");
  return file;
}

// Reads the chunk that follows the part `read`, and extends that.
Status read_chunk(Disk& folder, ShardId shard, const Piece& piece, Piece& read, std::string& body) {
  const auto file = open_piece(folder, shard, piece);
  if (!file) return file.failure();
  const Failure changed = damage(shard, piece, text("has a bad checksum after byte ", read.size_bytes));
  const uint64_t left = piece.size_bytes - read.size_bytes;
  if (left < kHeaderBytes) return changed;
  body.resize(kHeaderBytes);
  if (Status status = (*file)->read(read.size_bytes, body); !status) return status;
  const ChunkHeader header = *decode<ChunkHeader>(body);
  if (header.size_bytes > std::min(left - kHeaderBytes, kMaxMessageBytes)) return changed;
  body.resize(header.size_bytes);
  if (Status status = (*file)->read(read.size_bytes + kHeaderBytes, body); !status) return status;
  if (header.checksum != checksum_after(read, body)) return changed;
  extend(read, body, header.checksum);
  if (read.size_bytes == piece.size_bytes && read.checksum != piece.checksum) return changed;
  return {};
}

}  // namespace

Status append_chunk(Disk& folder, ShardId shard, Piece& piece, Bytes body, bool durably) {
  CHECK(body.size() <= kMaxMessageBytes);
  const auto file = folder.open(piece.name(shard), {.create = piece.size_bytes == 0});
  if (!file) return file.failure();
  const ChunkHeader header{checksum_after(piece, body), static_cast<uint32_t>(body.size())};
  if (Status status = (*file)->write(piece.size_bytes, encoded(header)); !status) return status;
  if (Status status = (*file)->write(piece.size_bytes + kHeaderBytes, body); !status) return status;
  if (Status status = durably ? (*file)->sync() : Status(); !status) return status;
  extend(piece, body, header.checksum);
  return {};
}

Status check_piece(Disk& folder, ShardId shard, const Piece& piece) {
  std::string body;
  for (Piece read{piece.id}; read.size_bytes < piece.size_bytes;) {
    if (Status status = read_chunk(folder, shard, piece, read, body); !status) return status;
  }
  return {};
}

Status check_piece_size(Disk& folder, ShardId shard, const Piece& piece) {
  const auto file = open_piece(folder, shard, piece);
  return file ? Status() : file.failure();
}

Status redact_piece(Disk& folder, ShardId shard, Piece& piece, uint64_t new_id, const ChunkRedactor& redact) {
  const auto for_each_chunk = [&](const std::function<Status(Bytes, Bytes)>& visit) -> Status {
    std::string body;
    uint64_t position = 0;
    for (Piece read{piece.id}; read.size_bytes < piece.size_bytes; position += body.size()) {
      if (Status status = read_chunk(folder, shard, piece, read, body); !status) return status;
      if (Status status = visit(body, redact(body, position)); !status) return status;
    }
    return {};
  };
  const auto file = open_piece(folder, shard, piece);
  const Result<uint64_t> size = file ? (*file)->size() : file.failure();
  if (!size) return size.failure();
  bool changes = *size > piece.size_bytes;
  Status status = for_each_chunk([&](Bytes body, Bytes redacted) {
    changes |= body != redacted;
    return Status();
  });
  if (!status || !changes) return status;
  Piece copy{.id = new_id, .end = piece.end};
  status = for_each_chunk(
      [&](Bytes /*body*/, Bytes redacted) { return append_chunk(folder, shard, copy, redacted); });
  if (status) piece = copy;
  return status;
}

ShardReader::ShardReader(Disk& folder, const Manifest& manifest, ShardId shard)
    : folder_(folder),
      cut_(manifest.state),
      shard_(shard),
      manifest_(manifest.shards[shard]),
      end_(manifest_.base.extent) {}

Status ShardReader::advance() {
  CHECK(!done_);
  drop_chunk();
  if (piece_ == manifest_.piece_count()) {
    const Extent& ordered = cut_.shard(shard_).ordered;
    done_ = end_.length == ordered.length && end_.records == ordered.records &&
            held_bytes_ == manifest_.holds.file.size_bytes;
    if (done_) return {};
    return Failure{text("the backup is damaged: shard ", shard_, " doesn't end at the cut"), EBADMSG};
  }
  const Piece& piece = manifest_.piece(piece_);
  read_.id = piece.id;
  if (Status status = read_chunk(folder_, shard_, piece, read_, body_); !status) return status;
  const bool fits = is_at_log()                         ? take_batches()
                    : piece_ < manifest_.markers.size() ? take_markers()
                                                        : take_held_chunks();
  if (!fits) return damage(shard_, piece, "doesn't fit the cut");
  chunk_bytes_ = kHeaderBytes + body_.size();
  if (read_.size_bytes == piece.size_bytes) {
    ++piece_;
    read_ = {};
  }
  return {};
}

void ShardReader::drop_chunk() {
  markers_ = std::vector<Marker>();
  batches_ = std::vector<Batch>();
  held_chunks_ = {};
  std::string().swap(body_);
  chunk_bytes_ = 0;
}

bool ShardReader::take_markers() {
  Bytes body = body_;
  return take(body, markers_) && body.empty() && std::ranges::all_of(markers_, [this](const Marker& marker) {
           return marker.tag != kWholeShard && marker.seq < manifest_.holds.points.copied_forward;
         });
}

bool ShardReader::take_held_chunks() {
  held_chunks_ = body_;
  return storage::are_sound_chunks(body_, std::exchange(held_bytes_, held_bytes_ + body_.size()));
}

bool ShardReader::take_batches() {
  Bytes body = body_;
  if (!take(body, batches_) || !body.empty()) return false;
  std::erase_if(batches_, [this](const Batch& batch) { return batch.end() <= manifest_.base.extent.length; });
  const ShardState& shard = cut_.shard(shard_);
  for (const Batch& batch : batches_) {
    if (batch.shard != shard_ || batch.first != end_.length || batch.entries.size() > kMaxBatchBytes)
      return false;
    if (batch.first >= shard.known_from() && batch.epoch != shard.epoch_at(batch.first)) return false;
    storage::Entry entry;
    for (Bytes rest = batch.entries; !rest.empty(); ++end_.length) {
      if (!take_entry(rest, entry)) return false;
      if (entry.is_record()) ++end_.records;
      const bool numbers =
          entry.kind == storage::EntryKind::kNumbering || entry.kind == storage::EntryKind::kOldNumbering;
      if (SeqRange range; numbers && take_seq_range(entry.numbering.seq_ranges, range))
        reached_ = range.first_seq;
    }
    if (end_.length != batch.end()) return false;
  }
  return true;
}

}  // namespace metalog::backup
