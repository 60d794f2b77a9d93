#include "server/ordering/incarnations.h"

namespace metalog {

void Incarnations::begin(const Incarnation& incarnation) {
  kept.push_back(incarnation);
  if (kept.size() <= kMaxKept) return;
  const auto old = kept.end() - kMaxKept - 1;
  if (old->tail_before == std::next(old)->tail_before && !is_of_restore(old->id)) {
    old->id = IncarnationId{};
    if (old != kept.begin() && std::prev(old)->id == IncarnationId{}) kept.erase(old);
  }
  if (kept.size() > 2 * kMaxKept) kept.erase(kept.begin());
}

bool Incarnations::continues(IncarnationId id, MetaIndex index, SeqNum tail) const {
  if (knows(id)) return reaches(id, index);
  const auto next = std::ranges::upper_bound(kept, index, {}, &Incarnation::first);
  return next != kept.begin() && std::prev(next)->id == IncarnationId{} &&
         std::prev(next)->tail_before == tail;
}

}  // namespace metalog
