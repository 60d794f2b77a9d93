#include "server/storage/holds/held_file.h"

#include <bit>

#include "common/wire/codec.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxUnwrittenBytes = 2 * kMiB;
constexpr uint64_t kPageBytes = 256 * kKiB;
constexpr uint64_t kMaxChunkBytes = 2 * kMiB;
constexpr size_t kFilterBitsPerTag = 16;
constexpr size_t kSizeBytes = sizeof(uint32_t);

// A *seal* is a posting for some chunks in a row. Its number is where they end, and its time is their hash.
// What releases up to 0.4.0 wrote has none.
constexpr TagKey kSealsKey = kWholeShard;

struct CopyHeader {
  SeqNum seq;
  uint64_t time_ms = 0;
  uint32_t id_hash = 0;
};

using Fields = std::array<uint64_t, sizeof(StoredHold) / sizeof(uint64_t)>;

// Earlier formats lack the last of them.
template <size_t kCount>
struct OldHold {
  std::array<uint64_t, kCount> fields{};
};
constexpr size_t kFieldsOfFormat2 = 8;
constexpr size_t kFieldsOfFormat3 = 9;

StoredHold hold_of_fields(std::span<const uint64_t> known) {
  Fields fields{};
  std::ranges::copy(known, fields.begin());
  auto hold = std::bit_cast<StoredHold>(fields);
  if (known.size() == kFieldsOfFormat2) hold.began_by = hold.newest;
  if (known.size() <= kFieldsOfFormat3) hold.ended_at = {};
  return hold;
}

StoredHold hold_in(const StoredHold& hold) { return hold; }
StoredHold hold_in(const auto& old) { return hold_of_fields(old.fields); }

// A posting has room for one field, as its time. A hold's first field stands under the sequence number 1.
// Some others are XORed with the one that they usually equal, and then field n stands under this number plus
// n, unless it is zero. The formats 2 and 3 put every field as it is under 1, 2, 3...
constexpr uint64_t kSparseFields = 16;

// It undoes itself.
StoredHold xored(StoredHold hold) {
  hold.forgotten_before.value ^= hold.floor.value;
  hold.copied_from.value ^= hold.floor.value;
  hold.began_by.value ^= hold.newest.value;
  return hold;
}

// One turn adds a chunk's postings, so a checkpoint has all or none. Those of older chunks may be left over.
StoredHold hold_of(std::span<const Posting> postings) {
  Fields fields{};
  size_t dense_fields = 0;
  for (const Posting& posting : postings) {
    if (posting.location.position != postings.front().location.position) continue;
    const bool is_sparse = posting.seq.value > kSparseFields;
    fields.at(is_sparse ? posting.seq.value - kSparseFields : dense_fields++) = posting.time_ms;
  }
  return dense_fields > 1 ? hold_of_fields({fields.data(), dense_fields})
                          : xored(std::bit_cast<StoredHold>(fields));
}

// On disk a u32 size of the whole chunk comes first, and a u64 checksum last.
struct Chunk {
  TagKey tag;
  std::variant<CopyHeader, OldHold<kFieldsOfFormat2>, OldHold<kFieldsOfFormat3>, StoredHold> header;
  Bytes content;
};

SeqNum seq_of(const Chunk& chunk) {
  const auto* copy = std::get_if<CopyHeader>(&chunk.header);
  return copy != nullptr ? copy->seq : SeqNum();
}

// Without a position, its checksum is taken on trust.
bool take_chunk(Bytes& in, std::optional<uint64_t> position, Chunk& chunk) {
  if (in.size() < kSizeBytes) return false;
  const size_t size_bytes = load<uint32_t>(in.data());
  if (size_bytes > in.size() || size_bytes < kSizeBytes + sizeof(uint64_t)) return false;
  const Bytes checked = in.substr(0, size_bytes - sizeof(uint64_t));
  if (position && load<uint64_t>(checked.end()) != hash64(checked, *position)) return false;
  in.remove_prefix(size_bytes);
  Bytes body = checked.substr(kSizeBytes);
  return take(body, chunk) && body.empty();
}

