// The metalog lists only the newest erasures. So a shard's replicas index how far each of its tags was
// erased, and a late repeat of a call is known for one. This is lost when the tag is forgotten.
#pragma once

#include "server/storage/holds/spaces.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

// Indexes it, if the loop has a replica of its shard.
void note_erased_tag(Index& index, const State& state, Address loop, const Marker& erased);
// Indexes the listed erasures after the first `known`, for the replicas of this loop.
void note_erased_tags(Context& context, uint64_t known);
// Whether an erasure that was ordered surely covers the tag up to `upto`.
Lookup was_erased(Context& context, const TagKey& tag, SeqNum upto, bool& erased);

}  // namespace metalog::storage
