#include "common/wire/scan.h"

#include "common/base/text.h"

namespace metalog::wire {

std::optional<BrokenLimit> broken_limit(const Read& read, Bytes prefix, Share share) {
  if (!read.tag.empty() || !read.id.empty()) {
    return BrokenLimit{false,
                       "`prefix`, `share` and `batches` are for the whole log, and can't go with a tag"};
  }
  if (!share.is_valid()) {
    return BrokenLimit{false, text("a share is an index from 0, below a count of at most ", kMaxShares)};
  }
  return prefix.empty() ? std::nullopt : broken_tag_limit(prefix);
}

}  // namespace metalog::wire
