// The unit in which index files are read and checked: a few thousand bytes of groups of postings.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "server/storage/index/order.h"

namespace metalog::tag_index {

inline constexpr size_t kChecksumBytes = 8;
inline constexpr size_t kMaxGroupPostings = 256;

// Appends a checksum of the bytes from `begin` on.
void seal(Buffer& out, size_t begin, uint64_t seed);
// The bytes without their checksum, if it is right.
std::optional<Bytes> unseal(Bytes sealed, uint64_t seed);

// In one file a tag has either one kWhole group, or several kBySeq and then its kById ones.
enum class GroupKind : uint8_t {
  kWhole,
  kBySeq,
  kById,  // Holds only `id_hash` and `seq`.
};

// What a group's first posting is stored relative to.
struct Origin {
  uint64_t seq = 0;
  uint64_t time_ms = 0;
  uint64_t position = 0;
};

struct Group {
  // Appends its postings.
  void decode(std::vector<Posting>& out) const;

  TagKey tag;
  GroupKind kind = GroupKind::kWhole;
  Origin origin;
  Bytes postings;
};

class BlockWriter {
 public:
  void add(Buffer& out, const TagKey& tag, GroupKind kind, std::span<const Posting> postings);
  // The next group begins another block.
  void end_block() { open_ = false; }
  bool open() const { return open_; }

 private:
  Origin origin_;
  bool open_ = false;
};

// Any bytes are safe to read.
class BlockReader {
 public:
  BlockReader() = default;
  // With its checksum, which the caller has checked.
  explicit BlockReader(Bytes block);

  // False at the end.
  bool next(Group& group);

 private:
  Origin origin_;
  Bytes rest_;
};

}  // namespace metalog::tag_index
