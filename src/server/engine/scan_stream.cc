#include "server/engine/scan_stream.h"

#include <algorithm>

#include "server/engine/clients.h"

namespace metalog::engine {
namespace {

constexpr uint64_t kTopRank = uint64_t{1} << 63;
constexpr size_t kLeastAnswerBytes = 16 * kKiB;
// A filter may leave almost nothing, and the replicas still have to look at all of a span.
constexpr uint64_t kLeastFilteredSpan = 1024;
constexpr uint64_t kMaxSpan = uint64_t{1} << 19;
// What a replica reads at most for a small answer.
constexpr size_t kMostFilteredBytes = kMiB;

}  // namespace

ScanStream::ScanStream(Selection selection, SeqNum from, ShardId shards, size_t usual_item_bytes)
    : selection_(std::move(selection)),
      first_shard_(selection_.share.first_shard(shards)),
      end_shard_(selection_.share.end_shard(shards)),
      usual_item_bytes_(usual_item_bytes),
      position_(rank_of(from)),
      horizon_(position_) {
  CHECK(first_shard_ < end_shard_ && end_shard_ <= shards);
}

ScanStream::Rank ScanStream::rank_of(SeqNum position) const {
  return selection_.backward ? kTopRank - position.value : position.value;
}

SeqNum ScanStream::position_of(Rank rank) const { return SeqNum(rank_of(SeqNum(rank))); }

uint64_t ScanStream::kept_span() const {
  if (position() + 1 < trimmed_before_) return 0;
  return selection_.backward ? position() + 1 - trimmed_before_ : kTopRank;
}

void ScanStream::note_trim(SeqNum before) {
  trimmed_before_ = std::max(trimmed_before_, before);
  horizon_ = position_ + std::min(open_span(), kept_span());
}

uint64_t ScanStream::span_of(size_t records) const {
  if (selection_.takes_all()) return std::min<uint64_t>(records, kMaxSpan);
  const double spacing = (lately_.span + selection_.share.count) / (lately_.records + 1);
  return std::clamp(static_cast<uint64_t>(spacing * static_cast<double>(records)), kLeastFilteredSpan,
                    kMaxSpan);
}

size_t ScanStream::item_bytes() const {
  return lately_.records < 1 ? usual_item_bytes_ : static_cast<size_t>(lately_.size_bytes / lately_.records);
}

void ScanStream::open(uint64_t span, size_t size_bytes) {
  strands_.resize(end_shard_ - first_shard_);
  horizon_ = std::max(horizon_, position_ + std::min(span, kept_span()));
  planned_bytes_ = size_bytes;
}

bool ScanStream::is_bulk() const { return planned_bytes_ > kSmallPageBytes; }

// Twice an even share, or more for a shard that lately had more, while the memory lasts. A shard's records
// come in sequence ranges, so a short span gets the shares of a whole page.
uint32_t ScanStream::limit_for(const Strand& strand) const {
  const size_t page_bytes = is_bulk() ? wire::kPageBytes : kSmallPageBytes;
  const size_t allowed_bytes = 2 * std::max(planned_bytes_, page_bytes);
  const size_t free_bytes = allowed_bytes - std::min(allowed_bytes, held_bytes_);
  // The reader may be waiting for this shard, and nothing is freed until it has answered.
  if (free_bytes == 0 && strand.covered > position_) return 0;
  const auto span = static_cast<double>(horizon_ - strand.covered);
  const auto planned_bytes =
      static_cast<size_t>(static_cast<double>(planned_bytes_) * span / static_cast<double>(open_span()));
  const size_t even_bytes = 2 * std::max(planned_bytes, page_bytes) / std::max<size_t>(strands_.size(), 2);
  const size_t usual_bytes = std::min(static_cast<size_t>(2 * strand.bytes_per_rank * span), free_bytes);
  return static_cast<uint32_t>(
      std::clamp(std::max(even_bytes, usual_bytes), kLeastAnswerBytes, wire::kPageBytes));
}

bool ScanStream::choose_fetches(const RecentSeqRanges& seq_ranges, std::vector<ShardId>& chosen) {
  bool passed = false;
  for (ShardId shard = first_shard_; shard < end_shard_ && position_ < horizon_; ++shard) {
    Strand& strand = strand_of(shard);
    if (strand.is_asked() || strand.covered >= horizon_) continue;
    strand.covered = std::max(strand.covered, position_);
    const SeqNum near = position_of(strand.covered);
    const SeqNum far = position_of(horizon_);
    if (seq_ranges.last_seq(shard) <= std::min(near, far)) {
      strand.covered = horizon_;
      passed = true;
      continue;
    }
    strand.asked_upto = horizon_;
    strand.min_through = std::min(std::max(near, far), seq_ranges.last_seq(shard));
    strand.limit_bytes = limit_for(strand);
    held_bytes_ += strand.limit_bytes;
    if (strand.is_asked()) chosen.push_back(shard);
  }
  return passed;
}

wire::Fetch ScanStream::fetch_for(ShardId shard) const {
  const Strand& strand = strands_.at(shard - first_shard_);
  CHECK(strand.is_asked() && strand.covered < strand.asked_upto);
  const SeqNum near = position_of(strand.covered);
  const SeqNum far = position_of(strand.asked_upto);
  return {.shard = shard,
          .tag = kWholeShard,
          .after = std::min(near, far),
          .upto = std::max(near, far),
          .min_through = strand.min_through,
          .limit_bytes = strand.limit_bytes,
          .backward = selection_.backward,
          .id = Bytes(selection_.prefix),
          .scan = wire::ShardScan{selection_.share, selection_.batches}};
}

size_t ScanStream::read_bytes_for(ShardId shard) const {
  const Strand& strand = strands_.at(shard - first_shard_);
  const size_t records = std::min(strand.asked_upto - strand.covered, kMaxSpan) / strands_.size();
  return std::min(records * item_bytes(),
                  selection_.takes_all() ? size_t{strand.limit_bytes} : kMostFilteredBytes);
}

bool ScanStream::are_in_order(Bytes items, Rank after, Rank upto) const {
  for (Item item; !items.empty(); after = rank_of_record(item.seq)) {
    if (!take_item(items, item) || rank_of_record(item.seq) <= after) return false;
  }
  return after <= upto;
}

bool ScanStream::on_answer(ShardId shard, const wire::FetchReply& reply) {
  Strand& strand = strand_of(shard);
  // The replica may have trimmed further than this engine knows.
  const bool trimmed =
      reply.status == wire::FetchStatus::kTrimmed && fetch_for(shard).after + 1 < reply.trimmed_before;
  if (trimmed) {
    note_trim(reply.trimmed_before);
  } else {
    const Rank covered = reply.cut_at ? rank_of(*reply.cut_at) : strand.asked_upto;
    if (reply.status != wire::FetchStatus::kOk || reply.through < strand.min_through ||
        covered <= strand.covered || covered > strand.asked_upto ||
        !are_in_order(reply.items, strand.covered, covered)) {
      return false;
    }
    const auto span = static_cast<double>(covered - std::exchange(strand.covered, covered));
    strand.bytes_per_rank =
        std::max(static_cast<double>(reply.items.size()) / span, strand.bytes_per_rank / 2);
  }
  held_bytes_ -= std::exchange(strand.limit_bytes, 0);
  if (trimmed || reply.items.empty()) return true;
  held_bytes_ += strand.answers.emplace_back(reply.items).size();
  if (strand.answers.size() == 1) push_head(shard);
  return true;
}

void ScanStream::push_head(ShardId shard) {
  const Strand& strand = strand_of(shard);
  heads_.emplace(rank_of_record(SeqNum(load<uint64_t>(strand.answers.front().data() + strand.offset))),
                 shard);
}

std::optional<ShardId> ScanStream::awaited() const {
  const auto last = std::ranges::min_element(strands_, {}, &Strand::covered);
  if (last == strands_.end() || last->covered >= horizon_) return std::nullopt;
  return static_cast<ShardId>(first_shard_ + (last - strands_.begin()));
}

ScanStream::Rank ScanStream::covered_by_all() const {
  const std::optional<ShardId> last = awaited();
  return last ? std::max(position_, strands_[*last - first_shard_].covered) : horizon_;
}

// Numbers are dense, so the next one needs no word from the other shards, which may as well be down. Only a
// filter makes gaps, and passing one takes every shard's answer.
uint32_t ScanStream::take(Buffer& page, uint64_t span, uint32_t most_records, size_t full_bytes) {
  const Rank began = position_;
  const size_t bytes_before = page.size();
  const Rank end = position_ + std::min(span, open_span());
  const Rank passable = selection_.takes_all() ? position_ : std::min(covered_by_all(), end);
  uint32_t records = 0;
  while (position_ < end && records < most_records && page.size() < full_bytes) {
    const Rank next = heads_.empty() ? end + 1 : heads_.top().first;
    position_ = std::max(position_, std::min(next - 1, passable));
    if (position_ == end || next > position_ + 1) break;
    records += take_seq_range(page, end, most_records - records, full_bytes);
  }
  count_taken(position_ - began, records, page.size() - bytes_before);
  return records;
}

uint32_t ScanStream::take_seq_range(Buffer& page, Rank end, uint32_t most_records, size_t full_bytes) {
  const ShardId shard = heads_.top().second;
  heads_.pop();
  Strand& strand = strand_of(shard);
  const Bytes items = Bytes(strand.answers.front()).substr(strand.offset);
  size_t size_bytes = 0;
  uint32_t records = 0;
  Item item;
  for (Bytes rest = items; position_ < end && records < most_records &&
                           page.size() + size_bytes < full_bytes && take_item(rest, item) &&
                           rank_of_record(item.seq) == position_ + 1;) {
    size_bytes = items.size() - rest.size();
    ++records;
    ++position_;
  }
  page.append(items.substr(0, size_bytes));
  // Two shards have given one number, which no sound replica does. The first one's record stands.
  if (records == 0) size_bytes = kItemHeaderBytes + item.record.bytes.size();
  strand.offset += size_bytes;
  if (size_bytes == items.size()) {
    held_bytes_ -= std::exchange(strand.offset, 0);
    strand.answers.pop_front();
  }
  if (!strand.answers.empty()) push_head(shard);
  return records;
}

void ScanStream::count_taken(uint64_t span, uint32_t records, size_t size_bytes) {
  taken_bytes_ += size_bytes;
  if (span == 0) return;
  if (lately_.size_bytes > wire::kPageBytes || lately_.span > kMaxSpan) {
    lately_ = {lately_.span / 2, lately_.records / 2, lately_.size_bytes / 2};
  }
  lately_.span += static_cast<double>(span);
  lately_.records += records;
  lately_.size_bytes += static_cast<double>(size_bytes);
}

}  // namespace metalog::engine
