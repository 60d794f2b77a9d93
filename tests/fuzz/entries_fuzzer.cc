// The entries of a shard's log, and the records in them.
#include "fuzz.h"
#include "server/storage/replica/entry.h"

namespace metalog::fuzz {
namespace {

using storage::EntryKind;

void use_record(const RecordView& record) {
  CHECK(same_content(record, record));
  if (broken_limit(record)) return;
  std::vector<Bytes> also;
  record.for_each_also([&](Bytes tag) { also.push_back(tag); });
  Buffer again;
  append_record(again, record.tag, record.id, also, record.data);
  CHECK(again.view() == record.bytes);
}

void erase(Bytes whole) {
  std::string bytes(whole);
  storage::erase_entry(bytes);
  Bytes rest = bytes;
  storage::Entry entry;
  CHECK(take_entry(rest, entry) && rest.empty() && entry.erased && storage::intact_record_in(bytes).empty());
  CHECK(entry.record.data.find_first_not_of('\0') == Bytes::npos);
}

}  // namespace

std::vector<std::string> seeds() {
  Buffer bytes;
  const Bytes also = "depot/7";
  append_record(bytes, "shipment/42", "charge", {&also, 1}, "10 EUR");
  Bytes rest = bytes.view();
  storage::Entry entry;
  CHECK(take_record(rest, entry.record));
  Buffer seq_ranges;
  const auto numbering = storage::pack_seq_ranges(
      {{Ordinal(0), 2, SeqNum(1), 50}, {Ordinal(2), 1, SeqNum(9), 60}}, {}, seq_ranges);
  CHECK(numbering);
  entry.numbering = *numbering;
  Buffer entries;
  for (const EntryKind kind :
       {EntryKind::kRecord, EntryKind::kLinkedRecord, EntryKind::kLink, EntryKind::kOutcome,
        EntryKind::kNumbering, EntryKind::kHold, EntryKind::kForgetting}) {
    entry.kind = kind;
    append_entry(entries, entry);
  }
  return {std::string(entries.view())};
}

void run(Bytes input) {
  std::deque<SeqRange> seq_ranges;
  storage::Entry entry;
  for (size_t left = input.size(); take_entry(input, entry); left = input.size()) {
    Buffer again;
    append_entry(again, entry);
    CHECK(again.size() == left - input.size());
    if (entry.is_record() || entry.kind == EntryKind::kLink) {
      use_record(entry.record);
      erase(again.view());
    }
    if (entry.kind == EntryKind::kNumbering && !unpack_seq_ranges(entry.numbering, seq_ranges)) return;
  }
}

}  // namespace metalog::fuzz