void sign(char* chunk, uint64_t position) {
  const size_t checked_bytes = load<uint32_t>(chunk) - sizeof(uint64_t);
  store(chunk + checked_bytes, hash64({chunk, checked_bytes}, position));
}

uint32_t stored_further_hash(ClusterId cluster, const RecordView& record) {
  return IdHashes::of(hash64(record.tag, id_hash(cluster, record.id))).hash;
}

// The size of the sound chunks that `bytes` begins with.
size_t sound_prefix(Bytes bytes, uint64_t position) {
  size_t sound = 0;
  Chunk chunk;
  for (Bytes rest = bytes; take_chunk(rest, position + sound, chunk);) sound = bytes.size() - rest.size();
  return sound;
}

}  // namespace

uint64_t further_id_digest(ClusterId cluster, const RecordView& record) {
  const uint64_t digest = id_digest(cluster, encoded(Bytes(record.tag)).append(record.id));
  return digest >> 32 << 32 | stored_further_hash(cluster, record);
}

bool are_sound_chunks(Bytes chunks, uint64_t position) {
  return sound_prefix(chunks, position) == chunks.size();
}

void edit_copies(std::string& chunks, uint64_t position,
                 const std::function<void(SeqNum, std::span<char>)>& edit) {
  Chunk chunk;
  Bytes rest = chunks;
  for (size_t begin = 0; take_chunk(rest, position + begin, chunk); begin = chunks.size() - rest.size()) {
    const auto* copy = std::get_if<CopyHeader>(&chunk.header);
    if (copy == nullptr) continue;
    const size_t checked_end = chunks.size() - rest.size() - sizeof(uint64_t);
    edit(copy->seq, {&chunks[checked_end - chunk.content.size()], chunk.content.size()});
    sign(&chunks[begin], position + begin);
  }
}

void for_each_record(Bytes chunks, const std::function<void(const TagKey&, const RecordView&)>& visit) {
  for (Chunk chunk; !chunks.empty();) {
    CHECK(take_chunk(chunks, std::nullopt, chunk));
    if (Entry entry; std::holds_alternative<CopyHeader>(chunk.header) && take_entry(chunk.content, entry))
      visit(chunk.tag, entry.record);
  }
}

HeldFile::HeldFile(Env& env, Index& index, HeldDisk& disk, ShardId shard, uint8_t generation,
                   const HeldFileInfo& info)
    : env_(env),
      index_(index),
      disk_(disk),
      generation_(generation),
      roster_(space_of(shard, generation == 0 ? HoldSpace::kRoster0 : HoldSpace::kRoster1)),
      copies_(space_of(shard, generation == 0 ? HoldSpace::kCopies0 : HoldSpace::kCopies1)),
      info_(std::make_shared<HeldFileState>(HeldFileState{info})) {
  if (info.number != 0) disk.track(info_);
  if (!empty()) return;
  drop_postings();
  further_ids_end_ = 0;
}

void HeldFile::drop_postings() {
  index_.drop(roster_);
  index_.drop(copies_);
}

void HeldFile::set_begin(uint64_t position) {
  CHECK(begin() <= position && position <= info_->size_bytes);
  info_->begin_bytes = position;
}

void HeldFile::set_tags(std::span<const uint64_t> hashes) {
  tags_ = tag_index::Filter(hashes, (hashes.size() + 1) * kFilterBitsPerTag);
}

Lookup HeldFile::find_hold(const TagKey& tag, StoredHold& hold, Location& chunk,
                           std::span<const Posting> scanned) {
  hold = {};
  chunk = {};
  if (scanned.empty()) {
    if (!may_have(tag)) return Lookup::kReady;
    const Lookup lookup = index_.find(roster_, tag, {.limit = SIZE_MAX}, scratch_);
    if (lookup != Lookup::kReady || scratch_.empty()) return lookup;
    scanned = scratch_;
  }
  hold = hold_of(scanned);
  chunk = scanned.front().location;
  return Lookup::kReady;
}

