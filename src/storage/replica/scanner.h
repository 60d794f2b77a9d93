// Makes the answer to a fetch of all a shard's records in a range, for a scan of the whole log.
#pragma once

#include "storage/replica/tag_history.h"
#include "wire/shard.h"

namespace metalog::storage {

class Scanner {
 public:
  Scanner(Context& context, TagHistory& history) : context_(context), history_(history) {}

  // As Answerer::answer. The records go to `items`.
  Lookup answer(const wire::Fetch& fetch, SeqNum snapshot, bool may_load, Buffer& items,
                wire::FetchReply& reply);

 private:
  // Reads the postings into `stored_`. All the reads start before any is waited for.
  Lookup read_rows(const wire::Fetch& fetch, bool may_load);
  void read_ahead(const wire::Fetch& fetch, SeqNum snapshot);
  Lookup add_row(const Posting& posting, Bytes entries, const wire::Fetch& fetch, SeqNum snapshot,
                 uint32_t& room, Buffer& items, wire::FetchReply& reply);

  Context& context_;
  TagHistory& history_;
  SeqNum scanned_upto_;
  std::vector<Posting> postings_;
  std::vector<Posting> straddling_;
  std::vector<Bytes> stored_;
  std::vector<Bytes> row_;
};

}  // namespace metalog::storage
