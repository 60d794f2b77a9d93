#include "storage/replica/fetcher.h"

#include "wire/client.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxRequests = 20'000;
// Each load makes all who await the disk look again, and they keep their blocks in the cache meanwhile. So
// more than it takes to keep the disk busy only get in each other's way.
constexpr size_t kMaxLoading = 16;
// After these the engine is better off with another replica.
constexpr Duration kCutPatience = 100ms;
constexpr Duration kQueuePatience = 1s;
constexpr Duration kDiskPatience = 5s;
constexpr uint64_t kFarBehindEntries = 20'000;
constexpr size_t kSamplePostings = 256;
// An answer is cut short at this size, and none is made for a peer that has much more to collect.
constexpr uint32_t kMaxAnswerBytes = wire::kPageBytes;
constexpr size_t kMaxBacklogBytes = 6 * size_t{kMaxAnswerBytes};
// The rest waits for the next turn, so that reports and other shards' work get their chance.
constexpr size_t kMaxTurnBytes = wire::kPageBytes;

std::pair<Address, uint64_t> key_of(const wire::Fetch& fetch) {
  return {fetch.route.engine, fetch.route.token};
}

size_t unsent_bytes(Env& env, Address peer) {
  return env.backlog_bytes(peer) + env.outbox.stream_to(peer).size();
}

// A record beyond the limit is not sent: the engine must first make room for it.
bool fits(const Posting& posting, const wire::Fetch& fetch, wire::FetchReply& reply) {
  if (posting.location.size_bytes > fetch.limit_bytes) reply.status = wire::FetchStatus::kTooLarge;
  return reply.status == wire::FetchStatus::kOk;
}

}  // namespace

void Fetcher::refuse(Context& context, Address from, const wire::Fetch& fetch) {
  context.env.send(from, wire::FetchReply{.route = fetch.route, .status = wire::FetchStatus::kUnavailable});
}

void Fetcher::add(Address from, const wire::Fetch& fetch) {
  ++context_.counters.fetches;
  const bool far_behind = ledger_.end().length + kFarBehindEntries < ledger_.ordering().ordered.length;
  if (fresh_.size() + held_.size() + queue_.size() >= kMaxRequests ||
      (far_behind && fetch.upto > ledger_.through())) {
    return refuse(context_, from, fetch);
  }
  context_.index.prefetch(ledger_.shard(), fetch.tag, {fetch.after, fetch.upto, fetch.limit, fetch.backward});
  Request& request = fresh_.emplace_back(Request{from, fetch, std::string(fetch.id), context_.env.now});
  request.fetch.id = {};
  request.fetch.limit = std::min(fetch.limit, wire::kMaxPageRecords);
  request.fetch.limit_bytes = std::min(fetch.limit_bytes, kMaxAnswerBytes);
}

void Fetcher::poll() {
  if (fresh_.empty() && held_.empty() && queue_.empty()) return;
  const bool settled = std::exchange(seen_through_, ledger_.through()) != ledger_.through();
  const bool learned = std::exchange(seen_news_, ledger_.links().news()) != ledger_.links().news();
  const bool loaded = std::exchange(seen_loads_, context_.loads_finished()) != context_.loads_finished();
  turn_bytes_ = 0;
  std::erase_if(held_, [&](Request& request) { return resume(request, settled || learned, loaded); });
  work_off_queue();
  auto request = fresh_.begin();
  for (; request != fresh_.end() && turn_bytes_ < kMaxTurnBytes; ++request) {
    if (serve(*request)) continue;
    ++context_.counters.fetches_held;
    keep(std::move(*request));
  }
  fresh_.erase(fresh_.begin(), request);
  if (turn_bytes_ >= kMaxTurnBytes) context_.wake_at(context_.env.now);
}

void Fetcher::keep(Request request) {
  context_.wake_at(std::max(context_.env.now, request.arrived + kCutPatience));
  if (request.awaits != Awaits::kTurnAtDisk) return held_.push_back(std::move(request));
  // An engine that waits sends its fetch again, and one answer does for both.
  const auto key = key_of(request.fetch);
  const auto is_twin = [&](const Request& held) {
    return held.awaits == Awaits::kDisk && key_of(held.fetch) == key;
  };
  if (std::ranges::none_of(held_, is_twin) && queued_.insert(key).second)
    queue_.push_back(std::move(request));
}

void Fetcher::work_off_queue() {
  while (!queue_.empty() && turn_bytes_ < kMaxTurnBytes) {
    const bool expired = context_.due(queue_.front().arrived + kQueuePatience);
    if (!expired && loading_ >= kMaxLoading) return;
    Request request = std::move(queue_.front());
    queue_.pop_front();
    queued_.erase(key_of(request.fetch));
    if (expired) {
      refuse(context_, request.from, request.fetch);
    } else if (!serve(request)) {
      keep(std::move(request));
    }
  }
}

