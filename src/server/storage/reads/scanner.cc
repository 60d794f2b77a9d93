#include "server/storage/reads/scanner.h"

#include "common/wire/client.h"
#include "server/storage/pages/page_memory.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxRows = 8192;
constexpr size_t kLeastFilteredBytes = kMiB;
// An engine's ranges are a fraction of what it reads ahead, and they grow.
constexpr uint64_t kRangesAhead = 6;

// Rows have links too, and records that a filter leaves out, so more is read than is sent.
size_t most_read_bytes(const wire::Fetch& fetch) {
  const bool filtered = !fetch.id.empty() || fetch.scan->share.count > 1;
  return std::clamp(2 * size_t{fetch.limit_bytes}, filtered ? kLeastFilteredBytes : 0, wire::kPageBytes);
}

}  // namespace

Lookup Scanner::answer(const wire::Fetch& fetch, SeqNum snapshot, bool may_load, Buffer& items,
                       wire::FetchReply& reply) {
  if (!fetch.scan || !fetch.scan->share.is_valid()) {
    reply.status = wire::FetchStatus::kUnavailable;
    return Lookup::kReady;
  }
  if (fetch.after >= snapshot) return Lookup::kReady;
  if (fetch.after + 1 < context_.state().trims().before) {
    reply.status = wire::FetchStatus::kTrimmed;
    return Lookup::kReady;
  }
  if (const Lookup lookup = find_rows(fetch, snapshot); lookup != Lookup::kReady) return lookup;
  if (const Lookup lookup = read_rows(fetch, may_load); lookup != Lookup::kReady) return lookup;
  SeqNum reached;
  bool whole = true;
  for (size_t i = 0; i < stored_.size() && whole; ++i) {
    if (!parse_row(postings_[i], fetch, stored_[i])) return Lookup::kDamaged;
    whole = add_row(postings_[i], fetch, snapshot, items, reached);
  }
  if (!whole || stored_.size() < postings_.size()) {
    reply.cut_at = reached;
  } else if (!fetch.backward && !postings_.empty()) {
    read_ahead(fetch, snapshot);
  }
  return Lookup::kReady;
}

// The index has a posting for each batch's row of records, under the last one's number.
Lookup Scanner::find_rows(const wire::Fetch& fetch, SeqNum snapshot) {
  Lookup lookup =
      history_.find(kWholeShard, {fetch.after, snapshot, kMaxRows + 1, fetch.backward}, postings_);
  if (lookup == Lookup::kReady)
    lookup = history_.find(kWholeShard, {snapshot, SeqNum::max(), 1}, straddling_);
  if (lookup != Lookup::kReady) return lookup;
  if (!straddling_.empty() && straddling_[0].seq - straddling_[0].id_hash < snapshot) {
    postings_.insert(fetch.backward ? postings_.begin() : postings_.end(), straddling_[0]);
  }
  return Lookup::kReady;
}

Lookup Scanner::read_rows(const wire::Fetch& fetch, bool may_load) {
  stored_.clear();
  const size_t most_bytes = most_read_bytes(fetch);
  size_t total_bytes = 0;
  for (const Posting& row : postings_) {
    if (total_bytes > most_bytes || stored_.size() == kMaxRows) break;
    // The first row may lie mostly outside the range, so it isn't counted.
    total_bytes += stored_.empty() ? 0 : row.location.size_bytes;
    if (!may_load && !context_.log.in_memory(row.location)) return Lookup::kWait;
    context_.log.prefetch(row.location);
    stored_.emplace_back();
  }
  Lookup all = Lookup::kReady;
  for (size_t i = 0; i < stored_.size(); ++i) {
    const Lookup lookup = context_.log.read(postings_[i].location, stored_[i]);
    if (lookup == Lookup::kDamaged) return lookup;
    if (lookup == Lookup::kWait) all = lookup;
  }
  return all;
}

bool Scanner::parse_row(const Posting& posting, const wire::Fetch& fetch, Bytes entries) {
  row_.clear();
  for (Entry entry; !entries.empty();) {
    if (!take_entry(entries, entry)) return false;
    if (!entry.is_record()) continue;
    const SeqNum seq = posting.seq - posting.id_hash + row_.size() + 1;
    row_.push_back({selects(fetch, entry.record) ? entry.record.bytes : Bytes(),
                    entry.continues && fetch.scan->batches, context_.is_erased(entry, seq)});
  }
  // An entry says whether its batch goes on upward, which tells the next whether it goes on downward.
  if (bool joined = false; fetch.backward) {
    for (Listed& listed : row_) std::swap(listed.continues, joined);
  }
  // A row has whole batches. For this reader, one ends with its last selected record.
  bool more_selected = false;
  for (size_t i = 0; i < row_.size(); ++i) {
    Listed& listed = row_[fetch.backward ? i : row_.size() - 1 - i];
    listed.continues &= more_selected;
    more_selected = listed.continues || !listed.record.empty();
  }
  return true;
}

bool Scanner::selects(const wire::Fetch& fetch, const RecordView& record) const {
  bool found = fetch.id.empty() || record.tag.starts_with(fetch.id);
  if (!found) record.for_each_also([&](Bytes tag) { found |= tag.starts_with(fetch.id); });
  return found &&
         (fetch.scan->share.count == 1 ||
          fetch.scan->share.has(context_.key_of(record.tag), fetch.shard, context_.state().shard_count()));
}

bool Scanner::add_row(const Posting& posting, const wire::Fetch& fetch, SeqNum snapshot, Buffer& items,
                      SeqNum& reached) {
  for (size_t i = 0; i < row_.size(); ++i) {
    const size_t from_last = fetch.backward ? i : row_.size() - 1 - i;
    const SeqNum seq = posting.seq - from_last;
    if (seq <= fetch.after || seq > snapshot) continue;
    if (items.size() > fetch.limit_bytes) return false;
    auto [record, continues, erased] = row_[row_.size() - 1 - from_last];
    const uint64_t time_ms = posting.time_ms | (continues ? kBatchContinues : 0);
    if (RecordView view; erased && take_record(record, view)) {
      append_tombstone(items, seq, time_ms, view);
    } else if (!record.empty()) {
      append_item(items, seq, time_ms, record);
    }
    reached = fetch.backward ? seq - 1 : seq;
  }
  return true;
}

// An engine asks for a shard's next range only when it has this one, so the disk would idle meanwhile.
void Scanner::read_ahead(const wire::Fetch& fetch, SeqNum snapshot) {
  const bool in_a_row = std::exchange(scanned_upto_, snapshot) == fetch.after;
  const bool is_old =
      postings_[0].location.position + context_.log.recent_bytes() < context_.log.end_position();
  if (!in_a_row || !is_old || !context_.disk_line.is_open()) return;
  const PostingRange next{snapshot, snapshot + kRangesAhead * (snapshot - fetch.after), kMaxRows};
  if (history_.find(kWholeShard, next, postings_) != Lookup::kReady) return;
  size_t total_bytes = 0;
  for (const Posting& row : postings_) {
    total_bytes += row.location.size_bytes;
    if (total_bytes > most_read_bytes(fetch)) return;
    context_.log.start_loading(row.location);
  }
}

}  // namespace metalog::storage
