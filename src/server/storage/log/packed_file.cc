// The file begins with the map: the number of masks, and the masks, in signed blocks of which each comes
// twice. The kept grains follow without gaps.
#include "server/storage/log/packed_file.h"

#include <bit>
#include <cerrno>
#include <cstring>

#include "common/base/check.h"

namespace metalog::wal {
namespace {

constexpr size_t kGrainBytes = kBlockBytes / 64;
constexpr size_t kMapCopies = 2;
constexpr uint64_t kChecksumsGrain = uint64_t{1} << 63;

uint64_t whole_blocks(uint64_t size_bytes) { return (size_bytes + kBlockBytes - 1) / kBlockBytes; }
uint64_t map_blocks(size_t masks) { return kMapCopies * blocks_for((masks + 1) * sizeof(uint64_t)); }

class PackedFile final : public File {
 public:
  PackedFile(std::shared_ptr<File> file, std::vector<uint64_t> masks)
      : file_(std::move(file)), masks_(std::move(masks)) {
    starts_.push_back(map_blocks(masks_.size()) * kBlockBytes);
    for (const uint64_t mask : masks_) starts_.push_back(starts_.back() + std::popcount(mask) * kGrainBytes);
  }

  Status read(uint64_t offset, std::span<char> into) override {
    const Result<Stretch> stretch = stretch_of(offset, into.size());
    if (!stretch) return stretch.failure();
    Status status = file_->read(stretch->offset, stretch->bytes());
    if (status) unpack(*stretch, into);
    return status;
  }

  void start_read(uint64_t offset, std::span<char> into, Callback done) override {
    Result<Stretch> found = stretch_of(offset, into.size());
    CHECK(found.ok());
    const auto stretch = std::make_shared<Stretch>(std::move(*found));
    file_->start_read(stretch->offset, stretch->bytes(),
                      [this, stretch, into, done = std::move(done)](const Status& status) {
                        if (status) unpack(*stretch, into);
                        done(status);
                      });
  }

  // The neighbours' grains are written as they were, so a torn write doesn't harm them.
  Status write(uint64_t offset, Bytes bytes) override {
    const Result<Stretch> stretch = stretch_of(offset, bytes.size());
    if (!stretch) return stretch.failure();
    const Blocks& blocks = stretch->blocks;
    std::ranges::fill(blocks.span(blocks.count() - 1, 1), 0);
    for (const uint64_t edge : {starts_[stretch->first], starts_[stretch->end]}) {
      if (edge % kBlockBytes == 0 || edge == starts_.back()) continue;
      const size_t shared = (edge - stretch->offset) / kBlockBytes;
      const Status status = read_block(*file_, stretch->offset + shared * kBlockBytes, blocks.at(shared));
      if (status) continue;
      Failure failure = status.failure();
      failure.error_number = EAGAIN;
      return failure;
    }
    for_each_grain(*stretch, [&](char* grain, size_t at) { bytes.copy(grain, kGrainBytes, at); });
    return file_->write(stretch->offset, blocks.view(0, blocks.count()));
  }

  Status sync() override { return file_->sync(); }
  Result<uint64_t> size() override { return masks_.size() * kBlockBytes; }

  Status resize(uint64_t /*size_bytes*/) override { return sealed(); }
  Status allocate(uint64_t /*size_bytes*/) override { return sealed(); }
  Status discard_below(uint64_t /*offset*/) override { return sealed(); }
  void start_durable_write(uint64_t /*offset*/, Bytes /*bytes*/, Callback done) override { done(sealed()); }

 private:
  // The blocks of the packed file that have the grains of the segment's blocks from `first` to `end`.
  struct Stretch {
    std::span<char> bytes() const { return blocks.span(0, blocks.count()); }

    size_t first = 0;
    size_t end = 0;
    uint64_t offset = 0;
    Blocks blocks;
  };

  static Failure sealed() { return {"a packed segment is sealed", EINVAL}; }

  Result<Stretch> stretch_of(uint64_t offset, size_t size_bytes) const {
    const size_t first = offset / kBlockBytes;
    const size_t end = first + size_bytes / kBlockBytes;
    if (end > masks_.size()) return Failure{"a packed segment ends before that block", ENODATA};
    const uint64_t from = starts_[first] / kBlockBytes;
    return Stretch{first, end, from * kBlockBytes, Blocks(whole_blocks(starts_[end]) - from)};
  }

