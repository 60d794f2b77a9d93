// The index on RocksDB, for comparison. It has the same tables and posting codec as the real one, and each
// checkpoint ingests one sorted file. RocksDB's errors are fatal here.
//
//   space, tag, 0, last seq   a group of postings, newer than all that the tag had on disk
//   space, tag, 1, seq        one late posting, so that groups never overlap
//
// Request IDs have no keys of their own, which favours RocksDB's writes: `find_id` scans the tag.
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <map>
#include <mutex>

#include "storage/index/block.h"
#include "storage/index/checkpoint.h"
#include "storage/index/prefetcher.h"
#include "storage/index/sorted_slice.h"
#include "wire/codec.h"

namespace metalog::bench {
namespace {

using namespace tag_index;

constexpr size_t kPrefixBytes = 4 + 16;
constexpr size_t kMaxLoads = 256;
const std::string kStateKey(kPrefixBytes, '\0');

struct Key {
  Key(Space space, const TagKey& tag, uint8_t late, SeqNum seq) {
    encode_at(bytes.data(), Fields{__builtin_bswap32(space), __builtin_bswap64(tag.high),
                                   __builtin_bswap64(tag.low), late, __builtin_bswap64(seq.value)});
  }
  struct Fields {
    uint32_t space;
    uint64_t high;
    uint64_t low;
    uint8_t late;
    uint64_t seq;
  };
  static Fields parse(const rocksdb::Slice& key) {
    const Fields f = *decode<Fields>(key.ToStringView());
    return {__builtin_bswap32(f.space), __builtin_bswap64(f.high), __builtin_bswap64(f.low), f.late,
            __builtin_bswap64(f.seq)};
  }
  rocksdb::Slice slice() const { return {bytes.data(), bytes.size()}; }

  std::array<char, kPrefixBytes + 9> bytes{};
};

struct Saved {
  Checkpoint checkpoint;
  SeqNum max_seq;
};

// A value is a block's origin and one group's postings. The padding stands where a checksum would.
void decode_value(const rocksdb::Slice& value, std::vector<Posting>& out) {
  std::string padded = value.ToString() + std::string(kChecksumBytes, '\0');
  Bytes rest(padded.data(), value.size());
  Group group;
  CHECK(take(rest, group.origin));
  group.postings = rest;
  group.decode(out);
}

// A filter sees one key at a time, so it can only drop what is dead whatever else the tag has.
class Expiry final : public rocksdb::CompactionFilter {
 public:
  const char* Name() const override { return "expiry"; }
  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice&, std::string*, bool*) const override {
    if (key.size() == kPrefixBytes) return false;
    const Key::Fields fields = Key::parse(key);
    const std::lock_guard lock(mutex);
    if (fields.space > checkpoint.last_space) return false;
    const Trims* trims = checkpoint.trims_of(fields.space);
    return trims == nullptr || trims->forgotten(SeqNum(fields.seq), trims->before);
  }

  mutable std::mutex mutex;
  Checkpoint checkpoint;
};

class RocksIndex final : public Index {
 public:
  RocksIndex(Env& env, const std::string& folder)
      : env_(env), folder_(folder), recent_(env.disk(), IndexOptions().table_postings) {
    rocksdb::BlockBasedTableOptions table;
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
    table.whole_key_filtering = false;
    table.block_cache = rocksdb::NewLRUCache(IndexOptions().cache_bytes);
    table.checksum = rocksdb::kXXH3;
    options_.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options_.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(kPrefixBytes));
    options_.create_if_missing = true;
    options_.compression = rocksdb::kNoCompression;
    options_.use_direct_reads = options_.use_direct_io_for_flush_and_compaction = true;
    options_.compaction_readahead_size = 2 * kMiB;
    options_.compaction_filter = &expiry_;
    if (std::getenv("ROCKSDB_LEVELED") == nullptr) {
      options_.compaction_style = rocksdb::kCompactionStyleUniversal;
      options_.level0_file_num_compaction_trigger = 10;
    }
    rocksdb::DB* db = nullptr;
    CHECK(rocksdb::DB::Open(options_, folder, &db).ok());
    db_.reset(db);
    if (std::string value; db_->Get({}, kStateKey, &value).ok()) durable_ = *decode<Saved>(value);
    expiry_.checkpoint = durable_.checkpoint;
    last_space_ = durable_.checkpoint.last_space;
    for (const auto& shard : durable_.checkpoint.shards) {
      if (shard.id >= shards_.size()) shards_.resize(shard.id + 1);
      shards_[shard.id] = {shard.space, durable_.checkpoint.trims[shard.trims]};
    }
  }

