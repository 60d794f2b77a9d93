// A record's bytes, which are the same in a request, in a shard's log and in an answer:
//   u8 tag size, u8 ID size, u8 count of further tags, u32 data size, tag, ID, (u8 size, tag)..., data
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog {

// A workflow's value may have 1 MiB, and its record has further fields.
inline constexpr size_t kMaxDataBytes = kMiB + 4 * kKiB;
inline constexpr size_t kMaxTagBytes = 255;
inline constexpr size_t kMaxIdBytes = 128;
inline constexpr size_t kMaxAlsoTags = 31;
// One atomic append.
inline constexpr size_t kMaxAppendRecords = 1000;
inline constexpr size_t kMaxAppendBytes = 2 * kMiB;

struct RecordView {
  template <class Visit>
  void for_each_also(Visit visit) const {
    for (Bytes rest = also; !rest.empty();) {
      const size_t size = static_cast<uint8_t>(rest[0]);
      visit(rest.substr(1, size));
      rest.remove_prefix(1 + size);
    }
  }
  bool has_tag(Bytes wanted) const {
    bool found = tag == wanted;
    for_each_also([&](Bytes other) { found |= other == wanted; });
    return found;
  }

  Bytes bytes;  // All of it.
  Bytes tag;
  Bytes id;
  Bytes also;  // Packed.
  Bytes data;
};

// Takes a record off the front of `in`. Checks only that it is whole: see `broken_limit`.
[[nodiscard]] inline bool take_record(Bytes& in, RecordView& record) {
  constexpr size_t kHeaderBytes = 7;
  if (in.size() < kHeaderBytes) return false;
  const char* at = in.data();
  const size_t tag_size = load<uint8_t>(at);
  const size_t id_size = load<uint8_t>(at + 1);
  const size_t data_size = load<uint32_t>(at + 3);
  const size_t also_begin = kHeaderBytes + tag_size + id_size;
  size_t also_end = also_begin;
  for (size_t left = load<uint8_t>(at + 2); left > 0; --left) {
    if (also_end >= in.size()) return false;
    also_end += 1 + load<uint8_t>(at + also_end);
  }
  if (also_end + data_size > in.size()) return false;
  record = {.bytes = {at, also_end + data_size},
            .tag = {at + kHeaderBytes, tag_size},
            .id = {at + kHeaderBytes + tag_size, id_size},
            .also = {at + also_begin, also_end - also_begin},
            .data = {at + also_end, data_size}};
  in.remove_prefix(record.bytes.size());
  return true;
}

// Why a record is refused.
struct BrokenLimit {
  bool too_large = false;  // Otherwise something is empty or isn't UTF-8.
  std::string message;
};

bool is_utf8(Bytes bytes);
inline bool is_ascii(Bytes bytes) {
  uint64_t bits = 0;
  if (bytes.size() < sizeof bits)
    return std::ranges::all_of(bytes, [](char byte) { return (byte & 0x80) == 0; });
  const char* const last = bytes.end() - sizeof bits;
  for (const char* at = bytes.data(); at < last; at += sizeof bits) bits |= load<uint64_t>(at);
  return ((bits | load<uint64_t>(last)) & 0x8080808080808080) == 0;
}

// Tags and IDs are non-empty UTF-8, so that JSON can carry them unchanged.
[[gnu::cold]] std::optional<BrokenLimit> examine_name(const char* what, Bytes name, size_t limit);
inline std::optional<BrokenLimit> broken_name_limit(const char* what, Bytes name, size_t limit) {
  if (!name.empty() && name.size() <= limit && is_ascii(name)) return std::nullopt;
  return examine_name(what, name, limit);
}
inline std::optional<BrokenLimit> broken_tag_limit(Bytes tag) {
  return broken_name_limit("a tag", tag, kMaxTagBytes);
}
inline std::optional<BrokenLimit> broken_id_limit(Bytes id) {
  return broken_name_limit("the request ID", id, kMaxIdBytes);
}
std::optional<BrokenLimit> broken_limit(Bytes tag, Bytes id, std::span<const Bytes> also, Bytes data);
std::optional<BrokenLimit> broken_limit(const RecordView& record);

// The parts must be within the limits.
void append_record(Buffer& out, Bytes tag, Bytes id, std::span<const Bytes> also, Bytes data);

// The same record with this ID and no data.
void append_without_data(Buffer& out, const RecordView& record, Bytes id);

// What readers get in place of an erased record has its tags, this ID and no data.
inline constexpr Bytes kErasedId = "$erased";
inline bool is_tombstone(const RecordView& record) { return record.data.empty() && record.id == kErasedId; }

// Whether the two have the same data and the same set of further tags.
bool same_content(const RecordView& a, const RecordView& b);

// An ordered record, as reads return it: u64 sequence number, u64 Unix milliseconds, the record.
struct Item {
  SeqNum seq;
  uint64_t time_ms = 0;
  RecordView record;
  bool batch_continues = false;
};

inline constexpr size_t kItemHeaderBytes = 16;
// In the time, only for a scan that asks: a later record of that scan is of the same atomic batch.
inline constexpr uint64_t kBatchContinues = uint64_t{1} << 63;

inline void append_item(Buffer& out, SeqNum seq, uint64_t time_ms, Bytes record) {
  char* at = out.extend(kItemHeaderBytes + record.size());
  store(at, seq.value);
  store(at + 8, time_ms);
  record.copy(at + kItemHeaderBytes, record.size());
}

void append_tombstone(Buffer& out, SeqNum seq, uint64_t time_ms, const RecordView& erased);

[[nodiscard]] inline bool take_item(Bytes& in, Item& item) {
  if (in.size() < kItemHeaderBytes) return false;
  item.seq = SeqNum(load<uint64_t>(in.data()));
  const auto time = load<uint64_t>(in.data() + 8);
  item.time_ms = time & ~kBatchContinues;
  item.batch_continues = time >= kBatchContinues;
  in.remove_prefix(kItemHeaderBytes);
  return take_record(in, item.record);
}

}  // namespace metalog