  void for_each_grain(const Stretch& stretch, const auto& visit) const {
    char* grain = stretch.blocks.at(0) + (starts_[stretch.first] - stretch.offset);
    for (size_t block = stretch.first; block < stretch.end; ++block) {
      for (uint64_t mask = masks_[block]; mask != 0; mask &= mask - 1, grain += kGrainBytes)
        visit(grain, (block - stretch.first) * kBlockBytes + std::countr_zero(mask) * kGrainBytes);
    }
  }

  void unpack(const Stretch& stretch, std::span<char> into) const {
    std::ranges::fill(into, 0);
    for_each_grain(stretch,
                   [&](const char* grain, size_t at) { std::memcpy(&into[at], grain, kGrainBytes); });
  }

  const std::shared_ptr<File> file_;
  const std::vector<uint64_t> masks_;
  std::vector<uint64_t> starts_;  // Of each block's grains in the packed file, and then their end.
};

}  // namespace

GrainMap::GrainMap(const Segment& segment)
    : segment_(segment.id), masks_(segment.size_bytes() / kBlockBytes, UINT64_MAX) {
  std::fill_n(masks_.begin() + 1, segment.end_block() - segment.id - 1, kChecksumsGrain);
}

void GrainMap::keep(Location location) {
  for (uint64_t block = block_of(location.position); block < blocks_for(end_of(location)); ++block) {
    const Location part = part_in(block, location);
    const size_t begin = part.position % kPayloadBytes;
    for (size_t grain = begin / kGrainBytes; grain * kGrainBytes < begin + part.size_bytes; ++grain)
      masks_[block - segment_] |= uint64_t{1} << grain;
  }
}

uint64_t GrainMap::packed_blocks() const {
  uint64_t grains = 0;
  for (const uint64_t mask : masks_) grains += std::popcount(mask);
  return map_blocks(masks_.size()) + whole_blocks(grains * kGrainBytes);
}

Status GrainMap::write(File& file, FileId id) const {
  const Blocks blocks = Blocks::zeros(map_blocks(masks_.size()));
  for (size_t copy = 0; copy < kMapCopies; ++copy) {
    for (size_t i = 0; i <= masks_.size(); ++i) {
      const size_t at = i * sizeof(uint64_t);
      store(blocks.at(block_of(at) * kMapCopies + copy) + at % kPayloadBytes,
            i == 0 ? uint64_t{masks_.size()} : masks_[i - 1]);
    }
  }
  for (size_t i = 0; i < blocks.count(); ++i) sign_block(blocks.at(i), id, i, BlockKind::kTable);
  return file.write(0, blocks.view(0, blocks.count()));
}

std::shared_ptr<File> GrainMap::view_of(std::shared_ptr<File> file) const {
  return std::make_shared<PackedFile>(std::move(file), masks_);
}

Result<std::shared_ptr<File>> open_packed(std::shared_ptr<File> file, FileId id) {
  const Blocks block(1);
  std::vector<uint64_t> words;
  for (uint64_t first = 0; words.empty() || words.size() <= words.front(); first += kMapCopies) {
    bool is_sound = false;
    Status failed;
    for (uint64_t i = first; i < first + kMapCopies && !is_sound; ++i) {
      if (Status status = read_block(*file, i * kBlockBytes, block.at(0)); !status) failed = status;
      is_sound = is_signed(block.at(0), id, i, BlockKind::kTable);
    }
    // A map that can't be read may be sound, and then no patch may overwrite it.
    if (!is_sound && !failed) return failed.failure();
    if (!is_sound) return file;
    for (size_t at = 0; at < kPayloadBytes; at += sizeof(uint64_t))
      words.push_back(load<uint64_t>(block.at(0) + at));
  }
  words.resize(words.front() + 1);
  words.erase(words.begin());
  return std::shared_ptr<File>(std::make_shared<PackedFile>(std::move(file), std::move(words)));
}

}  // namespace metalog::wal
