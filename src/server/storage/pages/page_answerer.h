// Makes the answer to one fetch from its tag's page, or declines.
#pragma once

#include "server/storage/pages/filler.h"

namespace metalog::storage {

class PageAnswerer {
 public:
  PageAnswerer(Context& context, Shelf& shelf, Filler& filler)
      : context_(context), shelf_(shelf), filler_(filler) {}

  // Whether it asks for nothing but a range of a tag's records.
  static bool is_plain(const wire::Fetch& fetch) {
    return !fetch.lists_held && fetch.tag != kWholeShard && fetch.id.empty() && fetch.limit > 0 &&
           fetch.after < fetch.upto;
  }

  // As Pages::answer. With Loads::kNone it never waits. If it then has no `general` path, it gives no error
  // either.
  std::optional<Lookup> answer(const wire::Fetch& fetch, Loads loads, Answerer* general,
                               wire::FetchReply& reply);

 private:
  // The records in [begin, end) of the head or of a chunk.
  struct Part {
    CachedPage* cached = nullptr;
    size_t begin = 0;
    size_t end = 0;
  };

  // What the answer will have. The counts are guesses once it `waits`.
  struct Selection {
    boost::container::small_vector<Part, 4> parts;  // In the fetch's order.
    size_t first_chunk = SIZE_MAX;                  // The parts' chunks are [first_chunk, end_chunk).
    size_t end_chunk = 0;
    size_t count = 0;
    size_t size_bytes = 0;
    bool more = false;
    bool waits = false;
  };

  enum class Walk : uint8_t { kGoesOn, kEnds, kBeginsAgain, kDeclines };

  struct Kept {
    SeqNum from;
    SeqNum marker;  // Zero unless the range has lost a record.
  };

  // Goes by `cached_`, which it may replace or drop.
  std::optional<Lookup> answer_cached(const wire::Fetch& fetch, Loads loads, Answerer* general,
                                      wire::FetchReply& reply);
  bool knows_range(const wire::Fetch& fetch) const;
  // These take a fetch whose `upto` is the snapshot. They load the chunks and mend the gaps that it needs.
  std::optional<Lookup> select(const wire::Fetch& fetch, Loads loads, Answerer* general);
  Walk walk(const wire::Fetch& fetch, Loads loads, Answerer* general);
  Walk visit(size_t index, const wire::Fetch& fetch, Loads loads, Answerer* general);
  Walk visit_gap(size_t index, const wire::Fetch& fetch, Loads loads, Answerer& general);
  Walk take(CachedPage& part, SeqNum after, const wire::Fetch& fetch);
  Walk await(const PageChunk& chunk, const wire::Fetch& fetch);
  // The newest selected record below `end` and the oldest from there on, or zero and the maximum.
  std::pair<SeqNum, SeqNum> selected_around(SeqNum end) const;
  // Nothing if the page can't tell what trims and forgettings have taken from the range.
  std::optional<Lookup> find_kept(const wire::Fetch& fetch, SeqNum snapshot, Loads loads, Kept& kept);
  // False if the first record alone is too large.
  bool copy_items(const wire::Fetch& fetch, wire::FetchReply& reply);
  void let_go_of_chunks(bool reader_returns);

  Context& context_;
  Shelf& shelf_;
  Filler& filler_;
  CachedPage* cached_ = nullptr;
  Selection selection_;
};

}  // namespace metalog::storage
