// Takes erased records' data out of entries. An entry keeps its size, its tags and its ID, so that every
// position stays valid, and says itself that it is erased. See docs/protocol/erasing.md.
#pragma once

#include <string>

#include "common/wire/batch.h"
#include "server/ordering/erasures.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

// Names a record and its links among all entries of its home tag, even beside an earlier one with the same
// bytes. Only a record without links needs its batch.
uint64_t digest_of(const Entry& entry, const Batch& batch = {});
// The same for a held copy, which has lost its place. It also names the record's twins: see spared.h.
uint64_t digest_of_copy(const RecordView& record);
bool spares_as_copy(const Erasure& erasure, const RecordView& record);

// What the log is told of each record's and link's home tag.
inline uint64_t sweep_key(const TagKey& tag) { return tag.high; }

// A view of the erasures, which must outlive it.
class Redactor {
 public:
  Redactor(const Erasures& erasures, TagHasher hasher) : erasures_(erasures), hasher_(hasher) {}

  // For a record or a link whose number is known.
  bool is_erased(const Entry& entry, SeqNum seq) const {
    return entry.erased || (seq <= erasures_.upto() && erasures_.covers(hasher_(entry.record.tag), seq));
  }
  // For a link whose number isn't.
  bool covers_link(const Entry& link) const;

  // As Log::Redactor.
  bool operator()(const Batch& batch, std::string& redacted) const;
  // The batch, or else its redacted form, whose entries are in `storage`.
  Batch clean(Batch batch, std::string& storage) const;
  // Whether the batch, once clean, may have an erased entry that none of the first so many erasures covers.
  bool needs_later_than(uint64_t count, const Batch& batch) const;
  // As `clean`, for whole chunks that belong at this position of a held file.
  Bytes clean_chunks(Bytes chunks, uint64_t position, std::string& storage) const;

 private:
  bool covers_record(const Entry& record, const Batch& batch, Offset offset) const;

  const Erasures& erasures_;
  const TagHasher hasher_;
};

}  // namespace metalog::storage
