// Judges a replica's answer to a fetch by tag against what this engine has applied.
#pragma once

#include "server/engine/tag_cache.h"

namespace metalog::engine {

// Empty if the reply is no answer, is malformed, or may be wrong because its replica missed a trim.
std::optional<Excerpt> usable_excerpt(const wire::FetchReply& reply, const Query& query, bool by_id,
                                      const Trims& trims);

// Counts only the part of the reply's claim that is ordered.
Validity validity_of(const wire::FetchReply& reply, const ShardState& shard);

// Whether it has data that its replica didn't yet know to be erased.
bool has_erased_data(const wire::FetchReply& reply, const Erasures& erasures, ClusterId cluster);

}  // namespace metalog::engine
