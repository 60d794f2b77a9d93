#include "server/storage/pages/table_journal.h"

#include <map>

#include "common/actor/block_memory.h"
#include "common/actor/file_format.h"
#include "common/base/text.h"

namespace metalog::storage {
namespace {

constexpr Bytes kPrefix = "page-table-";
// With fewer, a boot would read more. With more, each step would write more.
constexpr int64_t kCopiesPerChange = 2;
// A round must end even if nothing changes.
constexpr int64_t kCopiesPerCommit = 16'384;
constexpr size_t kMostWaitingBytes = 64 * kMiB;
constexpr size_t kRoundEnded = SIZE_MAX;

FileFormat format_of(ClusterId cluster) {
  return {.magic = 0x4254504d /* "MPTB" */, .version = 1, .cluster = cluster};
}

struct TablePosition {
  ShardId shard = 0;
  PagePosition position;
};

// A commit is an envelope with this and its records, padded to whole blocks.
struct CommitHead {
  uint64_t id = 0;
  uint64_t previous = 0;
  TableJournal::Seen seen;
  std::vector<TablePosition> tables;
};

struct SlotRecord {
  ShardId shard = 0;
  bool discards_all = false;
  uint64_t key = 0;
  PackedSlot slot;
};

std::map<uint64_t, std::string> list_files(Disk& disk) {
  std::map<uint64_t, std::string> files;
  const auto names = disk.list();
  if (!names) return files;
  for (const std::string& name : *names) {
    if (const std::optional<uint64_t> number = number_of_file(name, kPrefix)) files[*number] = name;
  }
  return files;
}

}  // namespace

struct TableJournal::Commit {
  Status run(Disk& disk, ClusterId cluster) {
    Status status = head.tables.empty() ? Status() : append(disk, cluster);
    if (!status && offset == 0) std::ignore = disk.remove(text(kPrefix, number));
    if (!status || !ends_older_files) return status;
    for (const auto& [other, name] : list_files(disk)) {
      if (other != number || head.tables.empty()) std::ignore = disk.remove(name);
    }
    return {};
  }

  Status append(Disk& disk, ClusterId cluster) {
    if (!file) {
      const auto opened = disk.open(text(kPrefix, number), {.create = true, .direct = true});
      if (Status status = opened ? disk.sync_folder() : opened.failure(); !status) return status;
      file = *opened;
    }
    const std::string bytes = with_checksum({format_of(cluster), encoded(head).append(records.view())});
    size_bytes = padded_to_blocks(bytes.size());
    const BlockMemory memory = allocate_block_memory(size_bytes);
    std::memset(memory.get() + bytes.copy(memory.get(), size_bytes), 0, size_bytes - bytes.size());
    const Status status = file->write(offset, {memory.get(), size_bytes});
    return status ? file->sync() : status;
  }

