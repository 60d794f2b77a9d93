// One tag's page, as it is in memory: a *head* with the newest records, which lists *chunks* with the older
// ones.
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
  // But for its gaps, the page has all the tag's records in (from, cut] that weren't forgotten. It has none
  // past `cut`.
  SeqNum from;
  SeqNum cut;
  // As in Hold. Zero unless the tag is known to be held.
  SeqNum floor;
  SeqNum forgotten_before;
  bool from_is_record = false;  // Then it is the marker of a held tag, once it is trimmed.
  uint16_t unread = 0;          // The records that it has gained since it last gave an answer.
  bool is_idle = false;         // It has given none since it was last cleaned.
};

// It stands for the tag's records after those of the chunk before, up to `last`. Its content is items, as an
// answer has them. A *gap* has no file, so only the log has its records.
struct PageChunk {
  static PageChunk of_one_record(SeqNum seq, size_t size_bytes) {
    return {seq, {.size_bytes = static_cast<uint32_t>(size_bytes)}};
  }
  bool operator==(const PageChunk&) const = default;
  bool is_gap() const { return address.file == 0; }
  bool is_unknown() const { return is_gap() && address.size_bytes == 0; }
  // A gap that stays, since its record is too large to be worth a copy.
  bool is_one_record() const { return is_gap() && address.size_bytes > 0; }

  SeqNum last;  // A record's, unless it is a gap.
  PageAddress address;
};

struct PageHead {
  PageFacts facts;
  std::vector<PageChunk> chunks;  // Oldest first.
  Bytes items;
};

// For the table.
PageSlot slot_of(PageAddress head, std::span<const PageChunk> chunks);

class Page {
 public:
  // False if the items are malformed, or don't rise. They are copied into `buffer`.
  [[nodiscard]] bool assign(const PageHead& head, std::string buffer);
  std::string take_buffer() && { return std::move(items_); }
  void get_head(PageHead& head) const;

  // These go by the records that no chunk stands for.
  size_t count() const { return places_.size(); }
  SeqNum seq(size_t index) const { return places_[index].seq; }
  size_t first_after(SeqNum seq) const;
  Bytes items(size_t begin, size_t end) const {
    return Bytes(items_).substr(offset(begin), offset(end) - offset(begin));
  }
  size_t memory_bytes() const;

  // Moves its records from `first` on to the buffer, and gives back the one that had them all.
  std::string move_to(std::string buffer, size_t first = 0);
  size_t spare_bytes() const { return items_.capacity() - items_.size(); }
  // It must be the newest.
  void add(SeqNum seq, uint64_t time_ms, Bytes record);
  // They must be all that lie between its chunks and its records.
  void prepend(Bytes items);

  std::span<const PageChunk> chunks() const { return {chunks_.data(), chunks_.size()}; }
  // Its range begins after this. One past the last stands for the head's own records.
  SeqNum chunk_from(size_t index) const {
    return index == 0 ? facts.from : std::max(facts.from, chunks_[index - 1].last);
  }
  // It passes over those that lie below `from`.
  size_t first_chunk_after(SeqNum seq) const;
  void replace_chunks(size_t begin, size_t end, std::span<const PageChunk> others);
  // These put a gap before or after all that it has. The second needs a head without records.
  void extend_down(SeqNum from);
  void extend_up(SeqNum cut);
  // Gives up the chunks that lie below `from` or `kept_from`, and the oldest of any beyond `most`.
  void shorten(SeqNum kept_from, size_t most);

  PageFacts facts;

 private:
  struct Place {
    SeqNum seq;
    uint32_t offset = 0;
  };

  size_t offset(size_t index) const { return index < count() ? places_[index].offset : items_.size(); }
  [[nodiscard]] bool find_places();

  boost::container::small_vector<PageChunk, 4> chunks_;
  std::string items_;
  boost::container::small_vector<Place, 10> places_;
};

}  // namespace metalog::storage
