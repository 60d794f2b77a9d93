// Makes the answer to one fetch, from the index and the log.
#pragma once

#include "storage/replica/tag_history.h"
#include "wire/shard.h"

namespace metalog::storage {

class Answerer {
 public:
  Answerer(Context& context, TagHistory& history) : context_(context), history_(history) {}

  // Fills in a reply whose `through` is set. Its items stay until the next call. Without `may_load` it
  // waits for a page's records instead of starting to read them.
  Lookup answer(const wire::Fetch& fetch, bool may_load, wire::FetchReply& reply);

 private:
  Lookup answer_tag(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  Lookup find_page(const wire::Fetch& fetch, PostingRange range);
  Lookup answer_id(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  Lookup answer_shard(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  void read_ahead(const wire::Fetch& fetch, SeqNum snapshot);
  Lookup check_trimmed(const wire::Fetch& fetch, wire::FetchReply& reply);
  // Reads the postings into `stored_`. All the reads start before any is waited for.
  Lookup read_postings(const wire::Fetch& fetch);
  // Call it once the bytes in `stored_` have been used.
  void keep_live(const wire::Fetch& fetch);
  Lookup add_row(const Posting& posting, Bytes entries, const wire::Fetch& fetch, SeqNum snapshot,
                 uint32_t& room, wire::FetchReply& reply);

  Context& context_;
  TagHistory& history_;
  bool may_load_ = true;
  SeqNum scanned_upto_;
  std::vector<Posting> postings_;
  std::vector<Posting> straddling_;
  std::vector<Bytes> stored_;
  std::vector<size_t> from_log_;  // The places in `stored_` that no live record filled.
  std::vector<Bytes> row_;
  Buffer items_;
};

}  // namespace metalog::storage
