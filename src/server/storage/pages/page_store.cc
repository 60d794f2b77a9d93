#include "server/storage/pages/page_store.h"

#include "server/storage/erase/redaction.h"
#include "server/storage/pages/page_files.h"
#include "server/storage/pages/page_room.h"
#include "server/storage/pages/table_journal.h"

namespace metalog::storage {
namespace {

constexpr Duration kLongestCheckpointDelay = 1s;
constexpr Duration kMeasureInterval = 250ms;
// The cleaner writes pages again before their old file can go.
constexpr double kUsableRoom = 0.93;
constexpr double kSlackWithManyFiles = 2;

}  // namespace

struct PageStore::Parts {
  enum class Stage : uint8_t {
    kIdle,
    kFlushing,  // A commit waits for its pieces, or a slot could lead nowhere and hide an older page.
    kWriting,
  };

  struct Watchers {
    std::function<void(uint64_t)> on_set;
    std::function<void(uint64_t, Offset, bool)> on_mark;
    std::function<void(const PageFile&, Bytes)> on_write;
  };

  struct Retired {
    ShardId shard = 0;
    uint32_t number = 0;
    uint64_t commit = 0;  // It goes after this one.
  };

  std::vector<PageFile> unretired(ShardId shard, bool only_closed) const {
    std::vector<PageFile> found = files.files(shard, only_closed);
    for (const Retired& file : retired) {
      if (file.shard == shard)
        std::erase_if(found, [&](const PageFile& it) { return it.number == file.number; });
    }
    return found;
  }
  Watchers& watchers_of(ShardId shard) {
    if (shard >= watchers.size()) watchers.resize(shard + 1);
    return watchers[shard];
  }
  PageTable* table(ShardId shard) const { return shard < tables.size() ? tables[shard].get() : nullptr; }
  PageTable* usable(ShardId shard) const {
    PageTable* found = table(shard);
    return found != nullptr && !found->is_ahead ? found : nullptr;
  }
  PageTable::Totals totals(ShardId shard) const {
    return table(shard) != nullptr ? table(shard)->totals() : PageTable::Totals();
  }
  uint64_t size_bytes() const { return files.size_bytes() + journal.size_bytes(); }
  bool has_tables() const {
    return std::ranges::any_of(tables, [](const auto& it) { return it != nullptr; });
  }

  void put(ShardId shard, uint64_t key, const PackedSlot& slot) {
    if (tables[shard]->put(key, slot).exists() || slot.exists()) journal.note(shard, key, slot);
  }

  void discard(ShardId shard) {
    files.remove_all(shard);
    if (table(shard) == nullptr) return;
    tables[shard].reset();
    journal.note_discard(shard);
  }

  // It runs in every turn only while some table is ahead.
  void follow_replicas() {
    has_table_ahead = false;
    for (size_t id = 0; id < tables.size(); ++id) {
      const auto shard = static_cast<ShardId>(id);
      if (!tables[shard]) continue;
      const std::optional<PagePosition> now = position_of(shard);
      if (!now) {
        discard(shard);
        continue;
      }
      PageTable& table = *tables[shard];
      table.is_ahead &= now->settled < table.position.settled || now->through < table.position.through;
      table.position.settled = std::max(table.position.settled, now->settled);
      table.position.through = std::max(table.position.through, now->through);
      has_table_ahead |= table.is_ahead;
    }
  }

  Time keep_room() {
    if (env.now >= measure_at && (size_bytes() > 0 || wants_room || !room.is_measured())) {
      measure_at = env.now + kMeasureInterval;
      wants_room = false;
      files.measure([this](uint64_t free_bytes) { room.on_measured(free_bytes + journal.size_bytes()); });
      for (const ShardId shard : files.shards()) {
        if (!position_of(shard)) discard(shard);
      }
    }
    limit_bytes = room.limit_bytes();
    while (files.count() > options.most_files) evict(false);
    while (room.is_measured() && files.count() > 0 && size_bytes() > limit_bytes) evict(true);
    room.note_size(size_bytes());
    slack = find_slack();
    files.make_small_files(size_bytes() > limit_bytes / 2 && !has_many_files());
    return size_bytes() > 0 || wants_room ? measure_at : kNever;
  }