  CommitHead head;
  Buffer records;
  uint64_t number = 0;
  std::shared_ptr<File> file;
  uint64_t offset = 0;
  bool ends_older_files = false;
  uint64_t size_bytes = 0;
  Status outcome;
};

TableJournal::TableJournal(Env& env, PageTables& tables, bool loads, uint64_t least_file_bytes)
    : env_(env), tables_(tables), least_file_bytes_(least_file_bytes) {
  for (const auto& [number, name] : list_files(env.disk())) {
    load(name, loads);
    number_ = number + 1;
  }
}

void TableJournal::load(const std::string& name, bool loads) {
  const auto file = env_.disk().open(name, {.direct = true});
  const Result<uint64_t> size = file ? (*file)->size() : file.failure();
  older_bytes_ += std::max<uint64_t>(size ? *size : 0, 1);
  const BlockMemory first = allocate_block_memory(kBlockBytes);
  for (uint64_t offset = 0; loads && size && offset < *size;) {
    if (!(*file)->read(offset, {first.get(), kBlockBytes})) return;
    const uint64_t size_bytes = padded_to_blocks(envelope_bytes({first.get(), kBlockBytes}));
    if (size_bytes > *size - offset) return;
    const BlockMemory memory = allocate_block_memory(size_bytes);
    Bytes bytes(memory.get(), size_bytes);
    Envelope envelope;
    if (!(*file)->read(offset, {memory.get(), size_bytes}) || !take_envelope(bytes, envelope) ||
        !check_format(envelope.format, format_of(env_.cluster), name) || !apply(envelope.content))
      return;
    offset += size_bytes;
  }
}

bool TableJournal::apply(Bytes content) {
  CommitHead head;
  if (!take(content, head)) return false;
  if (head.previous != std::exchange(last_id_, head.id)) tables_.clear();
  seen_ = head.seen;
  PageTables listed;
  for (const auto& [shard, position] : head.tables) {
    listed.resize(std::max<size_t>(listed.size(), shard + 1));
    if (shard < tables_.size()) listed[shard] = std::move(tables_[shard]);
    if (!listed[shard]) listed[shard] = std::make_unique<PageTable>();
  }
  tables_ = std::move(listed);
  for (SlotRecord record; take(content, record);) {
    if (record.shard >= tables_.size() || !tables_[record.shard]) continue;
    PageTable& table = *tables_[record.shard];
    record.discards_all ? void(table = PageTable()) : void(table.put(record.key, record.slot));
  }
  for (const auto& [shard, position] : head.tables) {
    tables_[shard]->position = position;
    tables_[shard]->is_ahead = true;
  }
  return true;
}

bool TableJournal::is_of(const State& state) const {
  return state.tail() >= seen_.tail &&
         state.incarnations().continues(seen_.incarnation, seen_.index, seen_.tail);
}

void TableJournal::note(ShardId shard, uint64_t key, const PackedSlot& slot) {
  encode(records_, SlotRecord{shard, false, key, slot});
  if (next_part_ != kRoundEnded) due_slots_ += kCopiesPerChange;
}

void TableJournal::note_discard(ShardId shard) { encode(records_, SlotRecord{shard, true}); }

void TableJournal::copy_slots(const std::function<bool(ShardId, const PackedSlot&)>& is_dead) {
  if (records_.size() > kMostWaitingBytes) break_chain();
  while (next_part_ != kRoundEnded && due_slots_ > 0 && !tables_.empty()) {
    const auto shard = static_cast<ShardId>(next_part_ / PageTable::kParts);
    if (next_part_ / PageTable::kParts >= tables_.size()) {
      next_part_ = kRoundEnded;
    } else if (!tables_[shard]) {
      next_part_ = (shard + size_t{1}) * PageTable::kParts;
    } else {
      const PageTable::Part& part = tables_[shard]->part(next_part_++ % PageTable::kParts);
      due_slots_ -= std::ssize(part);
      std::vector<uint64_t> dead;
      for (const auto& [key, slot] : part) {
        if (is_dead(shard, slot)) dead.push_back(key);
        encode(records_,
               SlotRecord{shard, false, key, !dead.empty() && dead.back() == key ? PackedSlot() : slot});
      }
      for (const uint64_t key : dead) tables_[shard]->put(key, {});
    }
  }
}

// The older files also go if no table is left.
bool TableJournal::has_news() const { return !records_.empty() || older_bytes_ > 0; }

void TableJournal::cut(const State& state) {
  CHECK(!commit_);
  uint64_t slots = 0;
  CommitHead head{
      env_.random.next() | 1, last_id_, {state.incarnations().current(), state.index(), state.tail()}};
  for (size_t shard = 0; shard < tables_.size(); ++shard) {
    if (!tables_[shard]) continue;
    head.tables.push_back({static_cast<ShardId>(shard), tables_[shard]->position});
    slots += tables_[shard]->totals().slots;
  }
  last_id_ = head.id;
  const bool has_ended = next_part_ == kRoundEnded;
  const bool is_empty = head.tables.empty();
  commit_ = std::make_shared<Commit>(Commit{std::move(head), std::exchange(records_, {}), number_, file_,
                                            file_bytes_, is_empty || (has_ended && older_bytes_ > 0)});
  if (is_empty) {
    break_chain();
  } else if (has_ended && file_bytes_ >= least_file_bytes_ + 2 * slots * encoded_size(SlotRecord())) {
    begin_round();
  }
  due_slots_ = std::max(due_slots_, kCopiesPerCommit);
}

void TableJournal::write(std::function<void()> done) {
  env_.disk().start_job(
      [commit = commit_, &disk = env_.disk(), cluster = env_.cluster] {
        commit->outcome = commit->run(disk, cluster);
      },
      [this, done = std::move(done)] {
        const std::shared_ptr<Commit> commit = std::exchange(commit_, nullptr);
        const bool is_current = commit->number == number_;
        written_bytes_ += commit->size_bytes;
        (is_current ? file_bytes_ : older_bytes_) += commit->size_bytes;
        if (is_current) file_ = commit->file;
        if (!commit->outcome) {
          break_chain();
        } else if (commit->ends_older_files) {
          older_bytes_ = is_current || commit->head.tables.empty() ? 0 : commit->offset + commit->size_bytes;
        }
        done();
      });
}

void TableJournal::begin_round() {
  ++number_;
  file_.reset();
  older_bytes_ += std::exchange(file_bytes_, 0);
  next_part_ = 0;
  due_slots_ = 0;
}

// The slots come back with the next round.
void TableJournal::break_chain() {
  last_id_ = 0;
  records_ = {};
  begin_round();
}

}  // namespace metalog::storage
