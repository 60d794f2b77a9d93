// A block is an Origin and then groups, which never span blocks. A group is a tag's key, a u16 with its
// postings' size and its GroupKind, and the postings. A posting's number, time and position are stored as
// zigzag-coded differences from the posting before.
#include "server/storage/index/files/block.h"

#include <array>
#include <bit>

#include "common/base/hash.h"
#include "common/wire/codec.h"

namespace metalog::tag_index {
namespace {

// A posting is two bytes that give its fields' widths, and then the fields. Unlike varints, that is read
// and written without a branch for each byte, by moving whole words.
constexpr size_t kMaxPostingBytes = 2 + 8 + 8 + 8 + 4 + 8;
constexpr size_t kGroupHeaderBytes = sizeof(TagKey) + 2;
constexpr unsigned kKindBits = 2;
static_assert(kMaxGroupPostings * kMaxPostingBytes < 1 << (16 - kKindBits));

constexpr std::array<uint64_t, 16> kMasks = [] {
  std::array<uint64_t, 16> masks{};
  for (size_t i = 1; i < masks.size(); ++i) masks[i] = (masks[i - 1] << 8) | 0xff;
  return masks;
}();

// The widths of the size and of the ID's hash share four bits. The format 1 had no hashes of eight bytes, so
// those have the values that it left unused.
constexpr std::array<std::array<uint8_t, 5>, 3> kCodeByIdWordsAndSizeBytes{
    {{0, 1, 2, 3, 4}, {8, 9, 10, 11, 12}, {5, 6, 7, 13, 14}}};

struct LastWidths {
  uint8_t size_bytes = 0;
  uint8_t id_bytes = 0;
};

constexpr std::array<LastWidths, 16> kWidthsByCode = [] {
  std::array<LastWidths, 16> widths{};
  for (uint8_t id_bytes = 0; const auto& codes : kCodeByIdWordsAndSizeBytes) {
    for (uint8_t size_bytes = 0; const uint8_t code : codes) widths[code] = {size_bytes++, id_bytes};
    id_bytes += sizeof(uint32_t);
  }
  return widths;
}();

uint64_t zigzag(uint64_t step) { return (step << 1) ^ (0 - (step >> 63)); }
uint64_t unzigzag(uint64_t stored) { return (stored >> 1) ^ (0 - (stored & 1)); }

unsigned put(char*& to, uint64_t value) {
  const auto width = static_cast<unsigned>((std::bit_width(value) + 7) / 8);
  store(to, value);
  to += width;
  return width;
}

uint64_t get(const char*& from, unsigned width) {
  return load<uint64_t>(std::exchange(from, from + width)) & kMasks[width];
}

// A marker's time and position mean nothing, so they cost nothing.
Origin moved_to(Origin origin, const Posting& posting) {
  if (posting.location.size_bytes == 0) return {posting.seq.value, origin.time_ms, origin.position};
  return {posting.seq.value, posting.time_ms, posting.location.position};
}

char* write_posting(char* at, const Posting& posting, Origin& last) {
  const Origin next = moved_to(last, posting);
  char* to = at + 2;
  unsigned widths = put(to, zigzag(next.seq - last.seq));
  widths |= put(to, zigzag(next.time_ms - last.time_ms)) << 4;
  widths |= put(to, zigzag(next.position - last.position)) << 8;
  const unsigned size_bytes = put(to, posting.location.size_bytes);
  const uint64_t id = uint64_t{posting.id_check} << 32 | posting.id_hash;
  const size_t id_words = (std::bit_width(id) + 31) / 32;
  store(to, id);
  store(at, static_cast<uint16_t>(widths | kCodeByIdWordsAndSizeBytes[id_words][size_bytes] << 12));
  last = next;
  return to + sizeof(uint32_t) * id_words;
}

}  // namespace

void seal(Buffer& out, size_t begin, uint64_t seed) { encode(out, hash64(out.view().substr(begin), seed)); }

std::optional<Bytes> unseal(Bytes sealed, uint64_t seed) {
  if (sealed.size() < kChecksumBytes) return std::nullopt;
  const Bytes content = sealed.substr(0, sealed.size() - kChecksumBytes);
  if (load<uint64_t>(content.data() + content.size()) != hash64(content, seed)) return std::nullopt;
  return content;
}

void BlockWriter::add(Buffer& out, const TagKey& tag, GroupKind kind, std::span<const Posting> postings) {
  CHECK(!postings.empty() && postings.size() <= kMaxGroupPostings);
  if (!std::exchange(open_, true)) {
    origin_ = moved_to(origin_, postings.front());
    encode(out, origin_);
  }
  char* const header = out.extend(kGroupHeaderBytes + postings.size() * kMaxPostingBytes + sizeof(uint64_t));
  char* const begin = header + kGroupHeaderBytes;
  char* end = begin;
  Origin last = origin_;
  for (const Posting& posting : postings) end = write_posting(end, posting, last);
  store(encode_at(header, tag), static_cast<uint16_t>((end - begin) << kKindBits | static_cast<int>(kind)));
  out.shrink_to(end - out.data());
}

// The checksum behind the last posting keeps the loads of whole words inside the block.
void Group::decode(std::vector<Posting>& out) const {
  Origin last = origin;
  const char* from = postings.data();
  const char* const end = from + postings.size();
  while (end - from >= 2) {
    const unsigned widths = load<uint16_t>(std::exchange(from, from + 2));
    const unsigned seq_bytes = widths & 15;
    const unsigned time_bytes = (widths >> 4) & 15;
    const unsigned position_bytes = (widths >> 8) & 15;
    const auto [size_bytes, id_bytes] = kWidthsByCode[widths >> 12];
    if (seq_bytes + time_bytes + position_bytes + size_bytes + id_bytes > end - from) return;

    last.seq += unzigzag(get(from, seq_bytes));
    last.time_ms += unzigzag(get(from, time_bytes));
    last.position += unzigzag(get(from, position_bytes));
    Posting& posting = out.emplace_back();
    posting.seq = SeqNum(last.seq);
    posting.location.size_bytes = static_cast<uint32_t>(get(from, size_bytes));
    const uint64_t id = get(from, id_bytes);
    posting.id_hash = static_cast<uint32_t>(id);
    posting.id_check = static_cast<uint32_t>(id >> 32);
    if (size_bytes != 0) {
      posting.time_ms = last.time_ms;
      posting.location.position = last.position;
    }
  }
}

BlockReader::BlockReader(Bytes block) {
  if (block.size() < kChecksumBytes) return;
  rest_ = block.substr(0, block.size() - kChecksumBytes);
  if (!take(rest_, origin_)) rest_ = {};
}

bool BlockReader::next(Group& group) {
  if (rest_.size() < kGroupHeaderBytes) return false;
  const auto word = load<uint16_t>(rest_.data() + sizeof(TagKey));
  group.tag = load<TagKey>(rest_.data());
  group.kind = static_cast<GroupKind>(word % (1U << kKindBits));
  group.origin = origin_;
  group.postings = rest_.substr(kGroupHeaderBytes, word >> kKindBits);
  rest_.remove_prefix(kGroupHeaderBytes + group.postings.size());
  return true;
}

}  // namespace metalog::tag_index