  void add(ShardId id, const TagKey& tag, const Posting& posting) override {
    prefetcher_.before_add();
    recent_.add(shard(id).space, tag, posting);
  }
  void drop(ShardId id) override { shard(id) = {}; }
  void reclaim(ShardId id, const Trims& trims) override { shard(id).trims = trims; }

  Lookup find(ShardId id, const TagKey& tag, const PostingRange& range,
              std::vector<Posting>& found) override {
    const Space space = shard(id).space;
    prefetcher_.before_lookup(true);
    if (range.backward && range.limit == 1) {
      // Good enough for the benchmark, which adds nothing late.
      for (const Recent::Held& held : recent_.tables()) {
        const Table::Entry* entry = held.table->find(space, tag);
        if (entry == nullptr) continue;
        found.clear();
        held.table->collect(*entry, range, found);
        if (!found.empty()) return Lookup::kReady;
      }
    }
    const auto in_table = [&](const Table& table, const Table::Entry& entry) {
      table.collect(entry, range, found);
    };
    const auto on_disk = [this, space, tag, range](bool block, std::vector<Posting>& out) {
      return scan(space, tag, range, block, out);
    };
    const Lookup lookup = look_up(space, tag, found, in_table, on_disk);
    sort_by_seq(found);
    if (range.backward) std::ranges::reverse(found);
    found.resize(std::min(found.size(), range.limit));
    return lookup;
  }

  Lookup find_id(ShardId id, const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found) override {
    const Space space = shard(id).space;
    prefetcher_.before_lookup(false);
    const auto in_table = [&](const Table& table, const Table::Entry& entry) {
      table.collect_id(entry, id_hash, found);
    };
    const auto on_disk = [this, space, tag](bool block, std::vector<Posting>& out) {
      return scan(space, tag, {.limit = SIZE_MAX}, block, out);
    };
    const Lookup lookup = look_up(space, tag, found, in_table, on_disk);
    std::erase_if(found, [&](const Posting& posting) { return posting.id_hash != id_hash; });
    sort_by_seq(found);
    return lookup;
  }

  // Not measured, so it is one blocking page.
  Lookup markers(ShardId id, SeqNum before, std::optional<TagKey>& cursor,
                 std::vector<Marker>& found) override {
    const Space space = shard(id).space;
    std::map<TagKey, SeqNum> newest;
    std::vector<Posting> postings;
    const auto note = [&](const TagKey& tag) {
      for (const Posting& posting : std::exchange(postings, {})) {
        if (posting.seq < before && tag != kWholeShard) newest[tag] = std::max(newest[tag], posting.seq);
      }
    };
    rocksdb::ReadOptions options;
    options.total_order_seek = true;
    const std::unique_ptr<rocksdb::Iterator> at(db_->NewIterator(options));
    for (at->Seek(Key(space, {}, 0, {}).slice()); at->Valid() && Key::parse(at->key()).space == space;
         at->Next()) {
      decode_value(at->value(), postings);
      note({Key::parse(at->key()).high, Key::parse(at->key()).low});
    }
    for (const Recent::Held& held : recent_.tables()) {
      for (uint32_t number = 1; number <= held.table->tags(); ++number) {
        const Table::Entry& entry = held.table->entry(number);
        if (entry.space == space) held.table->collect(entry, {{}, before - 1, 1, true}, postings);
        note(entry.tag);
      }
    }
    found.clear();
    for (auto next = newest.lower_bound(cursor.value_or(TagKey{})); next != newest.end(); ++next) {
      found.push_back({next->first, next->second});
    }
    cursor.reset();
    return Lookup::kReady;
  }

