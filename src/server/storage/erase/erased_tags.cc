#include "server/storage/erase/erased_tags.h"

namespace metalog::storage {

void note_erased_tag(Index& index, const State& state, Address loop, const Marker& erased) {
  const ShardId home = state.home_of(erased.tag);
  if (erased.seq > SeqNum() && state.shard(home).has_replica(loop))
    index.add(erased_space_of(home), erased.tag, {erased.seq});
}

void note_erased_tags(Context& context, uint64_t known) {
  const State& state = context.state();
  const Erasures& erasures = state.erasures();
  for (uint64_t number = std::max(known, erasures.compacted()) + 1; number <= erasures.count(); ++number) {
    const Erasure& erasure = erasures.at(number);
    note_erased_tag(context.index, state, context.env.self, {erasure.tag, erasure.upto});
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
