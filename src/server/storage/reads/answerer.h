// Makes the answer to one fetch, from the index and the log.
#pragma once

#include "common/wire/shard.h"
#include "server/storage/holds/held_list.h"
#include "server/storage/reads/scanner.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// What an answer may start to read from the disk.
enum class Loads : uint8_t {
  kNone,
  kFew,  // The index, and a tag's records if it lacks one or two.
  kAny,
};

class Answerer {
 public:
  Answerer(Context& context, TagHistory& history) : context_(context), history_(history) {}

  // Fills in a reply whose `through` is set. Its items stay until the next call.
  Lookup answer(const wire::Fetch& fetch, Loads loads, wire::FetchReply& reply);
  // The same, without pages.
  Lookup answer_from_log(const wire::Fetch& fetch, Loads loads, wire::FetchReply& reply);
  // Whether the last answer waits for more records than it was allowed to load.
  bool lacks_records() const { return lacks_records_; }
  // Gives the same answer for far less, if nothing about the tag's page is unusual: it is short and in
  // memory, and no trim, hold or erasure touches it. `glance` is of the fetch's range, up to the snapshot.
  [[nodiscard]] bool answer_usual(const wire::Fetch& fetch, const Glance& glance, wire::FetchReply& reply);

 private:
  Lookup answer_tag(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  // Goes by `hold_`.
  Lookup answer_kept(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  // Raises `last_trimmed` over the erased records that follow it.
  Lookup skip_erased(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  bool is_erased_here(const wire::Fetch& fetch, const Posting& posting, const Entry& entry) const;
  void add_item(const wire::Fetch& fetch, const Posting& posting, const Entry& entry,
                wire::FetchReply& reply);
  Lookup find_page(const wire::Fetch& fetch, PostingRange range);
  Lookup answer_id(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  // For a fetch that `follows`, once its page is found.
  Lookup check_forgotten(const wire::Fetch& fetch, wire::FetchReply& reply);
  Lookup check_trimmed(const wire::Fetch& fetch, wire::FetchReply& reply);
  SeqNum kept_from() const { return hold_.kept_from(context_.state().trims().before); }
  // Reads the postings into `stored_`. All the reads start before any is waited for.
  Lookup read_postings(const wire::Fetch& fetch);

  Context& context_;
  TagHistory& history_;
  Scanner scanner_{context_, history_};
  HeldList held_list_{context_, history_};
  Loads loads_{};
  bool lacks_records_ = false;
  Hold hold_;  // The fetched tag's.
  std::vector<Posting> postings_;
  std::vector<Bytes> stored_;
  std::vector<size_t> from_log_;  // The places in `stored_` whose records aren't recent.
  Buffer& items_ = context_.items;
};

}  // namespace metalog::storage
