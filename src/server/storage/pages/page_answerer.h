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
  // The page's records in [begin, end).
  struct Selection {
    size_t begin = 0;
    size_t end = 0;
    bool is_full = false;  // Going backward, it has as many as the limit, so nothing below them matters.
  };

  struct Kept {
    SeqNum from;
    SeqNum marker;  // Zero unless the range has lost a record.
  };

  static Selection select(const Page& page, const wire::Fetch& fetch, SeqNum snapshot);
  // Goes by `cached_`, which it may replace or drop.
  std::optional<Lookup> answer_cached(const wire::Fetch& fetch, Loads loads, Answerer* general,
                                      wire::FetchReply& reply);
  // Nothing if the page can't tell what trims and forgettings have taken from the range.
  std::optional<Lookup> find_kept(const wire::Fetch& fetch, const Selection& selection, Loads loads,
                                  Kept& kept);
  // False if the first record alone is too large.
  bool copy_items(const wire::Fetch& fetch, const Selection& selection, wire::FetchReply& reply);

  Context& context_;
  Shelf& shelf_;
  Filler& filler_;
  CachedPage* cached_ = nullptr;
};

}  // namespace metalog::storage
