#include "server/ordering/entry.h"

#include "common/base/varint.h"

namespace metalog {
namespace {

constexpr size_t kHashBytes = sizeof(uint64_t);

void append_cut(std::string& out, const entry::Cut& cut) {
  const size_t begin = out.size();
  out.resize(begin + 1 + kMaxVarintBytes * (1 + 4 * cut.advances.size()));
  char* at = write_varint(out.data() + begin + 1, cut.time_ms);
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
  if (header.hash != hash64(encoded.substr(kHashBytes), previous_hash)) return std::nullopt;
  return header;
}

bool decode_cut(Bytes encoded, entry::Cut& cut) {
  constexpr uint64_t kShardLimit = std::numeric_limits<ShardId>::max();
  Bytes in = encoded.substr(kEntryHeaderBytes + 1);
  cut.advances.clear();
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

std::string encode_entry(uint64_t previous_hash, const Entry& entry, Term term) {
  std::string out(kEntryHeaderBytes, '\0');
  if (const auto* cut = std::get_if<entry::Cut>(&entry)) {
    append_cut(out, *cut);
  } else {
    out += encoded(entry);
  }
  store(out.data() + kHashBytes, term);
  store(out.data(), hash64(Bytes(out).substr(kHashBytes), previous_hash));
  return out;
}

}  // namespace metalog
