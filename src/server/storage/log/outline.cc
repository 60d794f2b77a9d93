// The file is a row of envelopes, each with a Piece. A new segment's pieces overwrite the last one's.
#include "server/storage/log/outline.h"

#include "common/actor/small_file.h"
#include "common/wire/codec.h"

namespace metalog::wal {
namespace {

constexpr Duration kWriteInterval = 500ms;

struct Piece {
  uint64_t salt = 0;
  uint64_t end = 0;
  Bytes headers;  // Each follows a varint of the gap between the last batch's entries and its own.
};

Status write_at(Disk& disk, uint64_t offset, Bytes bytes) {
  const auto file = disk.open(kOutlineFile, {.create = true});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  if (Status status = (*file)->write(offset, bytes); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  return *size == 0 ? disk.sync_folder() : Status();
}

bool take_batches(Piece piece, uint64_t position, std::vector<StoredBatch>& batches) {
  std::vector<StoredBatch> taken;
  while (!piece.headers.empty()) {
    uint32_t gap_bytes = 0;
    StoredBatch& batch = taken.emplace_back();
    if (!take_number(piece.headers, gap_bytes) || !take_batch_header(piece.headers, batch)) return false;
    batch.position = position + gap_bytes;
    position = end_of(batch.location());
  }
  if (position != piece.end) return false;
  batches.insert(batches.end(), taken.begin(), taken.end());
  return true;
}

}  // namespace

std::vector<StoredBatch> read_outline(Disk& disk, ClusterId cluster, const Segment& segment) {
  std::vector<StoredBatch> batches;
  const Result<std::string> bytes = read_whole_file(disk, kOutlineFile);
  uint64_t position = segment.begin();
  for (Bytes rest = bytes ? Bytes(*bytes) : Bytes();;) {
    const Result<Bytes> content = take_wrapped(Magic::kOutline, cluster, rest);
    const auto piece = content ? decode<Piece>(*content) : std::nullopt;
    if (!piece || piece->salt != segment.salt || !take_batches(*piece, position, batches)) return batches;
    position = piece->end;
  }
}

void OutlineWriter::add(const Segment& segment, const StoredBatch& batch, Bytes header) {
  if (std::exchange(salt_, segment.salt) != segment.salt) {
    end_ = segment.begin();
    headers_.clear();
    piece_.clear();
    file_bytes_ = 0;
    write_at_ = kNever;
  }
  if (write_at_ == kNever) write_at_ = env_.now + kWriteInterval;
  append_varint(headers_, batch.position - end_);
  headers_.append(header);
  end_ = end_of(batch.location());
}

Time OutlineWriter::poll(uint64_t durable_position) {
  if (!is_enabled_ || is_writing_) return kNever;
  if (env_.now < write_at_) return write_at_;
  if (piece_.empty()) {
    piece_ = wrap(Magic::kOutline, env_.cluster, encoded(Piece{salt_, end_, headers_.view()}));
    piece_end_ = end_;
    headers_.clear();
  }
  if (durable_position >= piece_end_) write();
  return kNever;
}

void OutlineWriter::write() {
  is_writing_ = true;
  const auto status = std::make_shared<Status>();
  env_.disk().start_job([&disk = env_.disk(), offset = file_bytes_, bytes = piece_,
                         status] { *status = write_at(disk, offset, bytes); },
                        [this, salt = salt_, status] {
                          is_writing_ = false;
                          if (salt != salt_) return;
                          if (*status) file_bytes_ += std::exchange(piece_, {}).size();
                          write_at_ = piece_.empty() && headers_.empty() ? kNever : env_.now + kWriteInterval;
                        });
}

}  // namespace metalog::wal
