// Judges a replica's answer to a fetch by tag against what this engine has applied.
#pragma once

#include "server/engine/query.h"
#include "server/ordering/note_tags.h"

namespace metalog::engine {

// How far an answer about a tag is known to stay true.
struct Validity {
  // It holds at this snapshot,
  SeqNum through;
  // and, unless a link is open, at any later one whose entries of the tag's shard lie below this.
  Offset clear;
  bool open_links = false;
};

// Part of a tag's history, ready to be a page.
struct Excerpt {
  Bytes items;
  size_t count = 0;
  SeqNum last;  // The last item's.
  SeqNum newest;
  bool more = false;
};

// False if the reply is no answer, is malformed, or may be wrong because its replica missed a trim.
[[nodiscard]] inline bool take_excerpt(const wire::FetchReply& reply, const Query& query, bool by_id,
                                       const Trims& trims, Excerpt& excerpt) {
  // The missed trim may have taken an item, or made a trimmed tag new again.
  const bool missed_trim = reply.trim_index < trims.index;
  if (missed_trim && reply.kept_from < reply.trimmed_before) return false;
  if (reply.status != wire::FetchStatus::kOk)
    return reply.status == wire::FetchStatus::kTrimmed && !missed_trim;
  const auto is_trimmed = [&](SeqNum seq) { return missed_trim && seq != SeqNum() && seq < trims.before; };
  if (is_trimmed(reply.id_seq)) return false;

  const SeqNum upto = std::min(query.upto.value_or(SeqNum::max()), reply.through);
  for (Bytes rest = reply.items; !rest.empty(); ++excerpt.count) {
    Item item;
    if (!take_item(rest, item) || is_trimmed(item.seq)) return false;
    if (item.seq <= query.after || item.seq > upto) return excerpt = {}, by_id;
    const bool in_order = query.backward ? item.seq < excerpt.last : item.seq > excerpt.last;
    if (excerpt.count > 0 && !in_order) return false;
    excerpt.last = item.seq;
    excerpt.newest = std::max(excerpt.newest, item.seq);
  }
  excerpt.items = reply.items;
  excerpt.more = reply.more && !by_id;
  return excerpt.count <= query.limit && (excerpt.count > 0 || !excerpt.more);
}

// Whether it has a record of another tag with the same key.
inline bool has_foreign_record(const Excerpt& excerpt, Bytes tag) {
  if (may_be_note_tag(tag)) return false;  // Notes don't carry it.
  Item item;
  for (Bytes rest = excerpt.items; take_item(rest, item);) {
    if (!item.record.has_tag(tag)) return true;
  }
  return false;
}

// Whether it has data that its replica didn't yet know to be erased.
inline bool has_erased_data(const wire::FetchReply& reply, const Erasures& erasures, TagHasher hasher) {
  // A replica that has applied a later cut has applied every erasure too.
  if (reply.through > erasures.upto()) return false;
  Item item;
  for (Bytes rest = reply.items; take_item(rest, item);) {
    if (!is_tombstone(item.record) && erasures.covers(hasher(item.record.tag), item.seq)) return true;
  }
  return false;
}

// Whether it may have data of an erasure that is no longer listed. If so many were `compacted` when its fetch
// was sent, every replica had purged those, and the list has all the others.
inline bool may_have_outlived_erasure(const wire::FetchReply& reply, const Erasures& erasures,
                                      uint64_t compacted) {
  return compacted != erasures.compacted() && reply.through <= erasures.upto() && !reply.items.empty();
}

// Counts only the part of the reply's `clear` that is ordered.
inline Validity validity_of(const wire::FetchReply& reply, ShardId id, const Context& context) {
  const ShardState& shard = context.state().shard(id);
  Offset clear = std::min(reply.clear.length, shard.ordered.length);
  if (reply.clear.epoch < shard.epoch) clear = std::min(clear, shard.end_of(reply.clear.epoch));
  if (reply.open_links) return {reply.through, clear, true};
  const SeqNum unchanged =
      clear == shard.ordered.length ? context.state().tail() : context.seq_ranges.last_before(id, clear);
  return {std::max(reply.through, unchanged), clear, false};
}

}  // namespace metalog::engine
