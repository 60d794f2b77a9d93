// Answers a fetch for the list of a shard's held tags.
#pragma once

#include "common/wire/shard.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// `fetch.tag` is the cursor, and `fetch.id` the prefix. Puts a wire::HeldPage in `page`, whose cursor is a
// TagKey. If the reply has a `cut_at`, the page's last tag is the cursor, and its count goes on after that.
// A `backward` fetch lists the tags that nobody holds, that have no record past `upto`, and that aren't
// forgotten.
Lookup list_held(const Context& context, TagHistory& history, const wire::Fetch& fetch, Buffer& page,
                 wire::FetchReply& reply);

}  // namespace metalog::storage