bool Fetcher::resume(Request& request, bool advanced, bool loaded) {
  if (request.awaits == Awaits::kCut && advanced && turn_bytes_ >= kMaxTurnBytes) {
    fresh_.push_back(std::move(request));
    return true;
  }
  if ((request.awaits == Awaits::kCut ? advanced : loaded) && serve(request)) return true;
  if (request.awaits == Awaits::kTurnAtDisk) {
    keep(std::move(request));
    return true;
  }
  if (!context_.due(request.arrived + (request.awaits == Awaits::kCut ? kCutPatience : kDiskPatience))) {
    return false;
  }
  loading_ -= request.awaits == Awaits::kDisk ? 1 : 0;
  refuse(context_, request.from, request.fetch);
  return true;
}

bool Fetcher::serve(Request& request) {
  const bool was_loading = request.awaits == Awaits::kDisk;
  loading_ -= was_loading ? 1 : 0;
  const bool is_primary = ledger_.ordering().primary == context_.env.self;
  may_load_ = was_loading || (loading_ < kMaxLoading && (is_primary || !context_.log.reads_congested()));
  const wire::Fetch& fetch = request.fetch;
  const Trims& trims = context_.state().trims();
  const Reach reach = history_.reach(fetch.tag);
  // Whether a tag is forgotten depends on all its records up to the newest trim.
  if (reach.through < std::max(fetch.min_through, trims.at)) {
    request.awaits = Awaits::kCut;
    return false;
  }

  wire::FetchReply reply{.route = fetch.route,
                         .through = reach.through,
                         .clear = {ledger_.ordering().epoch, reach.clear},
                         .open_links = reach.open_links,
                         .trim_index = trims.index,
                         .trimmed_before = trims.before,
                         .from_disk = was_loading || request.awaits == Awaits::kTurnAtDisk};
  items_.clear();
  const SeqNum snapshot = std::min(fetch.upto, reach.through);
  const Lookup lookup =
      fetch.tag == kWholeShard ? answer_shard(fetch, snapshot, reply) : answer_tag(request, snapshot, reply);
  // When the disks are busy every fetch is slow and is tried everywhere. Only one replica should do the work.
  if (lookup == Lookup::kWait && (may_load_ || is_primary)) {
    request.awaits = may_load_ ? Awaits::kDisk : Awaits::kTurnAtDisk;
    loading_ += may_load_ ? 1 : 0;
    return false;
  }
  turn_bytes_ += items_.size();
  const bool large = items_.size() > 64 * kKiB;
  if (lookup != Lookup::kReady || (large && unsent_bytes(context_.env, request.from) > kMaxBacklogBytes)) {
    refuse(context_, request.from, fetch);
    return true;
  }
  if (reply.status == wire::FetchStatus::kOk) reply.items = items_.view();
  context_.env.send(request.from, reply);
  return true;
}

Lookup Fetcher::answer_tag(const Request& request, SeqNum snapshot, wire::FetchReply& reply) {
  const wire::Fetch& fetch = request.fetch;
  if (!request.id.empty()) {
    const Lookup lookup = answer_id(request, snapshot, reply);
    if (lookup != Lookup::kReady || fetch.limit == 0) return lookup;
  }
  if (!fetch.backward && fetch.limit > 0) {
    const Lookup lookup = check_trimmed(fetch, reply);
    if (lookup != Lookup::kReady || reply.status != wire::FetchStatus::kOk) return lookup;
  }

  // Going forward, one more posting tells whether there are more. Going back it would often be a cold one.
  const SeqNum kept_after = std::max(fetch.after, context_.state().trims().before - 1);
  const size_t wanted = size_t{fetch.limit} + (fetch.backward ? 0 : 1);
  if (const Lookup lookup = find_page(fetch, {kept_after, snapshot, wanted, fetch.backward});
      lookup != Lookup::kReady) {
    return lookup;
  }
  const size_t found = postings_.size();
  postings_.resize(std::min<size_t>(found, fetch.limit));
  if (!postings_.empty() && !fits(postings_[0], fetch, reply)) return Lookup::kReady;
  if (const Lookup lookup = read_postings(fetch); lookup != Lookup::kReady) return lookup;
  Entry entry;
  for (size_t i = 0; i < stored_.size(); ++i) {
    if (!take_entry(stored_[i], entry)) return Lookup::kDamaged;
    append_item(items_, postings_[i].seq, postings_[i].time_ms, entry.record.bytes);
  }
  reply.more = stored_.size() < found || found == wanted;
  return fetch.backward && !reply.more ? check_trimmed(fetch, reply) : Lookup::kReady;
}

// The limit may be far more than fits in an answer, so the first postings' sizes say how many to look for.
Lookup Fetcher::find_page(const wire::Fetch& fetch, PostingRange range) {
  const size_t wanted = range.limit;
  for (range.limit = std::min(wanted, kSamplePostings);;) {
    const Lookup lookup = history_.find(fetch.tag, range, postings_);
    if (lookup != Lookup::kReady || range.limit == wanted || postings_.size() < range.limit) return lookup;
    size_t size_bytes = 0;
    for (size_t i = 0; i + 1 < postings_.size(); ++i) size_bytes += postings_[i].location.size_bytes;
    if (size_bytes > fetch.limit_bytes) return lookup;
    const size_t fitting = range.limit * fetch.limit_bytes / std::max<size_t>(size_bytes, 1);
    range.limit = std::min(wanted, std::max(2 * range.limit, fitting + fitting / 8));
  }
}