  double find_slack() const {
    uint64_t live_bytes = 1;
    for (const auto& it : tables) live_bytes += it ? it->totals().head_bytes + it->totals().chunk_bytes : 0;
    // Slots outlast their files for a while.
    live_bytes = std::min(live_bytes, files.size_bytes() + 1);
    const double room_bytes =
        kUsableRoom * static_cast<double>(limit_bytes) - static_cast<double>(journal.size_bytes());
    // A stripe ends in a filter, and before that in about half a block that no piece has fit into.
    const double for_pieces = 1 - 1.5 * kBlockBytes / static_cast<double>(options.stripe_bytes);
    const double by_bytes = for_pieces * std::max(room_bytes, 0.0) / static_cast<double>(live_bytes);
    return has_many_files() ? std::min(by_bytes, kSlackWithManyFiles) : by_bytes;
  }
  bool has_many_files() const { return files.count() > options.most_files / 4 * 3; }

  // A file that has been cleaned only waits for a commit, so losing it matters only after a crash.
  void evict(bool by_bytes) {
    if (!retired.empty()) return remove_retired();
    ++evicted_files;
    if (const ShardId shard = files.remove_oldest(by_bytes); files.files(shard, false).empty())
      discard(shard);
  }

  void remove_retired() {
    files.remove(retired.front().shard, retired.front().number);
    retired.pop_front();
  }

  bool has_room_for(size_t size) {
    wants_room = true;
    return size + files.size_bytes() / kEvictableParts + journal.size_bytes() <= limit_bytes;
  }

  Time commit() {
    const bool is_hurried = commits_wanted > commits_begun;
    if (stage == Stage::kIdle && (is_hurried || journal.has_news() || !retired.empty())) {
      if (commit_at == kNever) commit_at = env.now + options.commit_interval;
      if (env.now < commit_at && !is_hurried) return commit_at;
      commit_at = kNever;
      follow_replicas();
      journal.cut(*state);
      flush_ticket = files.flush();
      ++commits_begun;
      stage = Stage::kFlushing;
    }
    if (stage == Stage::kFlushing && files.has_flushed(flush_ticket)) {
      stage = Stage::kWriting;
      journal.write([this] {
        stage = Stage::kIdle;
        commits_done = commits_begun;
        while (!retired.empty() && retired.front().commit <= commits_done) remove_retired();
      });
    }
    return kNever;
  }

  // A piece may go past the limit, since the oldest file then makes room for it.
  static constexpr uint64_t kEvictableParts = 2;

  Env& env;
  const PageOptions options;
  const PositionOf position_of;
  PageRoom room;
  PageFiles files{env, options};
  PageTables tables{};
  TableJournal journal{env, tables, options.are_enabled(), options.stripe_bytes};
  const State* state = nullptr;
  bool has_table_ahead = true;
  std::vector<Watchers> watchers{};  // By shard.
  std::deque<Retired> retired{};
  size_t pulls = 0;
  size_t fresh_bytes = 0;
  uint64_t mirrored_bytes = 0;

  uint64_t limit_bytes = 0;
  double slack = 0;
  Time measure_at{};
  bool wants_room = false;
  uint64_t evicted_files = 0;

  Stage stage = Stage::kIdle;
  Time commit_at = kNever;
  uint64_t flush_ticket = 0;
  uint64_t commits_wanted = 0;
  uint64_t commits_begun = 0;
  uint64_t commits_done = 0;
  Time delays_until{};

