// A log in memory that answers the binary protocol, truthfully or with one planted kind of lie.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "common/wire/client.h"

namespace metalog::fake {

enum class Lie : uint8_t {
  kNone,
  kStaleLatest,
  kStaleSharedTag,  // Only for tags that are not their record's home tag.
  kStaleSnapshot,
  kMissingRecord,
  kFlippedBit,
  kRenumbering,
  kNoDeduplication,
  kIgnoredCondition,
  kFalseConflict,
};

class FakeLog {
 public:
  explicit FakeLog(Lie lie) : lie_(lie) {}

  void answer(const wire::DatedAppend& append, Buffer& out);
  // False, with no answer, if the read should wait.
  bool answer(const wire::Read& read, Buffer& out);
  void answer(const wire::Trim& trim, Buffer& out);

  uint64_t tail() const { return records_.size(); }
  uint64_t trimmed_before() const { return trimmed_before_; }

 private:
  RecordView record_at(uint64_t seq) const;
  std::vector<uint64_t> select(const wire::Read& read, uint64_t upto);
  void add_item(Buffer& items, uint64_t seq, const wire::Read& read);
  // One chance in fifty is taken.
  bool tells(Lie lie) { return lie == lie_ && ++chances_ % 50 == 0; }

  Lie lie_;
  uint64_t chances_ = 0;
  std::deque<std::string> records_;
  boost::unordered_flat_map<Bytes, std::vector<uint64_t>, std::hash<Bytes>> tags_;
  uint64_t trimmed_before_ = 1;
};

}  // namespace metalog::fake