Lookup Fetcher::answer_id(const Request& request, SeqNum snapshot, wire::FetchReply& reply) {
  const wire::Fetch& fetch = request.fetch;
  std::optional<Identified> found;
  const Lookup lookup = history_.identify(
      fetch.tag, id_hash(context_.env.cluster, request.id), context_.state().trims().before,
      [&](const Entry& entry) { return entry.record.id == request.id; }, found);
  if (lookup != Lookup::kReady) return lookup;
  if (found) reply.id_seq = found->posting.seq;
  if (fetch.limit > 0) return Lookup::kReady;
  // A trimmed record's ID is gone with it, so any of them might have been this one.
  if (!found || reply.id_seq > snapshot) return check_trimmed(fetch, reply);
  if (reply.id_seq > fetch.after && fits(found->posting, fetch, reply)) {
    append_item(items_, reply.id_seq, found->posting.time_ms, found->entry.record.bytes);
  }
  return Lookup::kReady;
}

Lookup Fetcher::check_trimmed(const wire::Fetch& fetch, wire::FetchReply& reply) {
  if (fetch.after >= fetch.upto) return Lookup::kReady;
  const Lookup lookup = history_.marker(fetch.tag, fetch.after, reply.last_trimmed);
  if (reply.last_trimmed != SeqNum()) reply.status = wire::FetchStatus::kTrimmed;
  return lookup;
}

Lookup Fetcher::read_postings(const wire::Fetch& fetch) {
  stored_.clear();
  size_t total_bytes = 0;
  for (const Posting& posting : postings_) {
    if (total_bytes > fetch.limit_bytes) break;
    total_bytes += posting.location.size_bytes;
    if (!may_load_ && !context_.log.in_memory(posting.location)) return Lookup::kWait;
    context_.log.prefetch(posting.location);
    stored_.emplace_back();
  }
  Lookup all = Lookup::kReady;
  for (size_t i = 0; i < stored_.size(); ++i) {
    const Lookup lookup = context_.log.read(postings_[i].location, stored_[i]);
    if (lookup == Lookup::kDamaged) return lookup;
    if (lookup == Lookup::kWait) all = lookup;
  }
  return all;
}

// The index has a posting for each batch's row of records, under the last one's number.
Lookup Fetcher::answer_shard(const wire::Fetch& fetch, SeqNum snapshot, wire::FetchReply& reply) {
  if (fetch.after >= snapshot) return Lookup::kReady;
  if (fetch.after + 1 < context_.state().trims().before) {
    reply.status = wire::FetchStatus::kTrimmed;
    return Lookup::kReady;
  }
  Lookup lookup =
      history_.find(kWholeShard, {fetch.after, snapshot, fetch.limit + 1, fetch.backward}, postings_);
  if (lookup == Lookup::kReady)
    lookup = history_.find(kWholeShard, {snapshot, SeqNum::max(), 1}, straddling_);
  if (lookup != Lookup::kReady) return lookup;
  if (!straddling_.empty() && straddling_[0].seq - straddling_[0].id_hash < snapshot) {
    postings_.insert(fetch.backward ? postings_.begin() : postings_.end(), straddling_[0]);
  }

  // The first row may lie mostly outside the range, so it isn't counted.
  const size_t found = postings_.size();
  size_t rows = std::min<size_t>(found, 1);
  for (uint64_t records = 0; rows < found && records < fetch.limit; ++rows)
    records += postings_[rows].id_hash;
  postings_.resize(rows);
  if (lookup = read_postings(fetch); lookup != Lookup::kReady) return lookup;
  reply.more = stored_.size() < found;
  uint32_t room = fetch.limit;
  for (size_t i = 0; i < stored_.size() && lookup == Lookup::kReady; ++i) {
    lookup = add_row(postings_[i], stored_[i], fetch, snapshot, room, reply);
  }
  return lookup;
}

Lookup Fetcher::add_row(const Posting& posting, Bytes entries, const wire::Fetch& fetch, SeqNum snapshot,
                        uint32_t& room, wire::FetchReply& reply) {
  row_.clear();
  for (Entry entry; !entries.empty();) {
    if (!take_entry(entries, entry)) return Lookup::kDamaged;
    if (entry.is_record()) row_.push_back(entry.record.bytes);
  }
  for (size_t i = 0; i < row_.size(); ++i) {
    const size_t from_last = fetch.backward ? i : row_.size() - 1 - i;
    const SeqNum seq = posting.seq - from_last;
    if (seq <= fetch.after || seq > snapshot) continue;
    if (room == 0 || items_.size() > fetch.limit_bytes) {
      reply.more = true;
      break;
    }
    --room;
    append_item(items_, seq, posting.time_ms, row_[row_.size() - 1 - from_last]);
  }
  return Lookup::kReady;
}

}  // namespace metalog::storage
