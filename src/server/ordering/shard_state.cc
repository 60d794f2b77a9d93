#include <algorithm>

#include "server/ordering/state.h"

namespace metalog {

Offset ShardState::end_of(Epoch ended) const {
  if (ended >= epoch) return Offset::max();
  const auto next = std::ranges::upper_bound(epochs, ended, {}, &EpochStart::epoch);
  if (next == epochs.begin()) return {};
  return next == epochs.end() ? Offset::max() : next->start;
}

Epoch ShardState::epoch_at(Offset offset) const {
  const auto next = std::ranges::upper_bound(epochs, offset, {}, &EpochStart::start);
  return next == epochs.begin() ? epoch : std::prev(next)->epoch;
}

Verdict ShardState::judge(const EpochOffset& epoch_offset) const {
  if (epoch_offset.epoch < epoch)
    return epoch_offset.length <= end_of(epoch_offset.epoch) ? Verdict::kOrdered : Verdict::kDead;
  return epoch_offset.epoch == epoch && epoch_offset.length <= ordered.length ? Verdict::kOrdered
                                                                              : Verdict::kPending;
}

const SeqRange* ShardState::seq_range_of(Ordinal record) const {
  if (record >= ordered.records || seq_ranges.empty()) return nullptr;
  if (record >= seq_ranges.back().first) return &seq_ranges.back();
  const auto next = std::ranges::upper_bound(seq_ranges, record, {}, &SeqRange::first);
  return next == seq_ranges.begin() ? nullptr : &*std::prev(next);
}

void ShardState::add_epoch(EpochStart next) {
  if (!epochs.empty() && epochs.back().start == next.start) epochs.pop_back();
  epochs.push_back(next);
  epoch = next.epoch;
}

bool ShardState::has_replica(Address replica) const {
  return std::ranges::find(replicas, replica) != replicas.end();
}

}  // namespace metalog
