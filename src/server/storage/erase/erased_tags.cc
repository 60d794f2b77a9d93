#include "server/storage/erase/erased_tags.h"

namespace metalog::storage {

void note_erased_tags(Context& context, uint64_t known) {
  const State& state = context.state();
  const Erasures& erasures = state.erasures();
  for (uint64_t number = std::max(known, erasures.compacted()) + 1; number <= erasures.count(); ++number) {
    const Erasure& erasure = erasures.at(number);
    const ShardId home = state.home_of(erasure.tag);
    if (erasure.upto > SeqNum() && state.shard(home).has_replica(context.env.self))
      context.index.add(erased_space_of(home), erasure.tag, {erasure.upto});
  }
}

Lookup was_erased(Context& context, const TagKey& tag, SeqNum upto, bool& erased) {
  std::vector<Posting> newest;
  const Lookup lookup = context.index.find(erased_space_of(context.state().home_of(tag)), tag,
                                           {.limit = 1, .backward = true}, newest);
  erased = !newest.empty() && newest.front().seq >= upto;
  return lookup;
}

}  // namespace metalog::storage
