#include "storage/replica/scanner.h"

namespace metalog::storage {

// The index has a posting for each batch's row of records, under the last one's number.
Lookup Scanner::answer(const wire::Fetch& fetch, SeqNum snapshot, bool may_load, Buffer& items,
                       wire::FetchReply& reply) {
  if (fetch.after >= snapshot) return Lookup::kReady;
  if (fetch.after + 1 < context_.state().trims().before) {
    reply.status = wire::FetchStatus::kTrimmed;
    return Lookup::kReady;
  }
  Lookup lookup =
      history_.find(kWholeShard, {fetch.after, snapshot, fetch.limit + 1, fetch.backward}, postings_);
  if (lookup == Lookup::kReady)
    lookup = history_.find(kWholeShard, {snapshot, SeqNum::max(), 1}, straddling_);
  if (lookup != Lookup::kReady) return lookup;
  if (!straddling_.empty() && straddling_[0].seq - straddling_[0].id_hash < snapshot) {
    postings_.insert(fetch.backward ? postings_.begin() : postings_.end(), straddling_[0]);
  }

  // The first row may lie mostly outside the range, so it isn't counted.
  const size_t found = postings_.size();
  size_t rows = std::min<size_t>(found, 1);
  for (uint64_t records = 0; rows < found && records < fetch.limit; ++rows)
    records += postings_[rows].id_hash;
  postings_.resize(rows);
  if (lookup = read_rows(fetch, may_load); lookup != Lookup::kReady) return lookup;
  reply.more = stored_.size() < found;
  uint32_t room = fetch.limit;
  for (size_t i = 0; i < stored_.size() && lookup == Lookup::kReady; ++i) {
    lookup = add_row(postings_[i], stored_[i], fetch, snapshot, room, items, reply);
  }
  if (lookup == Lookup::kReady && !fetch.backward && !reply.more && rows > 0) read_ahead(fetch, snapshot);
  return lookup;
}

Lookup Scanner::read_rows(const wire::Fetch& fetch, bool may_load) {
  stored_.clear();
  size_t total_bytes = 0;
  for (const Posting& row : postings_) {
    if (total_bytes > fetch.limit_bytes) break;
    total_bytes += row.location.size_bytes;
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

// An engine that scans has asked for the next window already, so this loads the one after it.
void Scanner::read_ahead(const wire::Fetch& fetch, SeqNum snapshot) {
  const uint64_t width = snapshot - fetch.after;
  const SeqNum last_end = std::exchange(scanned_upto_, snapshot);
  const bool in_a_row =
      last_end != snapshot && last_end + 2 * width >= fetch.after && last_end <= snapshot + 2 * width;
  if (!in_a_row || !context_.live.is_old(postings_[0].location) || !context_.disk_line.is_open()) return;
  const PostingRange later{snapshot + width, snapshot + 2 * width, fetch.limit};
  if (history_.find(kWholeShard, later, postings_) != Lookup::kReady) return;
  size_t total_bytes = 0;
  for (const Posting& row : postings_) {
    total_bytes += row.location.size_bytes;
    if (total_bytes > fetch.limit_bytes) return;
    context_.log.start_loading(row.location);
  }
}

Lookup Scanner::add_row(const Posting& posting, Bytes entries, const wire::Fetch& fetch, SeqNum snapshot,
                        uint32_t& room, Buffer& items, wire::FetchReply& reply) {
  row_.clear();
  for (Entry entry; !entries.empty();) {
    if (!take_entry(entries, entry)) return Lookup::kDamaged;
    if (entry.is_record()) row_.push_back(entry.record.bytes);
  }
  for (size_t i = 0; i < row_.size(); ++i) {
    const size_t from_last = fetch.backward ? i : row_.size() - 1 - i;
    const SeqNum seq = posting.seq - from_last;
    if (seq <= fetch.after || seq > snapshot) continue;
    if (room == 0 || items.size() > fetch.limit_bytes) {
      reply.more = true;
      break;
    }
    --room;
    append_item(items, seq, posting.time_ms, row_[row_.size() - 1 - from_last]);
  }
  return Lookup::kReady;
}

}  // namespace metalog::storage
