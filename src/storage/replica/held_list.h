// Answers a fetch for the list of a shard's held tags.
#pragma once

#include "storage/replica/tag_history.h"
#include "wire/shard.h"

namespace metalog::storage {

// `fetch.tag` is the cursor, and `fetch.id` the prefix. Puts a wire::HeldPage in `page`, whose cursor is a
// TagKey.
Lookup list_held(const Context& context, TagHistory& history, const wire::Fetch& fetch, Buffer& page);

}  // namespace metalog::storage
