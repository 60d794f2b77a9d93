#include "server/storage/erase/redaction.h"

#include "server/storage/holds/held_file.h"

namespace metalog::storage {
namespace {

// A repair may have put a peer's block beside one that is redacted already, so the mark alone proves nothing.
bool is_redacted(const Entry& entry) {
  return entry.erased && entry.record.data.find_first_not_of('\0') == Bytes::npos;
}

}  // namespace

bool Redactor::operator()(const Batch& batch, std::string& redacted) const {
  redacted.clear();
  Entry entry;
  for (Bytes rest = batch.entries; !rest.empty();) {
    const size_t begin = batch.entries.size() - rest.size();
    if (!take_entry(rest, entry)) return false;
    if ((!entry.is_record() && entry.kind != EntryKind::kLink) || is_redacted(entry)) continue;
    const Epoch home_epoch = entry.is_record() ? batch.epoch : entry.link.attempt.epoch;
    if (!entry.erased && !erasures_.covers(tag_key(cluster_, entry.record.tag), home_epoch)) continue;
    if (redacted.empty()) redacted = batch.entries;
    erase_entry({&redacted[begin], batch.entries.size() - rest.size() - begin});
  }
  return true;
}

Batch Redactor::clean(Batch batch, std::string& storage) const {
  if (erasures_.count() > 0 && (*this)(batch, storage) && !storage.empty()) batch.entries = storage;
  return batch;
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
