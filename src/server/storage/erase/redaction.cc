#include "server/storage/erase/redaction.h"

#include "server/storage/erase/spared.h"
#include "server/storage/holds/held_file.h"

namespace metalog::storage {
namespace {

// A repair may have put a peer's block beside one that is redacted already, so the mark alone proves nothing.
bool is_redacted(const Entry& entry) {
  return entry.erased && entry.record.data.find_first_not_of('\0') == Bytes::npos;
}

bool spares(const Erasure& erasure, const Entry& entry, const Batch& batch) {
  return !erasure.spared.empty() &&
         (is_spared(erasure, digest_of(entry, batch), entry.record) || spares_as_copy(erasure, entry.record));
}

// For a record or a link of the erasure's tag.
bool covers(const Erasure& erasure, const Entry& entry, const Batch& batch = {}, Offset offset = {}) {
  const Attempt& attempt = entry.link.attempt;
  return (entry.is_record() ? erasure.boundary.follows_entry(batch.epoch, offset)
                            : erasure.boundary.follows_attempt(attempt.epoch, attempt.counter)) &&
         !spares(erasure, entry, batch);
}

}  // namespace

uint64_t digest_of(const Entry& entry, const Batch& batch) {
  const Attempt& attempt = entry.link.attempt;
  const auto [epoch, place] = entry.kind == EntryKind::kRecord ? std::pair(batch.epoch, ~batch.first.value)
                                                               : std::pair(attempt.epoch, attempt.counter);
  return hash64(entry.record.id, hash64(encoded(epoch), place));
}

uint64_t digest_of_copy(const RecordView& record) { return hash64(record.data, hash64(record.id)); }

bool spares_as_copy(const Erasure& erasure, const RecordView& record) {
  return is_spared(erasure, digest_of_copy(record), record);
}

bool Redactor::covers_record(const Entry& record, const Batch& batch, Offset offset) const {
  const Erasure* erasure = erasures_.find(hasher_(record.record.tag));
  return erasure != nullptr && covers(*erasure, record, batch, offset);
}

bool Redactor::covers_link(const Entry& link) const {
  const auto& [home, epoch, counter] = link.link.attempt;
  if (!erasures_.boundary_of(home).follows_attempt(epoch, counter)) return false;
  const Erasure* erasure = erasures_.find(hasher_(link.record.tag));
  return erasure != nullptr && covers(*erasure, link);
}

bool Redactor::operator()(const Batch& batch, std::string& redacted) const {
  redacted.clear();
  Entry entry;
  Offset offset = batch.first;
  for (Bytes rest = batch.entries; !rest.empty(); ++offset) {
    const size_t begin = batch.entries.size() - rest.size();
    if (!take_entry(rest, entry)) return false;
    if ((!entry.is_record() && entry.kind != EntryKind::kLink) || is_redacted(entry)) continue;
    if (!entry.erased && !(entry.is_record() ? covers_record(entry, batch, offset) : covers_link(entry)))
      continue;
    if (redacted.empty()) redacted = batch.entries;
    erase_entry({&redacted[begin], batch.entries.size() - rest.size() - begin});
  }
  return true;
}

Batch Redactor::clean(Batch batch, std::string& storage) const {
  if (erasures_.count() > 0 && (*this)(batch, storage) && !storage.empty()) batch.entries = storage;
  return batch;
}

bool Redactor::needs_later_than(uint64_t count, const Batch& batch) const {
  if (count >= erasures_.count()) return false;
  Entry entry;
  Offset offset = batch.first;
  for (Bytes rest = batch.entries; take_entry(rest, entry); ++offset) {
    if (!entry.is_record() && entry.kind != EntryKind::kLink) continue;
    if (entry.erased && count < erasures_.compacted()) return true;
    const TagKey tag = hasher_(entry.record.tag);
    const uint64_t newest = erasures_.newest_of(tag);
    if (newest <= count || !covers(erasures_.at(newest), entry, batch, offset)) continue;
    // A tag may be erased again and again, faster than anyone could wait for its newest erasure.
    uint64_t earlier = count;
    while (earlier > erasures_.compacted() && erasures_.at(earlier).tag != tag) --earlier;
    if (earlier <= erasures_.compacted() || !covers(erasures_.at(earlier), entry, batch, offset)) return true;
  }
  return false;
}

Bytes Redactor::clean_chunks(Bytes chunks, uint64_t position, std::string& storage) const {
  if (erasures_.count() == 0) return chunks;
  storage = chunks;
  edit_copies(storage, position, [&](SeqNum seq, std::span<char> content) {
    Entry entry;
    Bytes bytes(content.data(), content.size());
    if (take_entry(bytes, entry) && entry.is_record() && is_erased(entry, seq)) erase_entry(content);
  });
  return storage;
}

}  // namespace metalog::storage
