#include "server/storage/reads/tag_pages.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "common/base/hash.h"
#include "common/base/knob.h"
#include "server/storage/index/files/mirror.h"

namespace metalog::storage {
namespace {

using tag_index::Mirror;
using tag_index::Region;

constexpr size_t kWriteBytes = 256 * kKiB;
constexpr size_t kMaxChunks = 128;
constexpr size_t kMaxEntryBytes = 16 * kKiB;
constexpr size_t kMaxGatheredBytes = 200 * kKiB;

struct [[gnu::packed]] Item {  // Its entry follows.
  uint64_t seq;
  uint64_t time_ms;
  uint32_t size_bytes;
};
struct ChunkInfo {
  Region region;
  SeqNum first;
  SeqNum last;
};
struct HeadInfo {  // Its chunks' infos follow, then the hashes of all its IDs, and then its items.
  TagKey tag;
  SeqNum after;
  uint32_t chunks;
  uint32_t ids;
};

struct Chunk : ChunkInfo {
  std::string items;  // Empty unless it is loaded.
  bool loading = false;
};

struct Page {
  TagKey tag;
  SeqNum after;   // It has all the tag's records above this.
  Region stored;  // Its head, unless it has changed since.
  boost::container::small_vector<Chunk, 4> chunks;
  std::string items;
  boost::container::small_vector<uint32_t, 40> ids;
  std::vector<std::pair<Address, wire::Fetch>> waiters;
  size_t counted_bytes = 0;
  int loads = 0;
  bool has_head = true;
  bool dirty = false;
  bool used = false;
  bool dropped = false;
};

template <class T>
void put(std::string& out, const T& value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

void put_item(std::string& out, const Posting& posting, Bytes entry) {
  put(out, Item{posting.seq.value, posting.time_ms, static_cast<uint32_t>(entry.size())});
  out.append(entry);
}

template <class Visit>
void for_items(Bytes items, Visit visit) {
  while (!items.empty()) {
    const Item item = load<Item>(items.data());
    visit(item, items.data() + sizeof(Item));
    items.remove_prefix(sizeof(Item) + item.size_bytes);
  }
}

// A file that is overwritten in a circle, and never synced. Offsets only grow.
class Circle {
 public:
  Circle(Disk& disk, const char* name, uint64_t size_bytes) : disk_(disk), size_bytes_(size_bytes) {
    file_ = *disk.open(name, {.create = true, .direct = true});
    CHECK(file_->allocate(size_bytes));
  }

  bool has(Region region) const { return region.offset + size_bytes_ > end_ + 16 * kWriteBytes; }

  Region write(std::initializer_list<Bytes> parts) {
    size_t size = sizeof(uint64_t);
    for (const Bytes part : parts) size += part.size();
    CHECK(size <= kWriteBytes);
    if (buffers_.empty() || end_ + size > buffers_.rbegin()->first + kWriteBytes) begin_buffer();
    auto& [begin, buffer] = *buffers_.rbegin();
    char* const at = buffer->memory().data() + (end_ - begin);
    char* to = at + sizeof(uint64_t);
    for (const Bytes part : parts) to += part.copy(to, part.size());
    store(at, hash64({at + sizeof(uint64_t), size - sizeof(uint64_t)}, end_));
    written_bytes += size;
    return {std::exchange(end_, end_ + size), size};
  }

  // `done` gets no bytes if they are bad. It may run at once.
  template <class Done>
  void read(Region region, Done done) {
    const auto checked = [region](Bytes bytes) {
      const Bytes content = bytes.substr(sizeof(uint64_t));
      return load<uint64_t>(bytes.data()) == hash64(content, region.offset) ? content : Bytes();
    };
    if (const auto at = buffers_.find(region.offset / kWriteBytes * kWriteBytes); at != buffers_.end())
      return done(checked({at->second->memory().data() + region.offset % kWriteBytes, region.size_bytes}));
    if (mirrors_.empty()) mirrors_.push_back(new Mirror);
    Mirror* mirror = mirrors_.back();
    mirrors_.pop_back();
    const Region place{region.offset % size_bytes_, region.size_bytes};
    mirror->cover(place);
    ++reads;
    file_->start_read(mirror->offset(), mirror->memory(), [=, this](const Status& status) {
      done(status ? checked(mirror->at(place)) : Bytes());
      mirrors_.push_back(mirror);
    });
  }

  uint64_t reads = 0;
  uint64_t written_bytes = 0;

 private:
  void begin_buffer() {
    if (!buffers_.empty()) {
      const auto& [begin, buffer] = *buffers_.rbegin();
      end_ = begin + kWriteBytes;
      disk_.start_job(
          [file = file_, at = begin % size_bytes_, memory = buffer->memory()] {
            CHECK(file->write(at, {memory.data(), memory.size()}));
          },
          [this, begin = begin] { spares_.push_back(std::move(buffers_.extract(begin).mapped())); });
    }
    if (spares_.empty()) spares_.emplace_back(std::make_unique<Mirror>())->cover({0, kWriteBytes});
    buffers_[end_] = std::move(spares_.back());
    spares_.pop_back();
  }

  Disk& disk_;
  const uint64_t size_bytes_;
  std::shared_ptr<File> file_;
  uint64_t end_ = 0;
  std::map<uint64_t, std::unique_ptr<Mirror>> buffers_;  // Those that aren't written yet.
  std::vector<std::unique_ptr<Mirror>> spares_;
  std::vector<Mirror*> mirrors_;
};

struct KeyHash {
  using is_avalanching = void;
  size_t operator()(const TagKey& tag) const { return tag.low * 0x9e3779b97f4a7c15 ^ tag.high; }
};

}  // namespace

struct TagPages::State {
  // A page's address, or its head's offset and size with the top bit.
  using Slot = uint64_t;
  static constexpr Slot kOnDisk = Slot{1} << 63;
  static Slot slot_of(Region head) { return kOnDisk | head.offset << 18 | head.size_bytes; }

