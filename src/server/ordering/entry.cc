#include "server/ordering/entry.h"

#include "common/base/check.h"
#include "common/base/varint.h"

namespace metalog {
namespace {

constexpr size_t kHashBytes = sizeof(uint64_t);

enum class CutKind : uint8_t { kUnlisted = 0, kPlain = 128, kLinked = 129 };

// It follows the kind of a cut that has linked records.
struct LinkedHeader {
  uint32_t hashed_bytes = 0;  // Of the entry. The linked records follow.
  uint64_t digest = 0;
};

constexpr size_t kBodyAt = kEntryHeaderBytes + 1;

CutKind cut_kind(Bytes encoded) { return load<CutKind>(encoded.data() + kEntryHeaderBytes); }

// Empty if the entry is of another kind, or malformed.
std::optional<LinkedHeader> linked_header(Bytes encoded) {
  if (encoded.size() < kBodyAt || cut_kind(encoded) != CutKind::kLinked) return std::nullopt;
  LinkedHeader header;
  Bytes rest = encoded.substr(kBodyAt);
  const bool sound = take(rest, header) && header.hashed_bytes >= encoded.size() - rest.size() &&
                     header.hashed_bytes <= encoded.size();
  return sound ? std::optional(header) : std::nullopt;
}

void append_advances(std::string& out, const entry::Cut& cut) {
  const size_t begin = out.size();
  out.resize(begin + kMaxVarintBytes * (1 + 4 * cut.advances.size()));
  char* at = write_varint(out.data() + begin, cut.time_ms);
  uint64_t next_shard = 0;
  for (const entry::Advance& advance : cut.advances) {
    at = write_varint(at, advance.shard - next_shard);
    at = write_varint(at, advance.length);
    at = write_varint(at, advance.records);
    at = write_varint(at, advance.numbered);
    next_shard = advance.shard + 1;
  }
  out.resize(at - out.data());
}

void append_cut(std::string& out, const entry::Cut& cut) {
  CHECK(out.size() == kEntryHeaderBytes && (cut.lists_linked || cut.linked.empty()));
  if (cut.linked.empty()) {
    out += encoded(cut.lists_linked ? CutKind::kPlain : CutKind::kUnlisted);
    return append_advances(out, cut);
  }
  out += encoded(CutKind::kLinked) + encoded(LinkedHeader{});
  append_advances(out, cut);
  const auto hashed_bytes = static_cast<uint32_t>(out.size());
  append_linked_records(out, cut.linked);
  encode_at(out.data() + kBodyAt, LinkedHeader{hashed_bytes, hash64(Bytes(out).substr(hashed_bytes))});
}

// Nearly all of a cut's numbers fit in one byte.
[[gnu::always_inline]] inline bool take_small(Bytes& in, uint64_t& value) {
  if (in.empty() || static_cast<uint8_t>(in[0]) >= 0x80) return take_varint(in, value);
  value = static_cast<uint8_t>(in[0]);
  in.remove_prefix(1);
  return true;
}

}  // namespace

std::optional<EntryHeader> verify_entry(Bytes encoded, uint64_t previous_hash) {
  if (encoded.size() <= kEntryHeaderBytes) return std::nullopt;
  const EntryHeader header = header_of(encoded);
  const Bytes hashed = abridged(encoded);
  if (header.hash != hash64(hashed.substr(kHashBytes), previous_hash)) return std::nullopt;
  const Bytes linked = encoded.substr(hashed.size());
  if (!linked.empty() && hash64(linked) != linked_header(encoded)->digest) return std::nullopt;
  return header;
}

bool is_cut(Bytes encoded) {
  const CutKind kind = cut_kind(encoded);
  return kind == CutKind::kPlain || kind == CutKind::kLinked || kind == CutKind::kUnlisted;
}

Bytes abridged(Bytes encoded) {
  const std::optional<LinkedHeader> header = linked_header(encoded);
  return header ? encoded.substr(0, header->hashed_bytes) : encoded;
}

bool is_abridged(Bytes encoded) {
  const std::optional<LinkedHeader> header = linked_header(encoded);
  return header && header->hashed_bytes == encoded.size();
}

bool decode_cut(Bytes encoded, entry::Cut& cut) {
  constexpr uint64_t kShardLimit = std::numeric_limits<ShardId>::max();
  Bytes in = abridged(encoded).substr(kBodyAt);
  cut.advances.clear();
  cut.linked.clear();
  cut.lists_linked = cut_kind(encoded) != CutKind::kUnlisted;
  if (cut_kind(encoded) == CutKind::kLinked) {
    const std::optional<LinkedHeader> header = linked_header(encoded);
    if (!header || !take_linked_records(encoded.substr(header->hashed_bytes), cut.linked)) return false;
    in.remove_prefix(encoded_size(*header));
  }
  if (!take_varint(in, cut.time_ms)) return false;
  for (uint64_t next_shard = 0; !in.empty(); ++next_shard) {
    entry::Advance& advance = cut.advances.emplace_back();
    uint64_t skipped = 0;
    if (!take_small(in, skipped) || skipped >= kShardLimit - next_shard) return false;
    next_shard += skipped;
    advance.shard = static_cast<ShardId>(next_shard);
    if (!take_small(in, advance.length) || !take_small(in, advance.records) ||
        !take_small(in, advance.numbered)) {
      return false;
    }
  }
  return true;
}

std::optional<Entry> decode_entry(Bytes encoded) {
  if (!is_cut(encoded)) return decode<Entry>(encoded.substr(kEntryHeaderBytes));
  entry::Cut cut;
  if (!decode_cut(encoded, cut)) return std::nullopt;
  return cut;
}

bool names_witnesses(Bytes encoded) {
  const std::optional<Entry> entry = is_cut(encoded) ? std::nullopt : decode_entry(encoded);
  return entry && std::holds_alternative<entry::SetWitnesses>(*entry);
}

std::string encode_entry(uint64_t previous_hash, const Entry& entry, Term term) {
  std::string out(kEntryHeaderBytes, '\0');
  if (const auto* cut = std::get_if<entry::Cut>(&entry)) {
    append_cut(out, *cut);
  } else {
    out += encoded(entry);
  }
  store(out.data() + kHashBytes, term);
  store(out.data(), hash64(abridged(out).substr(kHashBytes), previous_hash));
  return out;
}

}  // namespace metalog
