// PROTOTYPE: a cache, on the primary's disk, that keeps each live tag's postings and records together.
// A table in memory says where a tag's *head* is. That has its newest records, and names the *chunks* with
// the older ones. So a step of an idle tag takes one read, and a replay a few.
// It knows nothing of erasures or forgettings, and starts empty at each boot.
#pragma once

#include <memory>

#include "common/wire/shard.h"
#include "server/storage/index/index.h"

namespace metalog::storage {

// The position of a posting from a page is the address of its entry, until the page next changes.
inline constexpr uint64_t kPagedBit = uint64_t{1} << 61;
inline bool is_paged(Location location) { return (location.position & kPagedBit) != 0; }
inline Bytes paged_entry(Location location) {
  return {reinterpret_cast<const char*>(location.position - kPagedBit), location.size_bytes};
}

class TagPages {
 public:
  explicit TagPages(Env& env);
  ~TagPages();

  bool is_on() const { return state_ != nullptr; }
  bool has(const TagKey& tag) const;
  void prefetch(const TagKey& tag) const;
  // The tag's newest record has been settled. If it has no page, then it has no other record above `after`.
  void add(const TagKey& tag, SeqNum after, const Posting& posting, Bytes entry);
  // These are all the tag's records above `after`.
  void gather(const TagKey& tag, SeqNum after, std::span<const Posting> postings,
              std::span<const Bytes> entries);
  void drop(const TagKey& tag);

  // Nothing if no page covers the range.
  std::optional<Lookup> find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);
  // Whether a page in memory shows that no settled record of the tag has this hash of an ID.
  bool lacks_id(const TagKey& tag, uint32_t id_hash) const;
  // If the fetch needs a part of its page from the disk, it is kept until `poll` gives it back.
  bool park(Address from, const wire::Fetch& fetch);
  void resume(const std::function<void(Address, const wire::Fetch&)>& serve);
  void poll();
  uint64_t loads_finished() const;
  void describe(Health& health) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace metalog::storage