  explicit State(Env& in)
      : env(in),
        heads(env.disk(), "pages-heads", knob("X_HEADS_MB", 900) * kMiB),
        chunks(env.disk(), "pages-chunks", knob("X_CHUNKS_MB", 1100) * kMiB) {}

  Page& create(const TagKey& tag) {
    Page* page = new Page{tag};
    table[tag] = reinterpret_cast<Slot>(page);
    resident.push_back(page);
    return *page;
  }

  void count(Page& page) {
    size_t size = sizeof(Page) + page.items.capacity();
    for (const Chunk& chunk : page.chunks) size += chunk.items.size();
    resident_bytes += size - std::exchange(page.counted_bytes, size);
  }

  void drop(const TagKey& tag) {
    const auto at = table.find(tag);
    if (at == table.end()) return;
    if ((at->second & kOnDisk) == 0) reinterpret_cast<Page*>(at->second)->dropped = true;
    table.erase(at);
  }

  void lose(Page& page) {
    if (!page.dropped) drop(page.tag);
    ++lost;
  }

  void end_load(Page& page) {
    count(page);
    ++loads_finished;
    if (--page.loads > 0) return;
    ready.insert(ready.end(), page.waiters.begin(), page.waiters.end());
    page.waiters.clear();
  }

  // It begins to load a head that is on the disk.
  Page* get(const TagKey& tag) {
    const auto at = table.find(tag);
    if (at == table.end()) return nullptr;
    if ((at->second & kOnDisk) == 0) return reinterpret_cast<Page*>(at->second);
    const Region head{(at->second - kOnDisk) >> 18, at->second % (1 << 18)};
    if (!heads.has(head)) return table.erase(at), ++lost, nullptr;
    Page& page = *resident.emplace_back(new Page{tag, {}, head});
    at->second = reinterpret_cast<Slot>(&page);
    page.has_head = false;
    ++page.loads;
    heads.read(head, [this, &page](Bytes bytes) {
      if (bytes.empty() || load<HeadInfo>(bytes.data()).tag != page.tag) return lose(page), end_load(page);
      const auto info = load<HeadInfo>(bytes.data());
      bytes.remove_prefix(sizeof(HeadInfo));
      page.after = info.after;
      for (size_t i = 0; i < info.chunks; ++i, bytes.remove_prefix(sizeof(ChunkInfo)))
        page.chunks.push_back({load<ChunkInfo>(bytes.data())});
      page.ids.insert(page.ids.begin(), info.ids, 0);
      bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(page.ids.data()), info.ids * sizeof(uint32_t)));
      page.items.reserve(page.items.size() + bytes.size() + 384);
      page.items.insert(0, bytes);  // Records may have been added meanwhile.
      page.has_head = true;
      end_load(page);
    });
    return page.dropped ? nullptr : &page;
  }

