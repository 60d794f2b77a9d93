#include "server/storage/pages/page.h"

#include "common/base/check.h"

namespace metalog::storage {

bool Page::assign(const PageHead& head, std::string buffer) {
  facts = head.facts;
  chunks_.assign(head.chunks.begin(), head.chunks.end());
  items_ = std::move(buffer.assign(head.items));
  return find_places();
}

void Page::get_head(PageHead& head) const {
  head.facts = facts;
  head.chunks.assign(chunks_.begin(), chunks_.end());
  head.items = items_;
}

bool Page::find_places() {
  places_.clear();
  SeqNum previous = chunks_.empty() ? SeqNum() : chunks_.back().last;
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

std::string Page::move_to(std::string buffer, size_t first) {
  const auto skipped_bytes = static_cast<uint32_t>(offset(first));
  places_.erase(places_.begin(), places_.begin() + static_cast<ptrdiff_t>(first));
  for (Place& place : places_) place.offset -= skipped_bytes;
  if (first > 0) places_.shrink_to_fit();
  return std::exchange(items_, std::move(buffer.assign(items_, skipped_bytes)));
}

void Page::prepend(Bytes items) {
  items_.insert(0, items);
  CHECK(find_places());
}

size_t Page::first_chunk_after(SeqNum seq) const {
  return std::ranges::upper_bound(chunks_, std::max(seq, facts.from), {}, &PageChunk::last) - chunks_.begin();
}

void Page::replace_chunks(size_t begin, size_t end, std::span<const PageChunk> others) {
  const auto at = [&](size_t index) { return chunks_.begin() + static_cast<ptrdiff_t>(index); };
  chunks_.insert(chunks_.erase(at(begin), at(end)), others.begin(), others.end());
}

void Page::extend_down(SeqNum from) {
  CHECK(from < facts.from);
  move_to({}, first_after(facts.from));
  replace_chunks(0, first_chunk_after({}), {{PageChunk{facts.from, {}}}});
  facts.from = from;
  facts.from_is_record = false;
}

void Page::extend_up(SeqNum cut) {
  CHECK(count() == 0 && cut >= facts.cut);
  if (cut == facts.cut) return;
  if (!chunks_.empty() && chunks_.back().is_unknown()) chunks_.pop_back();
  chunks_.push_back({facts.cut = cut, {}});
}

void Page::shorten(SeqNum kept_from, size_t most) {
  size_t count = 0;
  for (; count < chunks_.size(); ++count) {
    const PageChunk& chunk = chunks_[count];
    if (chunk.last <= facts.from) continue;
    if (chunk.last >= kept_from && chunks_.size() - count <= most) break;
    facts.from = chunk.last;
    facts.from_is_record = !chunk.is_unknown();
  }
  replace_chunks(0, count, {});
}

PageSlot slot_of(PageAddress head, std::span<const PageChunk> chunks) {
  PageSlot slot{.head = head};
  for (const PageChunk& chunk : chunks) {
    if (chunk.is_gap()) continue;
    slot.chunk_bytes += chunk.address.size_bytes;
    if (slot.oldest_chunk_file == 0 || chunk.address.file < slot.oldest_chunk_file)
      slot.oldest_chunk_file = chunk.address.file;
  }
  return slot;
}

}  // namespace metalog::storage