Lookup HeldFile::find_copies(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  found.clear();
  return may_have(tag) ? index_.find(copies_, tag, range, found) : Lookup::kReady;
}

// Without seals, a sound chunk may be of an earlier life of the file, and unknown to the index.
Lookup HeldFile::may_have_copies(const TagKey& tag, bool& may_have) {
  may_have = true;
  Lookup lookup = index_.find(copies_, kSealsKey, {.limit = 1}, scratch_);
  if (lookup != Lookup::kReady || scratch_.empty() || position_of(scratch_.front().location) > 0)
    return lookup;
  lookup = index_.find(copies_, tag, {.limit = 1}, scratch_);
  may_have = !scratch_.empty();
  return lookup;
}

Lookup HeldFile::find_id(const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found) {
  found.clear();
  return may_have(tag) ? find_id_under(tag, id_hash, found) : Lookup::kReady;
}

Lookup HeldFile::find_id_under(const TagKey& key, uint32_t id_hash, std::vector<Posting>& found) {
  const Lookup lookup = index_.find_id(copies_, key, id_hash, found);
  std::erase_if(found, [&](const Posting& copy) { return position_of(copy.location) < begin(); });
  return lookup;
}

// No client knows the file's number, so none can make a tag that has such a key. Under that of the seals
// stands how far the file's further IDs are indexed.
TagKey HeldFile::further_key(const TagKey& tag) const {
  const Hash128 hash = secure_hash128(encoded(tag), info_->number);
  return {hash.high, hash.low};
}

Lookup HeldFile::find_further_id(const TagKey& tag, const RecordView& record, std::vector<Posting>& found) {
  found.clear();
  if (!may_have(tag)) return Lookup::kReady;
  if (!has_further_ids()) return Lookup::kWait;
  return find_id_under(further_key(tag), stored_further_hash(env_.cluster, record), found);
}

Lookup HeldFile::index_further_ids() {
  if (!further_ids_end_) {
    const Lookup lookup =
        index_.find(copies_, further_key(kSealsKey), {.limit = 1, .backward = true}, scratch_);
    if (lookup != Lookup::kReady) return lookup;
    further_ids_end_ = scratch_.empty() ? 0 : scratch_.front().seq.value;
  }
  further_ids_end_ = std::max(*further_ids_end_, begin());
  Bytes chunks;
  const Lookup lookup = read_chunks(*further_ids_end_, chunks);
  if (lookup == Lookup::kReady && !chunks.empty()) add_further_ids(chunks);
  if (has_further_ids()) disk_.start_pause();  // The lookups that have waited ask again.
  return lookup;
}

void HeldFile::add_further_ids(Bytes chunks) {
  uint64_t& position = *further_ids_end_;
  for (Chunk chunk; !chunks.empty();) {
    const Location location{kCopyBit + position, load<uint32_t>(chunks.data())};
    CHECK(take_chunk(chunks, std::nullopt, chunk));
    position += location.size_bytes;
    const auto* copy = std::get_if<CopyHeader>(&chunk.header);
    if (copy == nullptr || copy->id_hash != 0) continue;
    if (Entry entry; take_entry(chunk.content, entry)) {
      index_.add(copies_, further_key(chunk.tag),
                 {copy->seq, 0, location, stored_further_hash(env_.cluster, entry.record)});
    } else if (is_id_digest(copy->time_ms)) {
      index_.add(copies_, further_key(chunk.tag),
                 {copy->seq, copy->time_ms, location, static_cast<uint32_t>(copy->time_ms)});
    }
  }
  index_.add(copies_, further_key(kSealsKey), {SeqNum(position), 0, {kCopyBit + position, 1}});
}

Lookup HeldFile::note(Lookup lookup) {
  if (lookup == Lookup::kDamaged && !std::exchange(damaged_, true)) env_.note_damage();
  return lookup;
}

