#include "server/storage/reads/answerer.h"

#include "common/wire/workflow.h"
#include "server/storage/pages/page_store.h"

namespace metalog::storage {
namespace {

constexpr size_t kSamplePostings = 256;
constexpr size_t kMaxSkippedPostings = 32'768;
constexpr size_t kMaxUsualBytes = 32 * kKiB;
constexpr size_t kPrefetchedPostings = 3;
constexpr size_t kFewRecords = 2;

// A record beyond the limit is not sent: the engine must first make room for it.
bool fits(const Posting& posting, const wire::Fetch& fetch, wire::FetchReply& reply) {
  if (posting.location.size_bytes > fetch.limit_bytes) reply.status = wire::FetchStatus::kTooLarge;
  return reply.status == wire::FetchStatus::kOk;
}

bool may_be_behind_forgetting(const wire::Fetch& fetch, const Trims& trims) {
  return fetch.follows && fetch.after + 1 < trims.forgotten_before();
}

bool is_eager_for_pages(const Context& context) {
  return context.checks_short_paths && context.page_store.options().is_eager;
}

}  // namespace

Lookup Answerer::answer(const wire::Fetch& fetch, Loads loads, wire::FetchReply& reply) {
  lacks_records_ = false;
  if (const std::optional<Lookup> lookup = history_.pages().answer(fetch, loads, *this, reply))
    return *lookup;
  const Lookup lookup = answer_from_log(fetch, loads, reply);
  if (lookup == Lookup::kReady && (reply.from_disk || is_eager_for_pages(context_)))
    history_.pages().adopt(fetch, reply);
  return lookup;
}

Lookup Answerer::answer_from_log(const wire::Fetch& fetch, Loads loads, wire::FetchReply& reply) {
  loads_ = loads;
  lacks_records_ = false;
  context_.index.allow_loads(loads != Loads::kNone);
  items_.clear();
  const SeqNum snapshot = std::min(fetch.upto, reply.through);
  const Lookup lookup = fetch.lists_held ? held_list_.answer(fetch, items_, reply)
                        : fetch.tag == kWholeShard
                            ? scanner_.answer(fetch, snapshot, loads != Loads::kNone, items_, reply)
                            : answer_tag(fetch, snapshot, reply);
  context_.index.allow_loads(true);
  if (reply.status == wire::FetchStatus::kOk) reply.items = items_.view();
  return lookup;
}

bool Answerer::answer_usual(const wire::Fetch& fetch, const Glance& glance, wire::FetchReply& reply) {
  const SeqNum trimmed_before = context_.state().trims().before;
  const size_t count = glance.count;
  if (count > fetch.limit || context_.is_purging() || std::min(fetch.upto, reply.through) < trimmed_before ||
      (count > 0 && glance.postings[count - 1].seq < trimmed_before)) {
    return false;
  }
  if (may_be_behind_forgetting(fetch, context_.state().trims()) || is_eager_for_pages(context_)) return false;
  reply.more = fetch.backward && count == fetch.limit;
  if (history_.holds().copied_forward() > trimmed_before) return false;
  if (history_.holds().any() && !reply.more && fetch.after + 1 < trimmed_before &&
      (history_.hold_at_trim(fetch.tag, hold_) != Lookup::kReady || hold_.keeps_records() ||
       hold_.ended_at() != SeqNum())) {
    return false;
  }
  items_.clear();
  const auto posting_at = [&](size_t i) -> const Posting& {
    return glance.postings[fetch.backward ? i : count - 1 - i];
  };
  for (size_t i = 0, size_bytes = 0; i < count; ++i) {
    const auto& [seq, time_ms, location, id_hash, id_check] = posting_at(i);
    size_bytes += location.size_bytes;
    if (size_bytes > std::min<size_t>(fetch.limit_bytes, kMaxUsualBytes)) return false;
    const Bytes record = intact_record_in(context_.log.read_recent(location));
    if (record.empty()) return false;
    append_item(items_, seq, time_ms, record);
  }
  reply.kept_from = trimmed_before;
  reply.items = items_.view();
  return true;
}

// Most fetches end above the trim point, and so need not look for a hold.
Lookup Answerer::answer_tag(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply) {
  const SeqNum trimmed_before = context_.state().trims().before;
  hold_ = {};
  if (!history_.holds().any() || (fetch.id.empty() && fetch.after + 1 >= trimmed_before))
    return answer_kept(fetch, snapshot, reply);
  if (fetch.backward && fetch.id.empty()) {
    wire::FetchReply newest = reply;
    if (const Lookup lookup = answer_kept(fetch, snapshot, newest); lookup != Lookup::kReady || newest.more) {
      reply = newest;
      return lookup;
    }
    items_.clear();
  }
  // A hold shows that a forgetting has spared the tag, even if no trim has reached its records.
  const Lookup lookup = may_be_behind_forgetting(fetch, context_.state().trims())
                            ? history_.hold(fetch.tag, hold_)
                            : history_.hold_at_trim(fetch.tag, hold_);
  return lookup == Lookup::kReady ? answer_kept(fetch, snapshot, reply) : lookup;
}

Lookup Answerer::answer_kept(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply) {
  reply.kept_from = kept_from();
  if (!fetch.id.empty()) {
    const Lookup lookup = answer_id(fetch, snapshot, reply);
    if (lookup != Lookup::kReady || fetch.limit == 0) return lookup;
  }
  if (!fetch.backward && fetch.limit > 0) {
    const Lookup lookup = check_trimmed(fetch, reply);
    if (lookup != Lookup::kReady || reply.status != wire::FetchStatus::kOk) return lookup;
  }

  // Going forward, one more posting tells whether there are more. Going back it would often be a cold one.
  const SeqNum kept_after = std::max(fetch.after, kept_from() - 1);
  const size_t wanted = size_t{fetch.limit} + (fetch.backward ? 0 : 1);
  if (const Lookup lookup = find_page(fetch, {kept_after, snapshot, wanted, fetch.backward});
      lookup != Lookup::kReady) {
    return lookup;
  }
  const size_t found = postings_.size();
  postings_.resize(std::min<size_t>(found, fetch.limit));
  if (!postings_.empty() && !fits(postings_[0], fetch, reply)) return Lookup::kReady;
  if (const Lookup lookup = read_postings(fetch); lookup != Lookup::kReady) return lookup;
  size_t taken = 0;
  for (Entry entry; taken < stored_.size(); ++taken) {
    if (Bytes bytes = stored_[taken]; !take_entry(bytes, entry)) return Lookup::kDamaged;
    // A reader goes on past all that the error names, so one answer never has both erased records and others.
    const bool refused = reply.status == wire::FetchStatus::kTrimmed;
    if (!fetch.backward && taken > 0 && refused != is_erased_here(fetch, postings_[taken], entry)) break;
    add_item(fetch, postings_[taken], entry, reply);
  }
  if (reply.status != wire::FetchStatus::kOk)
    return fetch.backward ? Lookup::kReady : skip_erased(fetch, snapshot, reply);
  reply.more = taken < found || found == wanted;
  const Lookup lookup = fetch.backward && !reply.more ? check_trimmed(fetch, reply) : Lookup::kReady;
  const bool is_page = lookup == Lookup::kReady && reply.status == wire::FetchStatus::kOk;
  return is_page && fetch.follows ? check_forgotten(fetch, reply) : lookup;
}

// An erasure takes a tag's own records from the oldest on, so only a few of them need to be read.
Lookup Answerer::skip_erased(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply) {
  Lookup lookup =
      history_.find_held(fetch.tag, {reply.last_trimmed, snapshot, kMaxSkippedPostings}, postings_);
  if (lookup != Lookup::kReady) return lookup;
  const auto own_end = std::ranges::find_if(postings_, [](const Posting& posting) {
    return may_be_further({posting.id_hash, posting.id_check});
  });
  const auto is_erased = [&](const Posting& posting) {
    Entry entry;
    if (lookup == Lookup::kReady)
      lookup = loads_ == Loads::kNone ? Lookup::kWait : history_.read(fetch.tag, posting, entry);
    return lookup == Lookup::kReady && is_erased_here(fetch, posting, entry);
  };
  if (own_end == postings_.begin() || !is_erased(postings_.front())) return lookup;
  const auto end =
      is_erased(own_end[-1]) ? own_end : std::partition_point(postings_.begin() + 1, own_end, is_erased);
  reply.last_trimmed = end[-1].seq;
  reply.more = end - postings_.begin() == kMaxSkippedPostings;
  return lookup;
}

// An erased history must never look complete, so only the record's further tags show its tombstone.
bool Answerer::is_erased_here(const wire::Fetch& fetch, const Posting& posting, const Entry& entry) const {
  return context_.is_erased(entry, posting.seq) && context_.key_of(entry.record.tag) == fetch.tag;
}

void Answerer::add_item(const wire::Fetch& fetch, const Posting& posting, const Entry& entry,
                        wire::FetchReply& reply) {
  if (!context_.is_erased(entry, posting.seq))
    return append_item(items_, posting.seq, posting.time_ms, entry.record.bytes);
  if (!is_erased_here(fetch, posting, entry))
    return append_tombstone(items_, posting.seq, posting.time_ms, entry.record);
  reply.status = wire::FetchStatus::kTrimmed;
  reply.last_trimmed = std::max(reply.last_trimmed, posting.seq);
}

// The limit may be far more than fits in an answer, so the first postings' sizes say how many to look for.
Lookup Answerer::find_page(const wire::Fetch& fetch, PostingRange range) {
  const size_t wanted = range.limit;
  for (range.limit = std::min(wanted, kSamplePostings);;) {
    const Lookup lookup = history_.find_held(fetch.tag, range, postings_);
    if (lookup != Lookup::kReady || range.limit == wanted || postings_.size() < range.limit) return lookup;
    size_t size_bytes = 0;
    for (size_t i = 0; i + 1 < postings_.size(); ++i) size_bytes += postings_[i].location.size_bytes;
    if (size_bytes > fetch.limit_bytes) return lookup;
    const size_t fitting = range.limit * fetch.limit_bytes / std::max<size_t>(size_bytes, 1);
    range.limit = std::min(wanted, std::max(2 * range.limit, fitting + fitting / 8));
  }
}

Lookup Answerer::answer_id(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply) {
  std::optional<Identified> found;
  const Lookup lookup = history_.identify(
      fetch.tag, id_hash(context_.env.cluster, fetch.id), kept_from(),
      [&](const Entry& entry) { return entry.record.id == fetch.id; }, found);
  if (lookup != Lookup::kReady) return lookup;
  if (found) reply.id_seq = found->posting.seq;
  if (fetch.limit > 0) return Lookup::kReady;
  // An erasure leaves no data that shows a started workflow, so its oldest record stands in for a lost start.
  if (!found && fetch.id == wire::kStartId && hold_.holder() == wire::Holder::kStartedWorkflow) {
    const Lookup erased =
        history_.erased_beginning(fetch.tag, std::max(kept_from(), fetch.after + 1), reply.last_trimmed);
    if (reply.last_trimmed != SeqNum()) reply.status = wire::FetchStatus::kTrimmed;
    if (erased != Lookup::kReady || reply.last_trimmed != SeqNum()) return erased;
  }
  // A trimmed record's ID is gone with it, so any of them might have been this one.
  if (!found || reply.id_seq > snapshot) {
    const Lookup trimmed = check_trimmed(fetch, reply);
    const bool is_page = trimmed == Lookup::kReady && reply.status == wire::FetchStatus::kOk;
    return is_page && fetch.follows ? check_forgotten(fetch, reply) : trimmed;
  }
  if (reply.id_seq > fetch.after && fits(found->posting, fetch, reply)) {
    add_item(fetch, found->posting, found->entry, reply);
  }
  return Lookup::kReady;
}

Lookup Answerer::check_trimmed(const wire::Fetch& fetch, wire::FetchReply& reply) {
  if (fetch.after >= fetch.upto) return Lookup::kReady;
  const Lookup lookup = history_.marker(fetch.tag, hold_, fetch.after, reply.last_trimmed);
  if (reply.last_trimmed != SeqNum()) reply.status = wire::FetchStatus::kTrimmed;
  return lookup;
}

// A reader that goes backward to the tag's beginning has its position at the other end of the range.
Lookup Answerer::check_forgotten(const wire::Fetch& fetch, wire::FetchReply& reply) {
  const SeqNum position = fetch.backward && fetch.after == SeqNum() ? fetch.upto : fetch.after;
  if (fetch.after >= fetch.upto || position == SeqNum::max() || (fetch.backward && reply.more))
    return Lookup::kReady;
  const Lookup lookup = history_.forgotten(fetch.tag, hold_, position, reply.last_trimmed);
  if (reply.last_trimmed != SeqNum()) reply.status = wire::FetchStatus::kTrimmed;
  return lookup;
}

Lookup Answerer::read_postings(const wire::Fetch& fetch) {
  stored_.clear();
  from_log_.clear();
  size_t total_bytes = 0;
  size_t lacking = 0;
  for (const Posting& posting : postings_) {
    if (total_bytes > fetch.limit_bytes) break;
    const Location location = posting.location;
    total_bytes += location.size_bytes;
    Bytes& stored = stored_.emplace_back();
    if (!is_copy(location)) {
      // The index has seen to the first few.
      if (stored_.size() > kPrefetchedPostings) context_.log.prefetch(location);
      stored = context_.log.read_recent(location);
    }
    if (!stored.empty()) continue;
    if (loads_ != Loads::kAny && (is_copy(location) || !context_.log.in_memory(location))) {
      lacks_records_ = loads_ == Loads::kNone || ++lacking > kFewRecords;
      if (lacks_records_) return Lookup::kWait;
    }
    from_log_.push_back(stored_.size() - 1);
  }
  Lookup all = Lookup::kReady;
  for (const size_t i : from_log_) {
    const Lookup lookup = history_.read(fetch.tag, postings_[i], stored_[i]);
    if (lookup == Lookup::kDamaged) return lookup;
    if (lookup == Lookup::kWait) all = lookup;
  }
  return all;
}

}  // namespace metalog::storage
