#include "server/storage/links/pending_linked.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/wire/record.h"

namespace metalog::storage {

void PendingLinked::add_record(Ordinal record, const Attempt& attempt, bool continues) {
  CHECK(all().empty() || all().back().first < record.value);
  if (!continues_ || record != record_ + 1 || attempt.counter != attempt_ + 1) places_.clear();
  record_ = record;
  attempt_ = attempt.counter;
  continues_ = continues;
}

void PendingLinked::add_link(ShardId shard) {
  const auto found = places_.find(shard);
  if (found != places_.end() && record_.value - list_.items()[found->second].first < kMaxAppendRecords) {
    LinkedRecords& linked = list_.items()[found->second];
    linked.count = static_cast<uint16_t>(record_.value - linked.first + 1);
    return;
  }
  places_[shard] = list_.size();
  list_.insert(list_.size(), {record_.value, attempt_, 1, shard});
}

void PendingLinked::truncate(Ordinal end) {
  list_.erase(between({}, end).size(), list_.size());
  continues_ = false;
}

void PendingLinked::drop_below(Ordinal end) {
  list_.erase(0, between({}, end).size());
  continues_ = false;
}

std::span<const LinkedRecords> PendingLinked::between(Ordinal begin, Ordinal end) const {
  const auto from = [list = all()](Ordinal record) {
    return std::ranges::lower_bound(list, record.value, {}, &LinkedRecords::first);
  };
  return {from(std::min(begin, end)), from(end)};
}

}  // namespace metalog::storage
