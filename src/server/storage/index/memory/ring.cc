#include "server/storage/index/memory/ring.h"

#include <bit>

namespace metalog::tag_index {
namespace {

// A whole generation leaves at once, and the next one uses its chunks.
constexpr size_t kMaxSpares = 12;

}  // namespace

Ring::Ring(Disk& disk, size_t chunk_nodes) : RingView(std::countr_zero(chunk_nodes)), disk_(disk) {
  CHECK(std::has_single_bit(chunk_nodes) && chunk_nodes > 1);
  add_chunk();
}

void Ring::add_chunk() {
  // Long before this, the index has told its callers that it is congested.
  CHECK(end_ + chunk_nodes() - begin_ < uint64_t{1} << kDistanceBits);
  if (spares_.empty()) spares_.push_back(std::make_shared<Chunk>(chunk_nodes()));
  owned_.push_back(std::move(spares_.back()));
  spares_.pop_back();
  chunks_.push_back(&owned_.back()->nodes[0]);
  id_checks_.push_back(&owned_.back()->id_checks[0]);
}

void Ring::drop_before(Number number) {
  CHECK(begin_ <= number && number <= end_);
  begin_ = number;
  for (; first_chunk_ < begin_ >> shift_; ++first_chunk_) {
    std::shared_ptr<Chunk> chunk = std::move(owned_.front());
    owned_.erase(owned_.begin());
    chunks_.erase(chunks_.begin());
    id_checks_.erase(id_checks_.begin());
    if (chunk->populated && spares_.size() < kMaxSpares) {
      spares_.push_back(std::move(chunk));
    } else {
      // Giving many pages back takes milliseconds.
      disk_.start_job([chunk = std::move(chunk)]() mutable { chunk.reset(); }, [] {});
    }
  }
}

// A quiet loop stays in its first chunk, of which it touches only what it uses.
void Ring::poll() {
  if (preparing_ || !spares_.empty() || (end_ & (chunk_nodes() - 1)) < chunk_nodes() / 2) return;
  preparing_ = true;
  const auto chunk = std::make_shared<Chunk>(chunk_nodes());
  disk_.start_job(
      [chunk] {
        chunk->nodes.populate();
        chunk->id_checks.populate();
      },
      [this, chunk] {
        preparing_ = false;
        chunk->populated = true;
        spares_.push_back(chunk);
      });
}

}  // namespace metalog::tag_index