  std::optional<Lookup> find(Page& page, const PostingRange& range, std::vector<Posting>& found) {
    found.clear();
    page.used = true;
    if (!page.has_head) return Lookup::kWait;
    const auto take = [&](Bytes items) {
      const size_t begin = found.size();
      for_items(items, [&](const Item& item, const char* entry) {
        if (item.seq > range.after.value && item.seq <= range.upto.value)
          found.push_back({SeqNum(item.seq), item.time_ms, {kPagedBit | reinterpret_cast<uint64_t>(entry), item.size_bytes}});
      });
      if (range.backward) std::reverse(found.begin() + static_cast<ptrdiff_t>(begin), found.end());
    };
    if (!range.backward && range.after < page.after) return std::nullopt;
    size_t awaited = 0;
    const size_t parts = page.chunks.size() + 1;
    for (size_t i = 0; i < parts && found.size() + awaited < range.limit; ++i) {
      const size_t part = range.backward ? parts - 1 - i : i;
      if (part == parts - 1) {
        take(page.items);
        continue;
      }
      Chunk& chunk = page.chunks[part];
      if (chunk.last <= range.after || chunk.first > range.upto) continue;
      if (chunk.items.empty() && !chunk.loading) {
        if (!chunks.has(chunk.region)) return lose(page), std::nullopt;
        chunk.loading = true;
        ++page.loads;
        chunks.read(chunk.region, [this, &page, part](Bytes bytes) {
          if (bytes.empty()) lose(page);
          page.chunks[part].items = bytes;
          page.chunks[part].loading = false;
          end_load(page);
        });
        if (page.dropped) return std::nullopt;
      }
      chunk.loading ? void(++awaited) : take(chunk.items);
    }
    if (awaited > 0) return found.clear(), Lookup::kWait;
    if (found.size() < range.limit && range.after < page.after) return found.clear(), std::nullopt;
    found.resize(std::min(found.size(), range.limit));
    return Lookup::kReady;
  }

  // All but the newest record go to a chunk. Chunks that a replay has loaded may be joined.
  void seal(Page& page) {
    const auto is_loaded = [](const Chunk& chunk) { return !chunk.items.empty(); };
    if (page.chunks.size() >= join_from && std::ranges::all_of(page.chunks, is_loaded) &&
        page.counted_bytes < kMaxGatheredBytes) {
      for (; !page.chunks.empty(); page.chunks.pop_back()) page.items.insert(0, page.chunks.back().items);
    }
    if (page.items.size() < chunk_bytes) return;
    ChunkInfo info;
    const char* newest = nullptr;
    SeqNum newest_seq;
    for_items(page.items, [&](const Item& item, const char* entry) {
      if (info.first == SeqNum()) info.first = SeqNum(item.seq);
      info.last = std::exchange(newest_seq, SeqNum(item.seq));
      newest = entry - sizeof(Item);
    });
    const size_t size = newest - page.items.data();
    if (size == 0) return;
    info.region = chunks.write({Bytes(page.items).substr(0, size)});
    page.chunks.push_back({info});
    page.items.erase(0, size);
  }

  void evict(Page& page) {
    if (!page.dropped && (page.chunks.size() > kMaxChunks || page.items.size() > kMaxGatheredBytes)) drop(page.tag);
    if (!page.dropped && page.dirty) {
      seal(page);
      scratch.clear();
      put(scratch, HeadInfo{page.tag, page.after, static_cast<uint32_t>(page.chunks.size()), static_cast<uint32_t>(page.ids.size())});
      for (const ChunkInfo& chunk : page.chunks) put(scratch, chunk);
      page.stored = heads.write({scratch, {reinterpret_cast<const char*>(page.ids.data()), page.ids.size() * sizeof(uint32_t)}, page.items});
    }
    if (!page.dropped) table[page.tag] = slot_of(page.stored);
    resident_bytes -= page.counted_bytes;
    delete &page;
  }

  Env& env;
  const size_t memory_bytes = knob("X_PAGES", 0) * kMiB;
  const size_t chunk_bytes = knob("X_CHUNK", 2700);
  const size_t join_from = knob("X_JOIN", 1000);
  Circle heads;
  Circle chunks;
  boost::unordered_flat_map<TagKey, Slot, KeyHash> table;
  std::deque<Page*> resident;
  size_t resident_bytes = 0;
  std::vector<std::pair<Address, wire::Fetch>> ready;
  std::vector<Posting> postings;
  std::string scratch;
  uint64_t loads_finished = 0;
  uint64_t lost = 0;
  uint64_t gathered = 0;
  size_t parked = 0;
};

TagPages::TagPages(Env& env) : state_(knob("X_PAGES", 0) > 0 ? std::make_unique<State>(env) : nullptr) {}
TagPages::~TagPages() = default;