Lookup HeldFile::read(const TagKey& tag, SeqNum seq, Location chunk, Bytes& content) {
  CHECK(is_copy(chunk));
  chunk.position = position_of(chunk);
  if (chunk.position < begin()) return Lookup::kDamaged;  // Only a peer that lags asks for it.
  Bytes bytes;
  if (const Lookup lookup = disk_.read(*info_, chunk, bytes); lookup != Lookup::kReady) return note(lookup);
  Chunk taken;
  if (!take_chunk(bytes, chunk.position, taken) || !bytes.empty() || taken.tag != tag || seq_of(taken) != seq)
    return note(Lookup::kDamaged);
  content = taken.content;
  return Lookup::kReady;
}

Lookup HeldFile::read_chunks(uint64_t position, Bytes& chunks) {
  chunks = {};
  CHECK(begin() <= position && position <= info_->size_bytes);
  if (position == info_->size_bytes) return Lookup::kReady;
  const PostingRange next{.after = SeqNum(position), .limit = kPageBytes / kBlockBytes};
  if (const Lookup lookup = index_.find(copies_, kSealsKey, next, scratch_); lookup != Lookup::kReady)
    return lookup;
  const uint64_t sealed_from = scratch_.empty() ? info_->size_bytes : position_of(scratch_.front().location);
  return sealed_from <= position ? read_sealed(position, scratch_, chunks)
                                 : read_unsealed(position, sealed_from, chunks);
}

Lookup HeldFile::read_sealed(uint64_t position, std::span<const Posting> seals, Bytes& chunks) {
  Location page{position_of(seals.front().location), 0};
  size_t count = 0;
  for (; count < seals.size() && position_of(seals[count].location) == page.position + page.size_bytes;
       ++count) {
    if (count > 0 && page.size_bytes + seals[count].location.size_bytes > kPageBytes) break;
    page.size_bytes += seals[count].location.size_bytes;
  }
  Bytes bytes;
  if (const Lookup lookup = disk_.read(*info_, page, bytes); lookup != Lookup::kReady) return note(lookup);
  size_t sound = 0;
  for (const Posting& seal : seals.first(count)) {
    if (hash64(bytes.substr(sound, seal.location.size_bytes)) != seal.time_ms) break;
    sound += seal.location.size_bytes;
  }
  if (sound == 0) return note(Lookup::kDamaged);
  chunks = bytes.substr(0, sound).substr(position - page.position);
  return Lookup::kReady;
}

Lookup HeldFile::read_unsealed(uint64_t position, uint64_t end, Bytes& chunks) {
  const uint64_t left = end - position;
  // The second size is for a chunk that is larger than a page.
  for (const uint64_t size_bytes : {kPageBytes, kMaxChunkBytes}) {
    const Lookup lookup =
        disk_.read(*info_, {position, static_cast<uint32_t>(std::min(left, size_bytes))}, chunks);
    if (lookup != Lookup::kReady) return note(lookup);
    chunks = chunks.substr(0, sound_prefix(chunks, position));
    if (!chunks.empty()) return lookup;
  }
  return note(Lookup::kDamaged);
}

Lookup HeldFile::read_for_copy(uint64_t position, std::string& chunks) {
  Bytes own;
  const Lookup lookup = read_chunks(begin() + position, own);
  if (lookup != Lookup::kReady) return lookup;
  chunks = own;
  for (size_t at = 0; begin() > 0 && at < chunks.size(); at += load<uint32_t>(&chunks[at]))
    sign(&chunks[at], position + at);
  return lookup;
}

// A number that is never used again keeps a late write or removal away from a newer file. It is taken with
// the first bytes, so that a purge knows of those even before they are written.
void HeldFile::take_number() {
  if (info_->number != 0) return;
  info_->number = env_.random.next() | 1;
  disk_.track(info_);
}