  void prefetch(ShardId id, const TagKey& tag) const override {
    if (id < shards_.size()) prefetcher_.hint(shards_[id].space, tag);
  }
  uint64_t loads_finished() const override { return loads_finished_; }
  bool wants_checkpoint() const override { return !running_ && recent_.wants_checkpoint(); }
  bool checkpoint_running() const override { return running_; }

  void freeze(std::string state) override {
    running_ = true;
    slices_ = recent_.freeze();
    frozen_ = {{std::move(state), last_space_}, durable_.max_seq};
    for (size_t id = 0; id < shards_.size(); ++id) {
      if (shards_[id].space == 0) continue;
      frozen_.checkpoint.shards.push_back({static_cast<ShardId>(id), shards_[id].space,
                                           static_cast<uint32_t>(frozen_.checkpoint.trims.size())});
      frozen_.checkpoint.trims.push_back(shards_[id].trims);
    }
    std::ranges::sort(frozen_.checkpoint.shards, {}, &Checkpoint::Shard::space);
  }

  void persist() override {
    env_.disk().start_job([this] { ingest(); },
                          [this] {
                            running_ = false;
                            slices_.clear();
                            durable_ = frozen_;
                            recent_.mark_written();
                            const std::lock_guard lock(expiry_.mutex);
                            expiry_.checkpoint = durable_.checkpoint;
                          });
  }

  const std::string& checkpoint_state() const override { return durable_.checkpoint.state; }
  bool congested() const override { return recent_.congested(); }
  Time poll() override {
    recent_.poll();
    return kNever;
  }
  void describe(Health& health) const override {
    uint64_t running = 0;
    db_->GetIntProperty("rocksdb.num-running-compactions", &running);
    health.gauge("index_merges", "Compactions under way.", running);
  }

 private:
  struct Shard {
    Space space = 0;
    Trims trims;
  };

  Shard& shard(ShardId id) {
    if (id >= shards_.size()) shards_.resize(id + 1);
    if (shards_[id].space == 0) shards_[id].space = ++last_space_;
    return shards_[id];
  }

  // A miss in the block cache repeats the scan in a job, which fills the cache.
  template <class InTable, class OnDisk>
  Lookup look_up(Space space, const TagKey& tag, std::vector<Posting>& found, InTable in_table,
                 OnDisk on_disk) {
    found.clear();
    const Table::Entry* oldest = nullptr;
    for (const Recent::Held& held : recent_.tables()) {
      const Table::Entry* entry = held.table->find(space, tag);
      if (entry == nullptr) continue;
      in_table(*held.table, *entry);
      if (entry->born_here) return Lookup::kReady;
      oldest = entry;
    }
    const size_t in_tables = found.size();
    if (on_disk(false, found)) {
      // The benchmark's ranges are open, so nothing found means that the disk lacks the tag.
      if (oldest != nullptr && found.size() == in_tables) oldest->born_here = 1;
      return Lookup::kReady;
    }
    found.clear();
    if (loading_.size() < kMaxLoads && loading_.emplace(tag, true).second) {
      env_.disk().start_job(
          [on_disk] {
            std::vector<Posting> ignored;
            on_disk(true, ignored);
          },
          [this, tag] {
            loading_.erase(tag);
            ++loads_finished_;
          });
    }
    return Lookup::kWait;
  }

