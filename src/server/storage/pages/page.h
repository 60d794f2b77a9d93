// One tag's page, as it is in memory. On disk it is a *head* with the newest records, which lists *chunks*
// with the older ones.
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/wire/record.h"
#include "common/wire/tag.h"
#include "server/storage/pages/page_types.h"

namespace metalog::storage {

// What the table has of a tag. Tags that share it take each other's place, and the page says whose it is.
inline uint64_t slot_key(const TagKey& tag) { return tag.high; }

struct PageFacts {
  bool is_held() const { return floor != SeqNum(); }
  void begin_after_record(SeqNum seq) {
    from = seq;
    from_is_record = true;
  }

  TagKey tag;
  // The page has all the tag's records in (from, cut] that weren't forgotten, and none past `cut`.
  SeqNum from;
  SeqNum cut;
  // As in Hold. Zero unless the tag is known to be held.
  SeqNum floor;
  SeqNum forgotten_before;
  bool from_is_record = false;  // Then it is the marker of a held tag, once it is trimmed.
  uint16_t unread = 0;          // The records that it has gained since it last gave an answer.
  bool is_idle = false;         // It has given none since it was last cleaned.
};

// Its content is items, as an answer has them.
struct PageChunk {
  SeqNum last;
  PageAddress address;
};

struct PageHead {
  PageFacts facts;
  std::vector<PageChunk> chunks;  // Oldest first.
  Bytes items;
};

class Page {
 public:
  // False if the items are malformed, or don't rise. They are copied into `buffer`.
  [[nodiscard]] bool assign(const PageHead& head, std::string buffer);
  std::string take_buffer() && { return std::move(items_); }
  // Of the records that no chunk has.
  void get_head(PageHead& head) const;

  // These go by the records that are in memory, which are the newest.
  size_t count() const { return places_.size(); }
  SeqNum seq(size_t index) const { return places_[index].seq; }
  size_t first_after(SeqNum seq) const;
  Bytes items(size_t begin, size_t end) const {
    return Bytes(items_).substr(offset(begin), offset(end) - offset(begin));
  }
  size_t first_unchunked() const { return chunks_.empty() ? 0 : first_after(chunks_.back().last); }
  size_t memory_bytes() const;

  // Moves its records to the buffer, and gives back the one that had them.
  std::string move_to(std::string buffer) { return std::exchange(items_, std::move(buffer.assign(items_))); }
  size_t spare_bytes() const { return items_.capacity() - items_.size(); }
  // It must be the newest.
  void add(SeqNum seq, uint64_t time_ms, Bytes record);
  // Gives up all records, so that the page begins after this number.
  void restart_after(SeqNum seq);

  std::span<const PageChunk> chunks() const { return {chunks_.data(), chunks_.size()}; }
  uint32_t chunk_bytes() const;
  // The chunks that aren't in memory, and that have records past this number.
  std::span<const PageChunk> missing_after(SeqNum seq) const;
  // Takes the content of the last so many that are missing. False as for `assign`. It leaves
  // its old buffer in `items`.
  [[nodiscard]] bool add_missing(std::string& items, size_t chunks);
  // It has the oldest records that had no chunk.
  void add_chunk(const PageChunk& chunk) { chunks_.push_back(chunk); }
  // The chunks that are in memory will be written again, together with the head's records.
  void unchunk() { chunks_.resize(missing_); }
  void drop_oldest_chunk();

  PageFacts facts;

 private:
  struct Place {
    SeqNum seq;
    uint32_t offset = 0;
  };

  size_t offset(size_t index) const { return index < count() ? places_[index].offset : items_.size(); }
  [[nodiscard]] bool find_places();

  boost::container::small_vector<PageChunk, 4> chunks_;
  size_t missing_ = 0;  // The first so many chunks aren't in memory.
  std::string items_;
  boost::container::small_vector<Place, 10> places_;
};

}  // namespace metalog::storage
