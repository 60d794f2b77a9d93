// Answers a replica's fetches. They wait for the end of the turn, when the newest cuts are settled, and
// longer if they need a later cut or the disk. Only a few use the disk at a time, and the others queue.
#pragma once

#include <deque>
#include <set>

#include "storage/replica/tag_history.h"
#include "wire/shard.h"

namespace metalog::storage {

class Fetcher {
 public:
  Fetcher(Context& context, const Ledger& ledger)
      : context_(context), ledger_(ledger), history_(context, ledger) {}

  void add(Address from, const wire::Fetch& fetch);
  void poll();

  static void refuse(Context& context, Address from, const wire::Fetch& fetch);

 private:
  enum class Awaits : uint8_t { kNothing, kCut, kDisk, kTurnAtDisk };

  struct Request {
    Address from{};
    wire::Fetch fetch;
    std::string id;
    Time arrived;
    Awaits awaits = Awaits::kNothing;
  };

  // These return whether the request is done with.
  bool serve(Request& request);
  bool resume(Request& request, bool advanced, bool loaded);
  void keep(Request request);
  void work_off_queue();

  Lookup answer_tag(const Request& request, SeqNum snapshot, wire::FetchReply& reply);
  Lookup find_page(const wire::Fetch& fetch, PostingRange range);
  Lookup answer_id(const Request& request, SeqNum snapshot, wire::FetchReply& reply);
  Lookup answer_shard(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply);
  Lookup check_trimmed(const wire::Fetch& fetch, wire::FetchReply& reply);
  // Reads the postings into `stored_`. All the reads start before any is waited for.
  Lookup read_postings(const wire::Fetch& fetch);
  Lookup add_row(const Posting& posting, Bytes entries, const wire::Fetch& fetch, SeqNum snapshot,
                 uint32_t& room, wire::FetchReply& reply);

  Context& context_;
  const Ledger& ledger_;
  TagHistory history_;
  std::vector<Request> fresh_;
  std::vector<Request> held_;
  size_t loading_ = 0;  // Those of `held_` that await the disk.
  std::deque<Request> queue_;
  std::set<std::pair<Address, uint64_t>> queued_;  // Their engines and tokens.
  bool may_load_ = true;                           // Of the request being served.
  size_t turn_bytes_ = 0;
  SeqNum seen_through_;
  uint64_t seen_news_ = 0;
  uint64_t seen_loads_ = 0;
  std::vector<Posting> postings_;
  std::vector<Posting> straddling_;
  std::vector<Bytes> stored_;
  std::vector<Bytes> row_;
  Buffer items_;
};

}  // namespace metalog::storage
