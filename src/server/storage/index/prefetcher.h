// Turns wishes into prefetches. A lookup in a table is a chain of cache misses: slot, entry, and one posting
// after another. So the wishes are saved up, and then each link is fetched for all of them at once.
#pragma once

#include "server/storage/index/recent.h"

namespace metalog::tag_index {

class Prefetcher {
 public:
  explicit Prefetcher(const Recent& recent) : recent_(recent) {}

  void wish_tag(Space space, const TagKey& tag, uint32_t id_hash) { save(tags_, {space, id_hash, tag}); }
  void wish_range(Space space, const TagKey& tag, const PostingRange& range) {
    save(ranges_, {space, 0, tag, range});
  }

  void on_upcoming(std::function<void(Location)> upcoming) { upcoming_ = std::move(upcoming); }

  // Each uses up the wishes of its kind.
  void before_add() {
    if (!tags_.empty()) fetch_for_adds();
  }
  void before_find_id() {
    if (!tags_.empty()) fetch_for_ids();
  }
  void before_find() {
    if (!ranges_.empty()) fetch_for_ranges();
  }

 private:
  struct Wish {
    Space space;
    uint32_t id_hash;
    TagKey tag;
    PostingRange range;
  };
  struct Walk {
    const Table* table;
    uint32_t posting;
    SeqNum after;
    bool only_one;
  };

  void save(std::vector<Wish>& wishes, const Wish& wish);
  template <class Settles>
  void fetch_entries(std::vector<Wish>& wishes, Settles settles);
  void fetch_for_adds();
  void fetch_for_ids();
  void fetch_for_ranges();

  const Recent& recent_;
  std::vector<Wish> tags_;
  std::vector<Wish> ranges_;
  std::vector<Walk> walks_;
  std::function<void(Location)> upcoming_ = [](Location) {};
};

}  // namespace metalog::tag_index
