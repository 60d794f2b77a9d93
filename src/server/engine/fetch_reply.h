// Judges a replica's answer to a fetch by tag against what this engine has applied.
#pragma once

#include "server/engine/query.h"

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

// Empty if the reply is no answer, is malformed, or may be wrong because its replica missed a trim.
std::optional<Excerpt> usable_excerpt(const wire::FetchReply& reply, const Query& query, bool by_id,
                                      const Trims& trims);

// Counts only the part of the reply's claim that is ordered.
Validity validity_of(const wire::FetchReply& reply, ShardId shard, const Context& context);

// Whether it has data that its replica didn't yet know to be erased.
bool has_erased_data(const wire::FetchReply& reply, const Erasures& erasures, ClusterId cluster);

}  // namespace metalog::engine
