#include "server/ordering/erasures.h"

#include "common/base/check.h"
#include "common/base/varint.h"

namespace metalog {
namespace {

bool take_erasure(Bytes& in, Erasure& erasure) {
  uint64_t epoch = 0;
  uint64_t spared = 0;
  if (!take(in, erasure.tag) || !take_varint(in, erasure.upto.value) || !take_varint(in, epoch) ||
      !take_varint(in, erasure.boundary.offset.value) || !take_varint(in, erasure.boundary.attempt) ||
      !take_varint(in, spared) || spared > in.size()) {
    return false;
  }
  erasure.boundary.epoch = Epoch(static_cast<uint32_t>(epoch));
  erasure.spared.resize(spared);
  return std::ranges::all_of(erasure.spared, [&](uint64_t& digest) { return take(in, digest); });
}

}  // namespace

std::string Erasures::packed() const {
  Buffer out;
  encode(out, upto_);
  for (const auto& [tag, upto, boundary, spared] : listed_) {
    encode(out, tag);
    for (const uint64_t number :
         {upto.value, uint64_t{boundary.epoch.value}, boundary.offset.value, boundary.attempt, spared.size()})
      append_varint(out, number);
    for (const uint64_t digest : spared) encode(out, digest);
  }
  return std::string(out.view());
}

std::optional<Erasures> Erasures::from(const Image& image, Bytes packed, const HomeOf& home_of) {
  Erasures erasures;
  erasures.count_ = erasures.compacted_ = image.compacted;
  erasures.upto_ = erasures.compacted_upto_ = image.compacted_upto;
  for (const OldErasure& old : image.listed)
    erasures.add({old.tag, old.upto, {old.epoch}}, home_of(old.tag), old.upto);
  if (!packed.empty() && !take(packed, erasures.upto_)) return std::nullopt;
  for (Erasure erasure; !packed.empty();) {
    if (!take_erasure(packed, erasure) || erasure.upto > erasures.upto_) return std::nullopt;
    erasures.add(erasure, home_of(erasure.tag), erasures.upto_);
  }
  return erasures;
}

uint64_t Erasures::newest_of(const TagKey& tag) const {
  const auto found = newest_.find(tag);
  return found == newest_.end() ? 0 : found->second;
}

const Erasure* Erasures::find(const TagKey& tag) const {
  const uint64_t number = newest_of(tag);
  return number == 0 ? nullptr : &at(number);
}

bool Erasures::covers(const TagKey& tag, SeqNum seq) const {
  const Erasure* erasure = seq <= upto_ ? find(tag) : nullptr;
  return erasure != nullptr && seq <= erasure->upto;
}

void Erasures::add(Erasure erasure, ShardId home, SeqNum tail) {
  CHECK(erasure.upto <= tail);
  if (boundaries_.size() <= home) boundaries_.resize(home + 1);
  // A narrow boundary may have a higher offset than another, and yet a lower attempt.
  const auto [lower, higher] = std::minmax({boundaries_[home], erasure.boundary});
  boundaries_[home] = higher;
  if (lower.epoch == higher.epoch) boundaries_[home].attempt = std::max(lower.attempt, higher.attempt);
  newest_[erasure.tag] = ++count_;
  weight_ += erasure.weight();
  upto_ = tail;
  listed_.push_back(std::move(erasure));
}

void Erasures::compact(uint64_t count) {
  CHECK(count <= count_);
  for (; compacted_ < count; listed_.pop_front()) {
    if (newest_of(listed_.front().tag) == ++compacted_) newest_.erase(listed_.front().tag);
    compacted_upto_ = std::max(compacted_upto_, listed_.front().upto);
    weight_ -= listed_.front().weight();
  }
}

}  // namespace metalog
