#include "server/storage/pages/page.h"

#include "common/base/check.h"

namespace metalog::storage {

bool Page::assign(const PageHead& head, std::string buffer) {
  facts = head.facts;
  chunks_.assign(head.chunks.begin(), head.chunks.end());
  missing_ = chunks_.size();
  items_ = std::move(buffer.assign(head.items));
  return find_places();
}

void Page::get_head(PageHead& head) const {
  head.facts = facts;
  head.chunks.assign(chunks_.begin(), chunks_.end());
  head.items = items(first_unchunked(), count());
}

bool Page::find_places() {
  places_.clear();
  SeqNum previous = missing_ > 0 ? chunks_[missing_ - 1].last : SeqNum();
  Item item;
  for (Bytes rest = items_; !rest.empty(); previous = item.seq) {
    const auto offset = static_cast<uint32_t>(items_.size() - rest.size());
    if (!take_item(rest, item) || item.seq <= previous) return false;
    places_.push_back({item.seq, offset});
  }
  return previous <= facts.cut;
}

size_t Page::first_after(SeqNum seq) const {
  return std::ranges::upper_bound(places_, seq, {}, &Place::seq) - places_.begin();
}

size_t Page::memory_bytes() const {
  return items_.capacity() + count() * sizeof(Place) + chunks_.size() * sizeof(PageChunk);
}

void Page::add(SeqNum seq, uint64_t time_ms, Bytes record) {
  CHECK(seq > facts.cut);
  places_.push_back({seq, static_cast<uint32_t>(items_.size())});
  std::array<char, kItemHeaderBytes> header{};
  store(header.data(), seq.value);
  store(header.data() + sizeof seq, time_ms);
  items_.append(header.data(), header.size()).append(record);
  facts.cut = seq;
}

void Page::restart_after(SeqNum seq) {
  CHECK(seq >= facts.cut);
  chunks_.clear();
  missing_ = 0;
  items_.clear();
  places_.clear();
  facts.begin_after_record(facts.cut = seq);
}

uint32_t Page::chunk_bytes() const {
  uint32_t sum = 0;
  for (const PageChunk& chunk : chunks_) sum += chunk.address.size_bytes;
  return sum;
}

std::span<const PageChunk> Page::missing_after(SeqNum seq) const {
  const auto missing = chunks().first(missing_);
  return {std::ranges::upper_bound(missing, seq, {}, &PageChunk::last), missing.end()};
}

bool Page::add_missing(std::string& items, size_t chunks) {
  CHECK(chunks <= missing_);
  missing_ -= chunks;
  items_.swap(items.append(items_));
  return find_places();
}

void Page::drop_oldest_chunk() {
  if (chunks_.front().last > facts.from) facts.begin_after_record(chunks_.front().last);
  chunks_.erase(chunks_.begin());
  if (missing_ > 0) return void(--missing_);
  items_.erase(0, offset(first_after(facts.from)));
  CHECK(find_places());
}

}  // namespace metalog::storage
