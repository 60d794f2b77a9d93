#include "server/ordering/erasures.h"

#include "common/base/check.h"

namespace metalog {

Erasures::Erasures(const Image& image)
    : count_(image.compacted),
      compacted_(image.compacted),
      compacted_upto_(image.compacted_upto),
      upto_(image.compacted_upto) {
  for (const Erasure& erasure : image.listed) add(erasure);
}

uint64_t Erasures::newest_of(const TagKey& tag) const {
  const auto found = newest_.find(tag);
  return found == newest_.end() ? 0 : found->second;
}

bool Erasures::covers(const TagKey& tag, SeqNum seq) const {
  const uint64_t number = seq <= upto_ ? newest_of(tag) : 0;
  return number != 0 && seq <= at(number).upto;
}

bool Erasures::covers(const TagKey& tag, Epoch epoch) const {
  const uint64_t number = newest_of(tag);
  return number != 0 && epoch < at(number).epoch;
}

void Erasures::add(const Erasure& erasure) {
  listed_.push_back(erasure);
  newest_[erasure.tag] = ++count_;
  upto_ = erasure.upto;
}

void Erasures::compact(uint64_t count) {
  CHECK(count <= count_);
  for (; compacted_ < count; listed_.pop_front()) {
    if (newest_of(listed_.front().tag) == ++compacted_) newest_.erase(listed_.front().tag);
    compacted_upto_ = listed_.front().upto;
  }
}

}  // namespace metalog