Location HeldFile::add_chunk(const TagKey& tag, const auto& header, Bytes content) {
  take_number();
  const Chunk chunk{tag, header, content};
  const size_t size_bytes = kSizeBytes + encoded_size(chunk) + sizeof(uint64_t);
  CHECK(size_bytes <= kMaxChunkBytes);
  const uint64_t position = end();
  unwritten_.resize(unwritten_.size() + size_bytes);
  char* at = unwritten_.data() + unwritten_.size() - size_bytes;
  store(at, static_cast<uint32_t>(size_bytes));
  encode_at(at + kSizeBytes, chunk);
  sign(at, position);
  return {kCopyBit + position, static_cast<uint32_t>(size_bytes)};
}

Location HeldFile::add_copy(const TagKey& tag, const Posting& posting, Bytes entry) {
  return add_chunk(tag, CopyHeader{posting.seq, posting.time_ms, posting.id_hash}, entry);
}

Location HeldFile::add_hold(const TagKey& tag, const StoredHold& hold, Bytes name) {
  return add_chunk(tag, hold, name);
}

bool HeldFile::add_chunks(Bytes chunks) {
  if (!are_sound_chunks(chunks, end())) return false;
  if (!chunks.empty()) take_number();
  unwritten_ += chunks;
  return true;
}

bool HeldFile::congested() const { return unwritten_.size() > kMaxUnwrittenBytes || index_.congested(); }

// One seal covers the chunks that begin in one block, so the file's front is never discarded from under it.
void HeldFile::seal(Bytes chunks) {
  for (uint64_t position = info_->size_bytes; !chunks.empty();) {
    uint32_t size_bytes = 0;
    while (size_bytes < chunks.size() && position % kBlockBytes + size_bytes < kBlockBytes)
      size_bytes += load<uint32_t>(&chunks[size_bytes]);
    index_.add(copies_, kSealsKey,
               {SeqNum(position + size_bytes),
                hash64(chunks.substr(0, size_bytes)),
                {kCopyBit + position, size_bytes}});
    chunks.remove_prefix(size_bytes);
    position += size_bytes;
  }
}

// A checkpoint may come at any time, so a posting is added only when what it points to is durable.
void HeldFile::index_chunks(Bytes chunks) {
  for (Chunk chunk; !chunks.empty();) {
    const size_t before = chunks.size();
    CHECK(take_chunk(chunks, std::nullopt, chunk));
    const Location location{kCopyBit + info_->size_bytes, static_cast<uint32_t>(before - chunks.size())};
    info_->size_bytes += location.size_bytes;
    tags_.add(hash_of(chunk.tag));
    const auto add = [&]<class Header>(const Header& header) {
      if constexpr (std::is_same_v<Header, CopyHeader>) {
        index_.add(copies_, chunk.tag, {header.seq, header.time_ms, location, header.id_hash});
      } else {
        const auto fields = std::bit_cast<Fields>(xored(hold_in(header)));
        index_.add(roster_, chunk.tag, {SeqNum(1), fields[0], location});
        for (size_t n = 1; n < fields.size(); ++n) {
          if (fields[n] != 0)
            index_.add(roster_, chunk.tag, {SeqNum(kSparseFields + n), fields[n], location});
        }
      }
    };
    std::visit(add, chunk.header);
  }
}

Status HeldFile::poll(uint64_t spare_bytes, size_t least_bytes) {
  if (writing_) {
    if (!*outcome_) return {};
    const auto written = std::exchange(writing_, nullptr);
    if (!**outcome_) {
      unwritten_.clear();
      return **outcome_;
    }
    seal(*written);
    if (has_further_ids()) add_further_ids(*written);
    index_chunks(*written);
  }
  if (unwritten_.size() < least_bytes) return {};
  writing_ = std::make_shared<const std::string>(std::exchange(unwritten_, {}));
  outcome_ = disk_.start_write(info_, writing_, spare_bytes);
  return {};
}

}  // namespace metalog::storage