bool TagPages::has(const TagKey& tag) const { return state_ && state_->table.contains(tag); }
void TagPages::prefetch(const TagKey& /*tag*/) const {}
uint64_t TagPages::loads_finished() const { return state_ ? state_->loads_finished : 0; }

void TagPages::drop(const TagKey& tag) {
  if (state_) state_->drop(tag);
}

void TagPages::add(const TagKey& tag, SeqNum after, const Posting& posting, Bytes entry) {
  if (entry.empty() || entry.size() > kMaxEntryBytes) return drop(tag);
  const bool had = has(tag);
  Page* page = state_->get(tag);
  if (page == nullptr) (page = &state_->create(tag))->after = had ? posting.seq - 1 : after;
  put_item(page->items, posting, entry);
  page->ids.push_back(posting.id_hash);
  page->dirty = true;
  page->used = false;  // The step has ended.
  state_->count(*page);
}

void TagPages::gather(const TagKey& tag, SeqNum after, std::span<const Posting> postings,
                      std::span<const Bytes> entries) {
  std::string items;
  for (size_t i = 0; i < postings.size(); ++i) put_item(items, postings[i], entries[i]);
  if (items.size() > kMaxGatheredBytes) return;
  drop(tag);
  Page& page = state_->create(tag);
  page.after = after;
  page.items = std::move(items);
  for (const Posting& posting : postings) page.ids.push_back(posting.id_hash);
  page.dirty = page.used = true;
  state_->count(page);
  ++state_->gathered;
}

std::optional<Lookup> TagPages::find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  Page* page = state_ ? state_->get(tag) : nullptr;
  return page != nullptr ? state_->find(*page, range, found) : std::nullopt;
}

bool TagPages::lacks_id(const TagKey& tag, uint32_t id_hash) const {
  static const bool is_on = knob("X_PAGE_IDS", 1) != 0;
  if (!state_ || !is_on) return false;
  const auto at = state_->table.find(tag);
  if (at == state_->table.end() || (at->second & State::kOnDisk) != 0) return false;
  const Page& page = *reinterpret_cast<const Page*>(at->second);
  return page.has_head && page.after == SeqNum() && std::ranges::count(page.ids, id_hash) == 0;
}

bool TagPages::park(Address from, const wire::Fetch& fetch) {
  Page* page = state_ && fetch.id.empty() && !fetch.lists_held ? state_->get(fetch.tag) : nullptr;
  if (page == nullptr) return false;
  // A page in memory without chunks has nothing to wait for.
  if (page->has_head && (page->chunks.empty() || (!fetch.backward && fetch.after >= page->chunks.back().last)))
    return false;
  if (state_->find(*page, {fetch.after, fetch.upto, fetch.limit + (fetch.backward ? 0U : 1U), fetch.backward},
                   state_->postings) != Lookup::kWait)
    return false;
  page->waiters.emplace_back(from, fetch);
  // The engine would take a long silence for a fault.
  static const size_t tells_from = knob("X_TELL", 64);
  if (++state_->parked > tells_from)
    state_->env.send(from, wire::FetchReply{.route = fetch.route, .status = wire::FetchStatus::kQueued});
  return true;
}

void TagPages::resume(const std::function<void(Address, const wire::Fetch&)>& serve) {
  if (!state_) return;
  state_->parked -= state_->ready.size();
  for (const auto& [from, fetch] : state_->ready) serve(from, fetch);
  state_->ready.clear();
}

void TagPages::poll() {
  if (!state_) return;
  std::deque<Page*>& resident = state_->resident;
  for (size_t left = resident.size(); left > 0 && state_->resident_bytes > state_->memory_bytes; --left) {
    Page* page = resident.front();
    resident.pop_front();
    page->loads > 0 || std::exchange(page->used, false) ? resident.push_back(page) : state_->evict(*page);
  }
}

void TagPages::describe(Health& health) const {
  if (!state_) return;
  health.counter("pages_reads_total", "Disk reads of heads and chunks.", state_->heads.reads + state_->chunks.reads);
  health.counter("pages_chunk_reads_total", "Those of chunks.", state_->chunks.reads);
  health.counter("pages_written_bytes_total", "Bytes of heads and chunks.",
                 state_->heads.written_bytes + state_->chunks.written_bytes);
  health.counter("pages_lost_total", "Pages that were overwritten or bad.", state_->lost);
  health.counter("pages_gathered_total", "Pages made from a fetch's answer.", state_->gathered);
  health.gauge("pages_tags", "Tags that have a page.", state_->table.size());
  health.gauge("pages_resident", "Pages in memory.", state_->resident.size());
}

}  // namespace metalog::storage
