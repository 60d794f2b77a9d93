#include "server/storage/pages/chunks.h"

#include "server/storage/pages/shelf.h"

namespace metalog::storage {
namespace {

constexpr size_t kMostRecordBytes = 64 * kKiB;
constexpr size_t kMostChunkBytes = 128 * kKiB;
// The head lists them, and is written often.
constexpr size_t kMostChunks = 1024;
// A replay that has read so many writes them as one, and so does a catch-up that finds many more.
constexpr size_t kChunksWorthJoining = 3;
constexpr size_t kTooManySmallChunks = 16;
// A larger chunk is written again only once it can grow by half.
constexpr size_t kSmallBytes = 32 * kKiB;

ChunkName name_of(const TagKey& tag, SeqNum after, const PageChunk& chunk) {
  return chunk.is_gap() ? ChunkName{{}, tag, after, chunk.last} : ChunkName{.address = chunk.address};
}

ChunkName name_of(const Page& page, size_t index) {
  return name_of(page.facts.tag, page.chunk_from(index), page.chunks()[index]);
}

}  // namespace

Chunks::~Chunks() {
  for (const auto& [name, chunk] : cached_) memory_.remove(*chunk);
}

size_t Chunks::most_bytes() const {
  return std::min(kMostChunkBytes, context_.page_store.most_content_bytes() / 2);
}

bool Chunks::fits(Bytes record) const { return record.size() <= std::min(kMostRecordBytes, most_bytes()); }

size_t Chunks::most_for_a_page() const { return std::min(kMostChunks, most_bytes() / 2 / sizeof(PageChunk)); }

CachedChunk* Chunks::peek(const ChunkName& name) const {
  const auto found = cached_.find(name);
  return found != cached_.end() ? found->second.get() : nullptr;
}

CachedChunk& Chunks::add_entry(const ChunkName& name) {
  if (CachedChunk* old = peek(name)) forget(*old);
  CachedChunk& chunk = *(cached_[name] = std::make_unique<CachedChunk>(shelf_, name));
  memory_.touch(chunk);
  return chunk;
}

void Chunks::forget(CachedChunk& chunk) {
  memory_.remove(chunk);
  memory_.recycle(std::move(chunk.page).take_buffer());
  cached_.erase(ChunkName(chunk.name));
}

void Chunks::forget(const CachedPage& head, size_t begin, size_t end) {
  for (size_t i = begin; i < end; ++i) {
    if (CachedChunk* chunk = peek(name_of(head.page, i))) forget(*chunk);
  }
}

CachedChunk* Chunks::find(CachedPage& head, size_t index) {
  CachedChunk* chunk = peek(name_of(head.page, index));
  if (chunk == nullptr || chunk->is_loading()) return chunk;
  if (!chunk->is_lost && !shelf_.may_have_erased(*chunk)) {
    memory_.touch(*chunk);
    return chunk;
  }
  forget(*chunk);
  if (const PageChunk lost = head.page.chunks()[index]; !lost.is_gap()) {
    ++memory_.counters.lost;
    head.page.replace_chunks(index, index + 1, {{PageChunk{lost.last, {}}}});
    shelf_.note_change(head);
  }
  return nullptr;
}

CachedChunk* Chunks::open(CachedPage& head, size_t index) {
  CachedChunk* chunk = find(head, index);
  if (const PageChunk listed = head.page.chunks()[index]; chunk == nullptr && !listed.is_gap()) {
    CachedChunk& added = add_entry(name_of(head.page, index));
    added.ticket = ++tickets_;
    added.vetted = context_.purged;
    added.page.facts.cut = listed.last;
    context_.page_store.start_read(
        shelf_.shard(), listed.address,
        [self = std::weak_ptr(self_), address = listed.address, ticket = tickets_](Bytes content) {
          const auto chunks = self.lock();
          CachedChunk* waiting = chunks ? (*chunks)->peek({.address = address}) : nullptr;
          if (waiting != nullptr && waiting->ticket == ticket) (*chunks)->on_read(*waiting, content);
        });
    chunk = added.is_loading() ? &added : find(head, index);
  }
  if (chunk != nullptr && chunk->is_loading()) head.awaited_chunk = chunk->name.address;
  return chunk;
}

void Chunks::on_read(CachedChunk& chunk, Bytes content) {
  chunk.ticket = 0;
  chunk.is_lost = content.empty() ||
                  !chunk.page.assign({chunk.page.facts, {}, content}, memory_.new_buffer(content.size()));
  memory_.touch(chunk);
  shelf_.pin(chunk);
}

bool Chunks::is_awaited(const CachedPage& head) const {
  const CachedChunk* chunk = head.awaited_chunk.file != 0 ? peek({.address = head.awaited_chunk}) : nullptr;
  return chunk != nullptr && chunk->is_loading();
}

void Chunks::keep(const TagKey& tag, SeqNum after, const PageChunk& chunk, Bytes items) {
  CachedChunk& kept = add_entry(name_of(tag, after, chunk));
  kept.vetted = context_.state().erasures().count();
  CHECK(kept.page.assign({{.cut = chunk.last}, {}, items}, memory_.new_buffer(items.size())));
  memory_.touch(kept);
}

void Chunks::stow(const TagKey& tag, SeqNum after, Bytes items, bool stores, bool keeps, List& list) {
  while (!items.empty()) {
    PageChunk chunk;
    size_t size_bytes = 0;
    Item item;
    for (Bytes rest = items; !chunk.is_one_record() && take_item(rest, item);) {
      const size_t with_it = items.size() - rest.size();
      const bool is_large = !fits(item.record.bytes);
      if (size_bytes > 0 && (is_large || with_it > most_bytes())) break;
      size_bytes = with_it;
      chunk = is_large ? PageChunk::of_one_record(item.seq, with_it) : PageChunk{item.seq, {}};
    }
    CHECK(size_bytes > 0);
    const Bytes content = items.substr(0, size_bytes);
    if (stores && !chunk.is_one_record())
      chunk.address = shelf_.append(PageStream::kLasting, content, content).value_or(PageAddress());
    if (keeps) keep(tag, after, chunk, content);
    after = list.emplace_back(chunk).last;
    items.remove_prefix(size_bytes);
  }
}

void Chunks::move_out(CachedPage& head, size_t count) {
  const Page& page = head.page;
  const size_t end = page.chunks().size();
  const bool is_vetted = head.vetted == context_.state().erasures().count();
  List list;
  stow(page.facts.tag, page.chunk_from(end),
       page.items(std::min(page.first_after(page.facts.from), count), count), is_vetted && shelf_.is_keeper(),
       is_vetted && (head.is_replayed || !memory_.is_tight()), list);
  replace_oldest(head, count, list);
}

void Chunks::replace_oldest(CachedPage& head, size_t count, std::span<const PageChunk> chunks) {
  Page& page = head.page;
  page.replace_chunks(page.chunks().size(), page.chunks().size(), chunks);
  // A buffer that a long answer has grown would go on counting.
  const size_t left_bytes = page.items(count, page.count()).size();
  memory_.recycle(page.move_to(memory_.new_buffer(left_bytes + kSpareBytes), count));
  memory_.touch(head);
}

void Chunks::mend(CachedPage& head, size_t index, SeqNum after, SeqNum upto, Bytes items) {
  Page& page = head.page;
  const PageChunk gap = page.chunks()[index];
  const SeqNum from = page.chunk_from(index);
  CHECK(gap.is_gap() && from <= after && after < upto && upto <= gap.last);
  if (gap.is_one_record() && !items.empty()) return keep(page.facts.tag, from, gap, items);

  const bool stores = shelf_.admits(items);
  const bool is_last = index + 1 == page.chunks().size();
  List list;
  if (from < after) list.push_back({after, {}});
  const bool joins_head = stores && is_last && upto == gap.last && fits(items);
  if (!joins_head) {
    stow(page.facts.tag, after, items, stores, true, list);
    const SeqNum reached = items.empty() ? after : list.back().last;
    // A range without records becomes a part of the next, unless that is a gap and would hide this knowledge.
    if (reached < upto && (upto < gap.last || (!is_last && page.chunks()[index + 1].is_unknown())))
      keep(page.facts.tag, reached, list.emplace_back(PageChunk{upto, {}}), {});
    if (upto < gap.last) list.push_back({gap.last, {}});
  }
  if (list.size() == 1 && list.front() == gap) return;
  page.replace_chunks(index, index + 1, list);
  if (joins_head) page.prepend(items);
  stores ? shelf_.note_change(head) : memory_.touch(head);
  ++memory_.counters.mended;
}

size_t Chunks::joinable_from(const Page& page, size_t begin, size_t end, size_t least) const {
  size_t best = end;
  size_t sum_bytes = 0;
  size_t largest_bytes = 0;
  for (size_t i = end; i > begin && !page.chunks()[i - 1].is_gap(); --i) {
    const size_t size_bytes = page.chunks()[i - 1].address.size_bytes;
    sum_bytes += size_bytes;
    largest_bytes = std::max(largest_bytes, size_bytes);
    if (sum_bytes > most_bytes()) break;
    if (end - i + 1 >= least && (sum_bytes <= kSmallBytes || 3 * largest_bytes <= 2 * sum_bytes))
      best = i - 1;
  }
  return best;
}

Chunks::Outcome Chunks::rewrite(CachedPage& head, size_t begin, size_t end, bool keeps) {
  Page& page = head.page;
  boost::container::small_vector<CachedChunk*, 8> parts;
  for (size_t i = begin; i < end; ++i) {
    if (parts.emplace_back(open(head, i)) == nullptr) return Outcome::kDone;
  }
  if (std::ranges::any_of(parts, &CachedChunk::is_loading)) {
    for (CachedChunk* part : parts) shelf_.pin(*part);
    return Outcome::kWaits;
  }
  std::string items = memory_.new_buffer(0);
  for (size_t i = begin; i < end; ++i) {
    const Page& part = parts[i - begin]->page;
    items += part.items(part.first_after(page.chunk_from(i)), part.count());
  }
  const std::optional<PageAddress> address = shelf_.append(PageStream::kLasting, items, items);
  if (!address) return Outcome::kRefused;
  for (CachedChunk* part : parts) forget(*part);
  const PageChunk joined{page.chunks()[end - 1].last, *address};
  if (keeps) keep(page.facts.tag, {}, joined, items);
  page.replace_chunks(begin, end, {&joined, 1});
  shelf_.note_change(head);
  return Outcome::kDone;
}

void Chunks::join(CachedPage& head, size_t begin, size_t end) {
  begin = std::max(begin, head.page.first_chunk_after({}));
  while (end >= begin + kChunksWorthJoining) {
    const size_t first = joinable_from(head.page, begin, end, kChunksWorthJoining);
    if (first < end && rewrite(head, first, end, true) != Outcome::kDone) return;
    end = std::min(first, end - 1);
  }
}

bool Chunks::join_newest(CachedPage& head) {
  const size_t end = head.page.chunks().size();
  if (end < kTooManySmallChunks) return true;
  const size_t first = joinable_from(head.page, head.page.first_chunk_after({}), end, kTooManySmallChunks);
  return first == end || rewrite(head, first, end, head.is_replayed) != Outcome::kWaits;
}

// Each goes together with as many of the next as fit. But those leave unused room behind, so not if that is
// short.
bool Chunks::rewrite_upto(CachedPage& head, uint32_t file) {
  const Page& page = head.page;
  const uint32_t joins_upto = context_.page_store.is_short_of_room() ? file : UINT32_MAX;
  for (size_t begin = page.first_chunk_after({}); begin < page.chunks().size();) {
    const std::span<const PageChunk> chunks = page.chunks();
    if (chunks[begin].is_gap() || chunks[begin].address.file > file) {
      ++begin;
      continue;
    }
    size_t end = begin + 1;
    for (size_t sum_bytes = chunks[begin].address.size_bytes; end < chunks.size(); ++end) {
      sum_bytes += chunks[end].address.size_bytes;
      if (chunks[end].is_gap() || chunks[end].address.file > joins_upto || sum_bytes > most_bytes()) break;
    }
    const size_t count = chunks.size();
    const PageChunk first = chunks[begin];
    const Outcome outcome = rewrite(head, begin, end, head.is_replayed);
    if (outcome != Outcome::kDone) return outcome == Outcome::kRefused;
    // Otherwise a later one was lost, and the run is shorter now.
    if (page.chunks().size() != count || page.chunks()[begin] != first) ++begin;
  }
  return true;
}

void Chunks::on_purge() {
  unvetted_.clear();
  for (const auto& [name, chunk] : cached_) unvetted_.push_back(name);
}

bool Chunks::vet_some(size_t most) {
  for (size_t i = 0; i < most && !unvetted_.empty(); ++i, unvetted_.pop_back()) {
    CachedChunk* chunk = peek(unvetted_.back());
    if (chunk != nullptr && !chunk->is_loading() && shelf_.may_have_erased(*chunk)) forget(*chunk);
  }
  return unvetted_.empty();
}

}  // namespace metalog::storage
