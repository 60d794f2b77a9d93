#include "server/engine/fetch_reply.h"

#include <algorithm>

namespace metalog::engine {

std::optional<Excerpt> usable_excerpt(const wire::FetchReply& reply, const Query& query, bool by_id,
                                      const Trims& trims) {
  // The missed trim may have taken an item, or made a trimmed tag new again.
  const bool missed_trim = reply.trim_index < trims.index;
  if (missed_trim && reply.kept_from < reply.trimmed_before) return std::nullopt;
  if (reply.status == wire::FetchStatus::kTrimmed && !missed_trim) return Excerpt();
  if (reply.status != wire::FetchStatus::kOk) return std::nullopt;
  const auto is_trimmed = [&](SeqNum seq) { return missed_trim && seq != SeqNum() && seq < trims.before; };
  if (is_trimmed(reply.id_seq)) return std::nullopt;

  Excerpt excerpt{.items = reply.items, .more = reply.more && !by_id};
  const SeqNum upto = std::min(query.upto.value_or(SeqNum::max()), reply.through);
  size_t& count = excerpt.count;
  for (Bytes rest = reply.items; !rest.empty(); ++count) {
    Item item;
    if (!take_item(rest, item) || is_trimmed(item.seq)) return std::nullopt;
    if (item.seq <= query.after || item.seq > upto) return by_id ? std::optional(Excerpt()) : std::nullopt;
    const bool in_order = query.backward ? item.seq < excerpt.last : item.seq > excerpt.last;
    if (count > 0 && !in_order) return std::nullopt;
    excerpt.last = item.seq;
    excerpt.newest = std::max(excerpt.newest, item.seq);
  }
  if (count > query.limit || (count == 0 && excerpt.more)) return std::nullopt;
  return excerpt;
}

bool has_erased_data(const wire::FetchReply& reply, const Erasures& erasures, ClusterId cluster) {
  // A replica that has applied a later cut has applied every erasure too.
  if (reply.through > erasures.upto()) return false;
  Item item;
  for (Bytes rest = reply.items; take_item(rest, item);) {
    if (!is_tombstone(item.record) && erasures.covers(tag_key(cluster, item.record.tag), item.seq))
      return true;
  }
  return false;
}

Validity validity_of(const wire::FetchReply& reply, ShardId id, const Context& context) {
  const ShardState& shard = context.state().shard(id);
  Offset clear = std::min(reply.clear.length, shard.ordered.length);
  if (reply.clear.epoch < shard.epoch) clear = std::min(clear, shard.end_of(reply.clear.epoch));
  if (reply.open_links) return {reply.through, clear, true};
  const SeqNum unchanged =
      clear == shard.ordered.length ? context.state().tail() : context.seq_ranges.last_before(id, clear);
  return {std::max(reply.through, unchanged), clear, false};
}

}  // namespace metalog::engine
