#include "server/storage/links/waitlist.h"

namespace metalog::storage {

void Waitlist::add(Id id, const Wait& wait) {
  CHECK(waits_.emplace(id, wait).second);
  by_offset_.insert(key_of(id, wait));
  by_time_.emplace(wait.until, id);
}

void Waitlist::remove(Id id) {
  const auto found = waits_.find(id);
  if (found == waits_.end()) return;
  by_offset_.erase(key_of(id, found->second));
  by_time_.erase({found->second.until, id});
  waits_.erase(found);
}

void Waitlist::take_ended(const State& state, Time now, std::set<Id>& ended) {
  const auto end_wait = [&](Id id) {
    ended.insert(id);
    remove(id);
  };
  while (next_time() <= now) end_wait(by_time_.begin()->second);
  if (std::exchange(seen_index_, state.index()) == state.index()) return;
  for (auto next = by_offset_.begin(); next != by_offset_.end();) {
    const auto [shard, epoch, length, id] = *next++;
    if (state.shard(shard).judge({epoch, length}) == Verdict::kPending) {
      next = by_offset_.upper_bound({shard, Epoch::max(), Offset::max(), UINT64_MAX});
    } else {
      end_wait(id);
    }
  }
}

}  // namespace metalog::storage
