#include "server/storage/fetch_batch.h"

#include "common/wire/client.h"
#include "server/storage/reads/fetcher.h"

namespace metalog::storage {
namespace {

// Past so many bytes of answers, fetches go to their replicas, which spread them over later turns.
constexpr size_t kMaxTurnBytes = wire::kPageBytes;
constexpr size_t kMaxKeptItems = 32'768;

}  // namespace

void FetchBatch::add(Address from, const wire::Fetch& fetch) {
  make_room(1);
  items_[count_].fetch = fetch;
  keep_next(from);
}

void FetchBatch::serve() {
  if (count_ == 0) return;
  context_.counters.fetches += count_;
  size_t answer_bytes = 0;
  for (size_t first = 0; first < count_; first += kGroupSize)
    serve(std::span(items_).subspan(first, std::min(kGroupSize, count_ - first)), answer_bytes);
  if (items_.size() > kMaxKeptItems && count_ < kMaxKeptItems / 2) items_ = std::vector<Item>();
  count_ = 0;
  ids_.clear();
}

void FetchBatch::serve(std::span<Item> group, size_t& answer_bytes) {
  std::array<Fetcher*, kGroupSize> fetchers;
  for (size_t i = 0; i < group.size(); ++i) {
    const wire::Fetch& fetch = group[i].fetch;
    Replica* replica = scheduler_.find(fetch.shard);
    fetchers[i] = replica != nullptr ? replica->fetcher() : nullptr;
    if (fetchers[i] != nullptr) fetchers[i]->prefetch(fetch);
  }
  for (size_t i = 0; i < group.size(); ++i) {
    const auto& [from, fetch] = group[i];
    if (fetchers[i] == nullptr) {
      Fetcher::refuse(context_, from, fetch);
    } else if (answer_bytes < kMaxTurnBytes && fetchers[i]->serve_usual(from, fetch, reply_)) {
      answer_bytes += reply_.items.size();
    } else {
      fetchers[i]->add(from, fetch);
      scheduler_.join_turn(fetch.shard);
    }
  }
}

}  // namespace metalog::storage
