#include "server/storage/holds/held_file.h"

#include <bit>

#include "common/wire/codec.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxUnwrittenBytes = 2 * kMiB;
constexpr uint64_t kPageBytes = 256 * kKiB;
constexpr uint64_t kMaxChunkBytes = 2 * kMiB;
constexpr size_t kSizeBytes = sizeof(uint32_t);

struct CopyHeader {
  SeqNum seq;
  uint64_t time_ms = 0;
  uint32_t id_hash = 0;
};

// A posting has room for one number, so a hold's fields stand under the sequence numbers 1, 2, 3...
using Fields = std::array<uint64_t, sizeof(StoredHold) / sizeof(uint64_t)>;

// Earlier formats lack the last of them.
template <size_t kCount>
struct OldHold {
  std::array<uint64_t, kCount> fields{};
};
constexpr size_t kFieldsOfFormat2 = 8;
constexpr size_t kFieldsOfFormat3 = 9;

StoredHold hold_of(std::span<const Posting> postings) {
  CHECK(postings.size() >= kFieldsOfFormat2);  // One turn adds them all, so a checkpoint has all or none.
  Fields fields{};
  std::ranges::transform(postings, fields.begin(), &Posting::time_ms);
  auto hold = std::bit_cast<StoredHold>(fields);
  if (postings.size() == kFieldsOfFormat2) hold.began_by = hold.newest;
  if (postings.size() <= kFieldsOfFormat3) hold.ended_at = {};
  return hold;
}

Fields fields_of(const StoredHold& hold) { return std::bit_cast<Fields>(hold); }
auto fields_of(const auto& old) { return old.fields; }

// On disk a u32 size of the whole chunk comes first, and a u64 checksum last.
struct Chunk {
  TagKey tag;
  std::variant<CopyHeader, OldHold<kFieldsOfFormat2>, OldHold<kFieldsOfFormat3>, StoredHold> header;
  Bytes content;
};

bool take_chunk(Bytes& in, uint64_t position, Chunk& chunk) {
  if (in.size() < kSizeBytes) return false;
  const size_t size_bytes = load<uint32_t>(in.data());
  if (size_bytes > in.size() || size_bytes < kSizeBytes + sizeof(uint64_t)) return false;
  const Bytes checked = in.substr(0, size_bytes - sizeof(uint64_t));
  if (load<uint64_t>(checked.end()) != hash64(checked, position)) return false;
  in.remove_prefix(size_bytes);
  Bytes body = checked.substr(kSizeBytes);
  return take(body, chunk) && body.empty();
}

void sign(char* chunk, uint64_t position) {
  const size_t checked_bytes = load<uint32_t>(chunk) - sizeof(uint64_t);
  store(chunk + checked_bytes, hash64({chunk, checked_bytes}, position));
}

// The size of the sound chunks that `bytes` begins with.
size_t sound_prefix(Bytes bytes, uint64_t position) {
  size_t sound = 0;
  Chunk chunk;
  for (Bytes rest = bytes; take_chunk(rest, position + sound, chunk);) sound = bytes.size() - rest.size();
  return sound;
}

}  // namespace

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
  if (empty()) drop_postings();
}

void HeldFile::drop_postings() {
  index_.drop(roster_);
  index_.drop(copies_);
}

void HeldFile::set_begin(uint64_t position) {
  CHECK(begin() <= position && position <= info_->size_bytes);
  info_->begin_bytes = position;
}

Lookup HeldFile::find_hold(const TagKey& tag, StoredHold& hold, Location& chunk) {
  hold = {};
  chunk = {};
  if (empty()) return Lookup::kReady;
  const Lookup lookup = index_.find(roster_, tag, {.limit = std::tuple_size_v<Fields>}, scratch_);
  if (lookup != Lookup::kReady || scratch_.empty()) return lookup;
  hold = hold_of(scratch_);
  chunk = scratch_.front().location;
  return lookup;
}

Lookup HeldFile::find_copies(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  return index_.find(copies_, tag, range, found);
}

Lookup HeldFile::find_id(const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found) {
  const Lookup lookup = index_.find_id(copies_, tag, id_hash, found);
  std::erase_if(found, [&](const Posting& copy) { return position_of(copy.location) < begin(); });
  return lookup;
}

Lookup HeldFile::tags(std::optional<TagKey>& cursor, std::vector<Marker>& found) {
  return index_.markers(roster_, SeqNum(2), cursor, found);
}

Lookup HeldFile::note(Lookup lookup) {
  if (lookup == Lookup::kDamaged && !std::exchange(damaged_, true)) env_.note_damage();
  return lookup;
}

Lookup HeldFile::read(Location chunk, Bytes& content) {
  CHECK(is_copy(chunk));
  chunk.position = position_of(chunk);
  if (chunk.position < begin()) return Lookup::kDamaged;  // Only a peer that lags asks for it.
  Bytes bytes;
  if (const Lookup lookup = disk_.read(*info_, chunk, bytes); lookup != Lookup::kReady) return note(lookup);
  Chunk taken;
  if (!take_chunk(bytes, chunk.position, taken)) return note(Lookup::kDamaged);
  content = taken.content;
  return Lookup::kReady;
}

Lookup HeldFile::read_chunks(uint64_t position, Bytes& chunks) {
  chunks = {};
  CHECK(begin() <= position && position <= info_->size_bytes);
  const uint64_t left = info_->size_bytes - position;
  if (left == 0) return Lookup::kReady;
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

// A checkpoint may come at any time, so a posting is added only when what it points to is durable.
void HeldFile::index_chunks(Bytes chunks) {
  for (Chunk chunk; !chunks.empty();) {
    const size_t before = chunks.size();
    CHECK(take_chunk(chunks, info_->size_bytes, chunk));
    const Location location{kCopyBit + info_->size_bytes, static_cast<uint32_t>(before - chunks.size())};
    info_->size_bytes += location.size_bytes;
    const auto add = [&]<class Header>(const Header& header) {
      if constexpr (std::is_same_v<Header, CopyHeader>) {
        index_.add(copies_, chunk.tag, {header.seq, header.time_ms, location, header.id_hash});
      } else {
        SeqNum field;
        for (const uint64_t value : fields_of(header))
          index_.add(roster_, chunk.tag, {++field, value, location});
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
    index_chunks(*written);
  }
  if (unwritten_.size() < least_bytes) return {};
  writing_ = std::make_shared<const std::string>(std::exchange(unwritten_, {}));
  outcome_ = disk_.start_write(info_, writing_, spare_bytes);
  return {};
}

}  // namespace metalog::storage