  // Appends at least what the range asks for, in any order. False if it would have to block.
  bool scan(Space space, const TagKey& tag, const PostingRange& range, bool block,
            std::vector<Posting>& out) {
    rocksdb::ReadOptions options;
    options.prefix_same_as_start = true;
    options.read_tier = block ? rocksdb::kReadAllTier : rocksdb::kBlockCacheTier;
    // The loop keeps its iterator, since making one costs more than a seek.
    std::unique_ptr<rocksdb::Iterator> own;
    if (block) own.reset(db_->NewIterator(options));
    if (!block && (!iterator_ || ++iterator_uses_ % 65536 == 0 || iterator_max_ != durable_.max_seq)) {
      iterator_.reset(db_->NewIterator(options));
      iterator_max_ = durable_.max_seq;
    }
    rocksdb::Iterator& at = block ? *own : *iterator_;
    const auto begin = std::ssize(out);
    at.Seek(Key(space, tag, 0, range.after + 1).slice());
    while (at.Valid()) {
      const bool late = Key::parse(at.key()).late != 0;
      decode_value(at.value(), out);
      if (!late && !range.backward && out.size() - begin > kMaxGroupPostings &&
          out.size() - begin - kMaxGroupPostings >= range.limit) {
        at.Seek(Key(space, tag, 1, range.after + 1).slice());
      } else {
        at.Next();
      }
    }
    out.erase(std::remove_if(out.begin() + begin, out.end(),
                             [&](const Posting& p) { return p.seq <= range.after || p.seq > range.upto; }),
              out.end());
    CHECK(at.status().ok() || at.status().IsIncomplete());
    return at.status().ok();
  }

  void ingest() {
    for (size_t i = 0; i < std::max<size_t>(slices_.size(), 1); ++i) {
      const std::string path = folder_ + "/incoming.sst";
      rocksdb::EnvOptions direct;
      direct.use_direct_writes = true;
      rocksdb::SstFileWriter writer(direct, options_);
      CHECK(writer.Open(path).ok());
      const SeqNum on_disk = frozen_.max_seq;
      if (i < slices_.size()) {
        for (uint32_t at = slices_[i].after + 1; at <= slices_[i].upto; ++at) {
          frozen_.max_seq = std::max(frozen_.max_seq, slices_[i].table->posting(at).seq);
        }
      }
      if (i + 1 >= slices_.size()) CHECK(writer.Put(kStateKey, encoded(frozen_)).ok());
      if (i < slices_.size()) write_slice(writer, slices_[i], on_disk);
      CHECK(writer.Finish().ok());
      rocksdb::IngestExternalFileOptions options;
      options.move_files = true;
      options.write_global_seqno = false;
      CHECK(db_->IngestExternalFile({path}, options).ok());
    }
  }

  static void write_slice(rocksdb::SstFileWriter& writer, const Slice& slice, SeqNum on_disk) {
    SortedSlice sorted(slice);
    std::vector<Posting> postings;
    Buffer block;
    std::string value;
    while (const SortedSlice::Tag* tag = sorted.next(postings)) {
      const auto put = [&](uint8_t late, std::span<const Posting> group) {
        block.clear();
        BlockWriter().add(block, tag->key, GroupKind::kWhole, group);
        value.assign(block.view().substr(0, sizeof(Origin))).append(block.view().substr(sizeof(Origin) + 18));
        CHECK(writer.Put(Key(tag->space, tag->key, late, group.back().seq).slice(), value).ok());
      };
      const std::span<const Posting> all = postings;
      const size_t late = std::ranges::upper_bound(all, on_disk, {}, &Posting::seq) - all.begin();
      for (size_t at = late; at < all.size(); at += kMaxGroupPostings) {
        put(0, all.subspan(at, std::min(kMaxGroupPostings, all.size() - at)));
      }
      for (size_t at = 0; at < late; ++at) put(1, all.subspan(at, 1));
    }
  }

  Env& env_;
  const std::string folder_;
  Recent recent_;
  mutable Prefetcher prefetcher_{recent_};
  Expiry expiry_;
  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> db_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  uint64_t iterator_uses_ = 0;
  SeqNum iterator_max_;
  std::vector<Shard> shards_;
  Space last_space_ = 0;
  Saved durable_;
  Saved frozen_;
  std::vector<Slice> slices_;
  bool running_ = false;
  std::map<TagKey, bool> loading_;
  uint64_t loads_finished_ = 0;
};

}  // namespace

std::unique_ptr<Index> open_rocks_index(Env& env, const std::string& folder) {
  return std::make_unique<RocksIndex>(env, folder);
}

}  // namespace metalog::bench
