#include "server/engine/reads.h"

#include "server/engine/fetch_reply.h"

namespace metalog::engine {
namespace {

size_t count_items(Bytes items) {
  size_t count = 0;
  for (Item item; take_item(items, item);) ++count;
  return count;
}

SeqNum newest_of(const Excerpt& excerpt, const Query& query) {
  Bytes items = excerpt.items;
  Item first;
  return query.backward && query.limit > 1 && take_item(items, first) ? first.seq : excerpt.last;
}

// Its tag may be forgotten there, and an empty answer must not vouch for a history that the cache still
// serves.
bool knows_later_trim(const wire::FetchReply& reply, const State& state) {
  return reply.trim_index > state.trims().index;
}

Refusal erased(SeqNum last) {
  return {wire::ErrorCode::kTrimmed, text("the tag's records up to ", last, " are erased"), last + 1};
}

}  // namespace

Reads::Reads(const Context& context, size_t cache_bytes)
    : context_(context),
      slots_(Pool::kReads, static_cast<uint32_t>(context.env.random.next())),
      fencing_(context.feed),
      credits_(context.env),
      cache_(cache_bytes),
      waiters_(context.feed) {}

Reads::Read& Reads::open(const Caller& caller, const Query& query, const TagKey& tag, Bytes id) {
  Read& read = slots_.acquire();
  static_cast<ReadState&>(read) = {.caller = caller, .query = query, .tag = tag};
  read.id = id;
  return read;
}

void Reads::start(const Caller& caller, const wire::Read& request) {
  ++started_;
  Query query = Query::from(request, context_.env);
  if (!request.id.empty()) query.limit = 1;
  Read& read = open(caller, query, tag_key(context_.env.cluster, request.tag), request.id);
  context_.clients.track(read.caller, read.token);
  begin(read);
}

void Reads::check(Token append, const TagKey& tag, Bytes id, Time deadline) {
  Read& read = open({.deadline = deadline}, {.limit = 1, .backward = true}, tag, id);
  read.append = append;
  begin(read);
}

void Reads::begin(Read& read) {
  set_timer(read, kNever);
  if (!read.query.needs_fence(context_)) return pin(read, false);
  fencing_.add(read.token);
  if (!context_.founded()) return;
  read.shard = context_.state().home_of(read.tag);
  read.tail_at_start = context_.state().tail();
  if (busy_.has(read.tag)) {
    // Its fetch has to follow the fence. A relay can see to that a hop sooner.
    read.hot = true;
    if (context_.router.relay() != Address()) fetch(read);
  } else if (!cache_may_answer(read)) {
    fetch(read);
  }
}

void Reads::pin(Read& read, bool fenced) {
  CHECK(read.stage == Stage::kFencing);
  CHECK(fenced || read.query.upto);  // Only a read of a known snapshot may skip the fence.
  if (const auto refusal = read.query.pin(context_, fenced)) return refuse(read, *refusal);
  context_.env.trace.request("fenced", context_.env.self, read.token, context_.env.now);
  read.stage = Stage::kFetching;
  read.shard = context_.state().home_of(read.tag);
  if (fenced) read.fenced_length = context_.state().shard(read.shard).ordered.length;
  if (!read.early.empty()) return judge(read, *decode<wire::FetchReply>(read.early.view()));
  const bool fetching = read.tries.count > 0 && !read.fetched;
  if (fetching || answer_from_cache(read)) return;
  refetched_ += read.fetched ? 1 : 0;
  fetch(read);
}

// Whether what reaches this far also holds now. If so, the next check need not look at the same hints.
bool Reads::is_current(const Read& read, Validity& validity) const {
  if (validity.open_links) return false;
  const Offset length = context_.state().shard(read.shard).ordered.length;
  if (context_.feed.hints().may_have_tag(read.shard, validity.clear, length, read.tag.fingerprint()))
    return false;
  validity.clear = length;
  validity.through = std::max(validity.through, context_.state().tail());
  return true;
}

std::optional<SeqNum> Reads::snapshot_for(const Read& read, Validity& validity, SeqNum least) const {
  if (validity.through < least && !is_current(read, validity)) return std::nullopt;
  return read.query.upto.value_or(validity.through);
}

bool Reads::cache_may_answer(Read& read) {
  TagCache::Entry* entry = cache_.find(read.tag);
  if (entry == nullptr || !read.id.empty()) return false;
  read.hot = entry->validity.open_links;
  // Looking through more hints than this costs as much as a fetch, and probably finds the tag anyway.
  constexpr uint64_t kMaxHintsChecked = 4096;
  const bool recent =
      context_.state().shard(read.shard).ordered.length < entry->validity.clear + kMaxHintsChecked;
  return recent && context_.hinted() && TagCache::likely_has(*entry, read.query) &&
         snapshot_for(read, entry->validity, context_.state().tail());
}

bool Reads::answer_from_cache(Read& read) {
  TagCache::Entry* entry = cache_.find(read.tag);
  if (entry == nullptr || !read.id.empty()) return false;
  const std::optional<SeqNum> snapshot = snapshot_for(read, entry->validity, read.query.least);
  if (!snapshot) return false;
  const std::optional<Excerpt> excerpt = cache_.select(*entry, read.query, context_.state().trims().before);
  if (!excerpt) return false;
  local_ += read.waited || read.fetched ? 0 : 1;
  deliver(read, *excerpt, entry->validity, *snapshot);
  return true;
}

void Reads::fetch(Read& read) {
  // A relay merges the fetches of a hot tag, so each costs the shard little.
  constexpr size_t kUsuallyMerged = 16;
  const bool merged = read.hot && context_.router.relay() != Address();
  const size_t cost = Credits::kRequestCost / (merged ? kUsuallyMerged : 1);
  // Work that is under way comes first, so only a first fetch waits for credit.
  if (read.tries.count == 0 &&
      !credits_.borrow(read.shard, read.loan, cost, read.caller.client, read.token)) {
    return set_timer(read, kNever);
  }
  const Query& query = read.query;
  const bool by_id = !read.id.empty() && read.append == 0;
  // A replica that is cut off from the sequencers may never get to `upto`, and still be able to vouch for it.
  const bool may_wait = read.stage != Stage::kFencing && !(query.upto && read.tries.count % 2 == 0);
  // A check has no client that could hold a permit.
  const bool large = read.caller.large_page || read.append != 0;
  wire::Fetch request{.shard = read.shard,
                      .tag = read.tag,
                      .after = query.after,
                      .upto = query.upto.value_or(SeqNum::max()),
                      .min_through = may_wait ? query.least : SeqNum(),
                      .limit = by_id ? 0 : query.limit,
                      .limit_bytes = large ? uint32_t{wire::kPageBytes} : kSmallPageBytes,
                      .backward = query.backward,
                      .id = Bytes(read.id)};
  set_timer(read, context_.router.aim(request, read.token, read.tries, read.hot));
  context_.router.send(request, read.tries);
}

void Reads::on_reply(const wire::FetchReply& reply) {
  Read* read = slots_.find(reply.route.token);
  if (read == nullptr || read->tries.count == 0) return;
  // A fetch in line for the disk gives its credit back too, or reads from memory would wait behind it.
  credits_.repay(read->shard, read->loan, reply.route.congested);
  if (!context_.router.on_reply(reply, read->tries)) return;
  context_.env.trace.request("fetched", context_.env.self, read->token, context_.env.now);
  if (read->stage == Stage::kFetching) return judge(*read, reply);
  if (read->stage == Stage::kFencing && !read->fetched && read->early.empty()) keep_for_fence(*read, reply);
}

void Reads::keep_for_fence(Read& read, const wire::FetchReply& reply) {
  if (reply.status == wire::FetchStatus::kUnavailable) return fetch_again(read);
  set_timer(read, kNever);
  // The cache keeps only the ordered part of a claim. With no hints, the fence would need the rest.
  if (reply.status == wire::FetchStatus::kOk && read.id.empty() && !read.query.upto && context_.hinted()) {
    const State& state = context_.state();
    const std::optional<Excerpt> excerpt = usable_excerpt(reply, read.query, false, state.trims());
    read.fetched = excerpt && !knows_later_trim(reply, state) &&
                   !has_erased_data(reply, state.erasures(), context_.env.cluster) &&
                   cache_.learn(read.tag, read.query, *excerpt, validity_of(reply, state.shard(read.shard)));
  }
  if (read.fetched) return;
  const size_t size_bytes = reply.items.size();
  if (size_bytes <= kKiB || (read.append == 0 && context_.clients.reserve(read.caller, size_bytes))) {
    encode(read.early, reply);
  } else {
    read.fetched = true;  // There is no room for it, so it is fetched again after the fence.
  }
}

void Reads::judge(Read& read, const wire::FetchReply& reply) {
  CHECK(read.stage == Stage::kFetching);
  if (reply.status == wire::FetchStatus::kTooLarge) return fetch_large_page(read);
  const State& state = context_.state();
  const Query& query = read.query;
  const bool by_id = !read.id.empty() && read.append == 0;
  const std::optional<Excerpt> excerpt = usable_excerpt(reply, query, by_id, state.trims());
  if (!excerpt || has_erased_data(reply, state.erasures(), context_.env.cluster)) return fetch_again(read);

  Validity validity = validity_of(reply, state.shard(read.shard));
  // A release without a record has no number, so only the log's length shows that the replica knows of it.
  if (validity.clear < read.fenced_length && reply.kept_from < reply.trimmed_before) return fetch_again(read);
  // Going forward, later records change neither a page that is full nor the start of a history.
  const bool settled =
      !query.backward && !by_id && (excerpt->more || reply.status == wire::FetchStatus::kTrimmed);
  const std::optional<SeqNum> snapshot = settled ? query.upto.value_or(std::max(reply.through, query.least))
                                                 : snapshot_for(read, validity, query.least);
  if (!snapshot) return fetch_again(read);
  accept(read, reply, *excerpt, validity, *snapshot);
}

void Reads::accept(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt, Validity& validity,
                   SeqNum snapshot) {
  const bool is_trimmed = reply.status == wire::FetchStatus::kTrimmed;
  if (read.append != 0) {
    checks_.push_back({read.append, is_trimmed ? reply.last_trimmed : excerpt.last, reply.id_seq != SeqNum(),
                       reply.trimmed_before, reply.kept_from});
    return close(read);
  }
  if (is_trimmed)
    return refuse(
        read, reply.last_trimmed < reply.kept_from ? trimmed(reply.kept_from) : erased(reply.last_trimmed));
  if (excerpt.more && !read.caller.large_page && read.query.limit > 1 &&
      count_items(excerpt.items) < read.query.limit) {
    return fetch_large_page(read);
  }
  const bool worth_keeping = context_.hinted() || validity.open_links || read.hot;
  if (worth_keeping && read.id.empty() && !read.query.upto && !knows_later_trim(reply, context_.state()))
    cache_.learn(read.tag, read.query, excerpt, validity);
  deliver(read, excerpt, validity, snapshot);
}

void Reads::fetch_again(Read& read) {
  ++refetched_;
  if (Router::may_hurry(read.tries)) return fetch(read);
  set_timer(read, context_.router.retry_time(read.tries));
}

void Reads::fetch_large_page(Read& read) {
  if (!context_.clients.permit_large_page(read.caller)) {
    read.stage = Stage::kWantsPermit;
    release_riders(read);  // They must not wait for another client's permit.
    recycle(read.early);
    return set_timer(read, context_.clients.next_permit_try(read.caller));
  }
  slots_.rename(read);
  credits_.cancel(read.shard, read.loan);
  read.stage = Stage::kFetching;
  read.tries = {};
  fetch(read);
}

void Reads::deliver(Read& read, const Excerpt& excerpt, Validity& validity, SeqNum snapshot) {
  CHECK(read.stage == Stage::kFetching && read.append == 0);
  CHECK(snapshot >= read.query.least);  // An older snapshot could lack an acknowledged record.
  CHECK(excerpt.last <= snapshot);
  if (excerpt.items.empty() && read.query.waits(context_.env.now)) return sleep(read, validity, snapshot);
  if (!read.waited) latencies_.add(context_.env.now - read.caller.began);
  context_.env.trace.request("read done", context_.env.self, read.token, context_.env.now);
  if (!read.waited && !read.query.upto)
    busy_.note_read(read.tag, newest_of(excerpt, read.query) > read.tail_at_start);
  context_.clients.answer_page(
      read.caller, read.query.page(read.caller, snapshot, excerpt.items, excerpt.last, excerpt.more));
  close(read);
}

void Reads::set_timer(const Read& read, Time due) {
  slots_.set_timer(read, std::min(due, read.caller.deadline));
}

void Reads::on_timer(Read& read) {
  const Time now = context_.env.now;
  if (read.stage == Stage::kSleeping || read.stage == Stage::kWatching) return end_wait(read);
  if (now >= read.caller.deadline) {
    return refuse(read, context_.timed_out(read.stage == Stage::kFencing       ? "the sequencers"
                                           : read.stage == Stage::kWantsPermit ? "other large reads"
                                                                               : text("shard ", read.shard)));
  }
  if (read.stage == Stage::kWantsPermit) return fetch_large_page(read);
  if (context_.router.may_hedge(read.tries)) return fetch(read);
  set_timer(read, context_.env.peers.next_try(read.tries.sent_at));
}

void Reads::refuse(Read& read, const Refusal& refusal) {
  if (read.append == 0) context_.clients.refuse(read.caller, refusal);
  close(read);
}

void Reads::close(Read& read) {
  if (read.stage == Stage::kSleeping) stop_sleeping(read);
  credits_.cancel(read.shard, read.loan);
  release_riders(read);
  recycle(read.early);
  slots_.release(read);
}

void Reads::abandon(Token first_token, const std::optional<Refusal>& refusal) {
  Read& read = slots_.renamed_from(first_token);
  context_.clients.abandon(read.caller, refusal);
  close(read);
}

void Reads::poll() {
  fencing_.drain(
      slots_, [&](Read& read) { pin(read, true); },
      [&](const Read& read) {
        if (context_.hinted()) cache_.prefetch_entry(read.tag);
      },
      [&](const Read& read) {
        if (context_.hinted()) cache_.prefetch_items(read.tag);
      });
  slots_.fire_timers(context_.env.now, [&](Read& read) { on_timer(read); });
  wake();
  credits_.grant(slots_, [&](Read& read) { fetch(read); });
}

void Reads::describe(Health& health) const {
  latencies_.describe(health, "engine_read_seconds",
                      "From taking a read by tag to answering it, unless it waited for a record.");
  health.counter("engine_reads_total", "Reads by tag.", started_);
  health.counter("engine_local_reads_total", "Reads by tag that needed no fetch.", local_);
  health.counter("engine_refetches_total", "Answers from replicas that were too old to use.", refetched_);
  health.gauge("engine_reads_in_flight", "Reads by tag, blocking ones included.", slots_.size());
}

}  // namespace metalog::engine
