// The fetches of one turn, for all of a loop's shards. Each is decoded once, into its place here, and the
// usual ones are answered from there in groups whose cache misses overlap. Only the others wake their
// replicas.
#pragma once

#include <deque>

#include "server/storage/scheduler.h"

namespace metalog::storage {

class FetchBatch {
 public:
  FetchBatch(Context& context, Scheduler& scheduler) : context_(context), scheduler_(scheduler) {}

  // Adds those of a bundle's fetches that pass `is_due`, up to the first that is malformed.
  void add(Address from, const Message& message, const auto& is_due) {
    Bytes rest = message.body;
    bundle::Count left = 0;
    if (!take(rest, left)) return;
    make_room(std::min<size_t>(left, rest.size() / sizeof(bundle::Mask) + 1));
    for (const wire::Fetch* previous = &kDefaults; left > 0; --left) {
      Item& item = items_[count_];
      if (!bundle::read(rest, item.fetch, *previous)) return;
      previous = &item.fetch;
      if (is_due(item.fetch)) keep_next(from);
    }
  }
  void add(Address from, const wire::Fetch& fetch);
  // Call it between the scheduler's two halves of a turn, when the newest cuts are settled.
  void serve();

 private:
  static constexpr wire::Fetch kDefaults{};

  struct Item {
    Address from{};
    wire::Fetch fetch;
  };

  void make_room(size_t count) {
    if (count_ + count > items_.size()) items_.resize(count_ + count);
  }
  void keep_next(Address from) {
    Item& item = items_[count_++];
    item.from = from;
    if (!item.fetch.id.empty()) item.fetch.id = Bytes(ids_.emplace_back(item.fetch.id));
  }
  void serve(std::span<Item> group, size_t& answer_bytes);

  Context& context_;
  Scheduler& scheduler_;
  std::vector<Item> items_;  // Those from `count_` on are kept for their memory.
  size_t count_ = 0;
  std::deque<std::string> ids_;
  wire::FetchReply reply_;  // Reused, since clearing one costs more than filling it.
};

}  // namespace metalog::storage
