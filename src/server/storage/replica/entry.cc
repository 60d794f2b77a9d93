#include "server/storage/replica/entry.h"

#include <algorithm>
#include <array>
#include <bit>

#include "common/base/check.h"

namespace metalog::storage {
namespace {

// In the kind byte.
constexpr uint8_t kContinues = 0x80;
constexpr uint8_t kErased = 0x40;

// A hold's change and its holder share a byte, whose highest bit says that it has `ended_at`.
constexpr int kChangeBits = 4;
constexpr uint8_t kHasEnd = 0x80;

bool take_hold(Bytes& in, HoldEntry& hold) {
  uint8_t bits = 0;
  if (!take(in, bits)) return false;
  hold.change = static_cast<wire::HoldChange>(bits % (1 << kChangeBits));
  hold.holder = static_cast<wire::Holder>((bits & ~kHasEnd) >> kChangeBits);
  hold.ended_at = {};
  return take(in, hold.tag) && take(in, hold.seq) && take(in, hold.point) && take(in, hold.known) &&
         ((bits & kHasEnd) == 0 || (take(in, hold.ended_at) && hold.ended_at != SeqNum()));
}

void append_hold(Buffer& out, const HoldEntry& hold) {
  const bool has_end = hold.ended_at != SeqNum();
  encode(out, static_cast<uint8_t>(static_cast<int>(hold.holder) << kChangeBits |
                                   static_cast<int>(hold.change) | (has_end ? kHasEnd : 0)));
  encode(out, hold.tag);
  for (const SeqNum number : {hold.seq, hold.point, hold.known}) encode(out, number);
  if (has_end) encode(out, hold.ended_at);
}

}  // namespace

bool take_entry(Bytes& in, Entry& entry) {
  uint8_t kind = 0;
  if (!take(in, kind)) return false;
  entry.kind = static_cast<EntryKind>(kind & ~(kContinues | kErased));
  entry.continues = (kind & kContinues) != 0;
  entry.erased = (kind & kErased) != 0;
  if (entry.continues && !entry.is_record()) return false;
  switch (entry.kind) {
    case EntryKind::kRecord:
      return take_record(in, entry.record);
    case EntryKind::kLinkedRecord:
      return take(in, entry.link.attempt) && take_record(in, entry.record);
    case EntryKind::kLink:
      return take(in, entry.link) && take_record(in, entry.record);
    case EntryKind::kOutcome:
      return take(in, entry.outcome_entry);
    case EntryKind::kOldNumbering:
      entry.numbering = {};
      return take(in, entry.numbering.first) && take(in, entry.numbering.end) &&
             take(in, entry.numbering.seq_ranges);
    case EntryKind::kNumbering:
      return take(in, entry.numbering);
    case EntryKind::kHold:
      return take_hold(in, entry.hold);
    case EntryKind::kOldForgetting:
      if (!take(in, entry.forgetting.event)) return false;
      entry.forgetting.ids_before = entry.forgetting.event.before;
      return true;
    case EntryKind::kForgetting:
      return take(in, entry.forgetting);
  }
  return false;
}

Bytes intact_record_in(Bytes entry) {
  uint8_t kind = 0;
  if (!take(entry, kind)) return {};
  const auto is = [&](EntryKind wanted) { return (kind & ~kContinues) == static_cast<uint8_t>(wanted); };
  if (!is(EntryKind::kRecord)) {
    LinkHeader link;
    const bool has_record = is(EntryKind::kLinkedRecord)
                                ? take(entry, link.attempt)
                                : kind == static_cast<uint8_t>(EntryKind::kLink) && take(entry, link);
    if (!has_record) return {};
  }
  RecordView record;
  return take_record(entry, record) ? record.bytes : Bytes();
}

void append_entry(Buffer& out, const Entry& entry) {
  encode(out, static_cast<uint8_t>(static_cast<uint8_t>(entry.kind) | (entry.continues ? kContinues : 0) |
                                   (entry.erased ? kErased : 0)));
  switch (entry.kind) {
    case EntryKind::kRecord:
      break;
    case EntryKind::kLinkedRecord:
      encode(out, entry.link.attempt);
      break;
    case EntryKind::kLink:
      encode(out, entry.link);
      break;
    case EntryKind::kOutcome:
      return encode(out, entry.outcome_entry);
    case EntryKind::kOldNumbering:
      encode(out, entry.numbering.first);
      encode(out, entry.numbering.end);
      return encode(out, entry.numbering.seq_ranges);
    case EntryKind::kNumbering:
      return encode(out, entry.numbering);
    case EntryKind::kHold:
      return append_hold(out, entry.hold);
    case EntryKind::kOldForgetting:
      return encode(out, entry.forgetting.event);
    case EntryKind::kForgetting:
      return encode(out, entry.forgetting);
  }
  out.append(entry.record.bytes);
}

void append_copy(Buffer& out, const RecordView& record, bool erased) {
  append_entry(out, {.kind = EntryKind::kRecord, .record = erased ? RecordView() : record, .erased = erased});
  if (erased) append_without_data(out, record, record.id);
}

void erase_entry(std::span<char> bytes) {
  Entry entry;
  Bytes rest(bytes.data(), bytes.size());
  CHECK(take_entry(rest, entry) && rest.empty() && (entry.is_record() || entry.kind == EntryKind::kLink));
  store<uint8_t>(bytes.data(), load<uint8_t>(bytes.data()) | kErased);
  std::ranges::fill(bytes.last(entry.record.data.size()), '\0');
}

std::optional<Numbering> pack_seq_ranges(const std::deque<SeqRange>& seq_ranges, Ordinal first,
                                         Buffer& packed) {
  constexpr size_t kEnoughBytes = 64 * kKiB;
  packed.clear();
  SeqRange previous{.first = first};
  auto seq_range = std::partition_point(seq_ranges.begin(), seq_ranges.end(),
                                        [&](const SeqRange& r) { return r.first < first; });
  for (; seq_range != seq_ranges.end() && packed.size() < kEnoughBytes; ++seq_range) {
    if (seq_range->first != previous.first + previous.count) return std::nullopt;
    append_seq_range(packed, *seq_range, previous);
    previous = *seq_range;
  }
  return Numbering{first, previous.first + previous.count, packed.view()};
}

bool unpack_seq_ranges(const Numbering& numbering, std::deque<SeqRange>& seq_ranges) {
  SeqRange seq_range{.first = numbering.first};
  for (Bytes in = numbering.seq_ranges; !in.empty();) {
    if (!take_seq_range(in, seq_range)) return false;
    if (seq_ranges.empty() || seq_ranges.back().first < seq_range.first) seq_ranges.push_back(seq_range);
  }
  return seq_range.first + seq_range.count == numbering.end;
}

IdHashes IdHashes::of(uint64_t both) {
  return {std::max(static_cast<uint32_t>(both), 1U), std::max(static_cast<uint32_t>(both >> 32), 1U)};
}

IdHashes id_hashes(ClusterId cluster, Bytes id) {
  return IdHashes::of(hash64(id, static_cast<uint64_t>(cluster)));
}

IdHashes further_id_hashes(const TagKey& home_tag, uint32_t id_hash) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(TagKey)>>(home_tag);
  const uint32_t hash = IdHashes::of(hash64({bytes.data(), bytes.size()}, id_hash)).hash;
  return {hash, hash};
}

uint64_t id_digest(ClusterId cluster, Bytes id) {
  return secure_hash128(id, static_cast<uint64_t>(cluster)).high | uint64_t{1} << 63;
}

}  // namespace metalog::storage
