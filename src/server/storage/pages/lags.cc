#include "server/storage/pages/lags.h"

namespace metalog::storage {

Lags::Lag& Lags::list(const TagKey& tag, uint64_t position) {
  const auto [found, is_new] = lags_.try_emplace(slot_key(tag));
  if (is_new) {
    found->second = {.low = tag.low, .place = first_place_ + static_cast<uint32_t>(queue_.size())};
    queue_.push_back({slot_key(tag), position});
  }
  return found->second;
}

void Lags::add(const TagKey& tag, uint64_t position, PageAddress head, SeqNum whole_through) {
  Lag& lag = list(tag, position);
  lag = {tag.low, whole_through, head.check, lag.place};
}

const Lags::Lag* Lags::find_covering(const TagKey& tag) const {
  const auto found = lags_.find(slot_key(tag));
  if (found == lags_.end()) return nullptr;
  return found->second.low == tag.low && found->second.whole_through != SeqNum() ? &found->second : nullptr;
}

bool Lags::covers(const TagKey& tag) const { return find_covering(tag) != nullptr; }

void Lags::raise_cut(PageAddress head, PageFacts& facts) const {
  const Lag* lag = find_covering(facts.tag);
  if (lag != nullptr && lag->head_check == head.check) facts.cut = std::max(facts.cut, lag->whole_through);
}

std::optional<TagKey> Lags::take_below(uint64_t end) {
  while (!queue_.empty() && queue_.front().position < end) {
    const auto found = lags_.find(queue_.front().key);
    queue_.pop_front();
    const uint32_t place = first_place_++;
    if (found != lags_.end() && found->second.place == place) return TagKey{found->first, found->second.low};
  }
  return std::nullopt;
}

}  // namespace metalog::storage