  Parts(Env& env, PageOptions given, uint64_t capacity_bytes, Log& log, HeldDisk& held_disk,
        PositionOf position_of)
      : env(env),
        options(std::move(given)),
        position_of(std::move(position_of)),
        room(options, capacity_bytes, log, held_disk) {
    files.on_written = [this](ShardId shard, const PageFile& file, Bytes blocks) {
      if (const auto& watcher = watchers_of(shard).on_write) watcher(file, blocks);
    };
  }
};

PageStore::PageStore(Env& env, const PageOptions& options, uint64_t capacity_bytes, Log& log,
                     HeldDisk& held_disk, PositionOf position_of)
    : parts_(std::make_unique<Parts>(env, options, capacity_bytes, log, held_disk, std::move(position_of))) {}

PageStore::~PageStore() = default;

const PageOptions& PageStore::options() const { return parts_->options; }

// An earlier release wouldn't purge them.
bool PageStore::is_on() const {
  return parts_->options.are_enabled() && parts_->state != nullptr &&
         parts_->state->version() >= kThirdClusterVersion;
}

bool PageStore::has_slots(ShardId shard) const { return parts_->totals(shard).slots > 0; }

bool PageStore::is_ahead(ShardId shard) const { return parts_->table(shard) != parts_->usable(shard); }

void PageStore::prefetch(ShardId shard, std::span<const uint64_t> keys) const {
  if (const PageTable* table = parts_->table(shard)) table->prefetch(keys);
}

std::optional<PageSlot> PageStore::find(ShardId shard, uint64_t key) const {
  const PageTable* table = parts_->usable(shard);
  const PackedSlot slot = table != nullptr ? table->find(key) : PackedSlot();
  return slot.exists() ? std::optional(slot.unpacked()) : std::nullopt;
}

void PageStore::set(ShardId shard, uint64_t key, const PageSlot& slot) {
  CHECK(is_on() && slot.head.file != 0 && slot.head.size_bytes < PackedSlot::kBehind);
  PageTables& tables = parts_->tables;
  if (shard >= tables.size()) tables.resize(shard + 1);
  if (!tables[shard]) tables[shard] = std::make_unique<PageTable>();
  if (!tables[shard]->is_ahead) parts_->put(shard, key, PackedSlot::of(slot));
  if (const auto& watcher = parts_->watchers_of(shard).on_set) watcher(key);
}

bool PageStore::mark_behind(ShardId shard, uint64_t key, Offset by) {
  if (const auto& watcher = parts_->watchers_of(shard).on_mark) watcher(key, by, false);
  const PageTable* table = parts_->table(shard);
  if (table == nullptr || (table->is_ahead && by <= table->position.settled)) return false;
  PackedSlot slot = table->find(key);
  if (slot.exists() && !slot.is_behind()) {
    slot.head.size_bytes |= PackedSlot::kBehind;
    parts_->put(shard, key, slot);
  }
  return slot.exists() && !table->is_ahead;
}

void PageStore::revoke(ShardId shard, uint64_t key, Offset by) {
  if (const auto& watcher = parts_->watchers_of(shard).on_mark) watcher(key, by, true);
  const PageTable* table = parts_->table(shard);
  if (table != nullptr && (!table->is_ahead || by > table->position.settled)) parts_->put(shard, key, {});
}

void PageStore::drop(ShardId shard, uint64_t key) {
  if (parts_->usable(shard) != nullptr) parts_->put(shard, key, {});
}

uint64_t PageStore::scan(ShardId shard, uint64_t cursor,
                         const std::function<void(uint64_t, const PageSlot&)>& visit) const {
  constexpr size_t kEnoughSlots = 256;
  const PageTable* table = parts_->usable(shard);
  if (table == nullptr) return 0;
  for (size_t visited = 0; cursor < PageTable::kParts && visited < kEnoughSlots; ++cursor) {
    for (const auto& [key, slot] : table->part(cursor)) visit(key, slot.unpacked());
    visited += table->part(cursor).size();
  }
  return cursor < PageTable::kParts ? cursor : 0;
}

uint64_t PageStore::slots(ShardId shard) const { return parts_->totals(shard).slots; }
uint64_t PageStore::slots_behind(ShardId shard) const { return parts_->totals(shard).behind; }
uint64_t PageStore::head_bytes(ShardId shard) const { return parts_->totals(shard).head_bytes; }
uint64_t PageStore::chunk_bytes(ShardId shard) const { return parts_->totals(shard).chunk_bytes; }

size_t PageStore::most_content_bytes(size_t home_keys) const {
  return parts_->files.most_content_bytes(home_keys);
}

std::optional<PageAddress> PageStore::append(ShardId shard, PageStream stream, Bytes content,
                                             std::span<const uint64_t> home_keys) {
  if (!is_on() || !parts_->has_room_for(content.size())) return std::nullopt;
  return parts_->files.append(shard, stream, content, home_keys);
}

bool PageStore::append_raw(ShardId shard, const PageFile& file, Bytes blocks) {
  if (!is_on() || !parts_->has_room_for(blocks.size()) || !parts_->files.append_raw(shard, file, blocks))
    return false;
  parts_->mirrored_bytes += blocks.size();
  return true;
}

std::optional<Bytes> PageStore::without_erased(Bytes blocks, uint64_t offset, uint64_t purged,
                                               std::string& room) const {
  const Erasures& erasures = parts_->state->erasures();
  if (purged >= erasures.count()) return blocks;
  if (erasures.outdates(purged) || offset % kBlockBytes != 0 || blocks.size() % kBlockBytes != 0)
    return std::nullopt;
  std::vector<uint64_t> home_keys;
  for (uint64_t number = purged + 1; number <= erasures.count(); ++number)
    home_keys.push_back(sweep_key(erasures.at(number).tag));
  std::ranges::sort(home_keys);
  StripeFormat{parts_->env.cluster, options().stripe_bytes}.sweep(room.assign(blocks), offset, home_keys);
  return room;
}

uint64_t PageStore::flush(ShardId shard) { return parts_->files.flush(shard); }
bool PageStore::has_flushed(uint64_t ticket) const { return parts_->files.has_flushed(ticket); }

void PageStore::watch_sets(ShardId shard, std::function<void(uint64_t)> watcher) {
  parts_->watchers_of(shard).on_set = std::move(watcher);
}

void PageStore::watch_marks(ShardId shard, std::function<void(uint64_t, Offset, bool)> watcher) {
  parts_->watchers_of(shard).on_mark = std::move(watcher);
}

void PageStore::watch_writes(ShardId shard, std::function<void(const PageFile&, Bytes)> watcher) {
  parts_->watchers_of(shard).on_write = std::move(watcher);
}

size_t& PageStore::pulls() { return parts_->pulls; }
size_t& PageStore::fresh_bytes() { return parts_->fresh_bytes; }

void PageStore::start_read(ShardId shard, PageAddress address, ReadDone done) {
  start_read(shard, address, 0, std::move(done));
}

void PageStore::start_read(ShardId shard, PageAddress address, size_t lead_bytes, ReadDone done) {
  parts_->files.start_read(shard, address, lead_bytes, std::move(done));
}

Bytes PageStore::read_at_hand(PageAddress address) const { return parts_->files.read_at_hand(address); }

void PageStore::start_raw_read(ShardId shard, uint32_t number, uint64_t offset, size_t size_bytes,
                               ReadDone done) {
  parts_->files.start_raw_read(shard, number, offset, size_bytes, std::move(done));
}

const PendingReads& PageStore::pending_reads() const { return parts_->files.pending_reads(); }
uint64_t PageStore::loads_finished() const { return parts_->files.loads_finished(); }

std::vector<PageFile> PageStore::closed_files(ShardId shard) const {
  // A scan would find none of their pages.
  if (is_ahead(shard)) return {};
  return parts_->unretired(shard, true);
}
std::vector<PageFile> PageStore::files(ShardId shard) const { return parts_->unretired(shard, false); }

void PageStore::retire_file(ShardId shard, uint32_t number) {
  parts_->retired.push_back({shard, number, parts_->commits_begun + 1});
}

bool PageStore::is_short_of_room() const {
  return size_bytes() > parts_->limit_bytes / 4 * 3 || parts_->has_many_files();
}
bool PageStore::is_almost_full() const {
  return parts_->retired.empty() && size_bytes() > parts_->limit_bytes / 32 * 31;
}
double PageStore::slack() const { return parts_->slack; }
uint64_t PageStore::size_bytes() const { return parts_->size_bytes(); }

void PageStore::take_over(const State& state, uint64_t purged) {
  parts_->state = &state;
  parts_->files.take_over(purged, state.erasures().count());
  if (!is_on() || (parts_->has_tables() && !parts_->journal.is_of(state))) discard_all();
}

void PageStore::resume(ShardId shard, Offset settled) {
  const PageTable* table = parts_->table(shard);
  if (table == nullptr || !table->is_ahead || settled > table->position.settled) discard(shard);
}

void PageStore::discard(ShardId shard) { parts_->discard(shard); }

void PageStore::discard_all() {
  for (const ShardId shard : parts_->files.shards()) discard(shard);
  for (size_t shard = 0; shard < parts_->tables.size(); ++shard) discard(static_cast<ShardId>(shard));
}

void PageStore::start_sweep(std::vector<uint64_t> home_keys, uint64_t purged) {
  parts_->files.start_sweep(std::move(home_keys), purged);
}

bool PageStore::is_sweeping() const { return parts_->files.is_sweeping(); }

void PageStore::note_checkpoint() {
  if (!parts_->has_tables()) return;
  parts_->commits_wanted = parts_->commits_begun + 1;
  parts_->delays_until = parts_->env.now + kLongestCheckpointDelay;
}

bool PageStore::delays_checkpoint() const {
  return parts_->commits_done < parts_->commits_wanted && parts_->env.now < parts_->delays_until;
}

Time PageStore::poll() {
  Parts& parts = *parts_;
  CHECK(parts.state != nullptr);
  if (parts.has_table_ahead) parts.follow_replicas();
  Time next = is_on() ? parts.keep_room() : kNever;
  parts.journal.copy_slots(
      [&](ShardId shard, const PackedSlot& slot) { return !parts.files.has_file(shard, slot.head.file); });
  next = std::min({next, parts.commit(), parts.files.poll()});
  return delays_checkpoint() ? std::min(next, parts.delays_until) : next;
}

void PageStore::describe(Health& health) const {
  if (!options().are_enabled()) return;
  uint64_t slots = 0;
  uint64_t behind = 0;
  uint64_t live_bytes = 0;
  for (const auto& table : parts_->tables) {
    if (!table) continue;
    slots += table->totals().slots;
    behind += table->totals().behind;
    live_bytes += table->totals().head_bytes + table->totals().chunk_bytes;
  }
  health.gauge("storage_pages", "Tags that have a page on the disk.", slots);
  health.gauge("storage_pages_behind", "Those whose page lacks their newest records.", behind);
  health.gauge("storage_page_live_bytes", "Size of those pages.", live_bytes);
  health.gauge("storage_page_bytes", "Room that the files of tag pages take.", size_bytes());
  health.gauge("storage_page_limit_bytes", "Room that they may take.", parts_->limit_bytes);
  health.counter("storage_page_evicted_files_total", "Files of tag pages given up for want of room.",
                 parts_->evicted_files);
  health.counter("storage_page_table_written_bytes_total", "Bytes written to keep the table of pages.",
                 parts_->journal.written_bytes());
  health.counter("storage_page_mirrored_bytes_total", "Bytes of tag pages copied from primaries.",
                 parts_->mirrored_bytes);
  parts_->files.describe(health);
}

}  // namespace metalog::storage
