#include "server/engine/reads.h"

#include <algorithm>

#include "common/wire/conflict.h"
#include "common/wire/restart.h"
#include "common/wire/workflow.h"
#include "server/engine/foreign_notes.h"

namespace metalog::engine {
namespace {

Buffer reversed(Bytes valid_items) {
  std::vector<Item> items;
  for (Item item; take_item(valid_items, item);) items.push_back(item);
  std::ranges::reverse(items);
  Buffer out;
  for (const Item& item : items) append_item(out, item.seq, item.time_ms, item.record.bytes);
  return out;
}

}  // namespace

Reads::Reads(const Context& context, RollCall& roll_call, size_t early_answer_bytes)
    : context_(context),
      roll_call_(roll_call),
      slots_(Pool::kReads, static_cast<uint32_t>(context.env.random.next())),
      barrier_queue_(context.feed),
      early_(early_answer_bytes),
      credits_(context.env, context.clients),
      waiters_(context.feed) {}

[[gnu::flatten]] void Reads::start(Address client, const wire::Read& request, bool follows) {
  Read& read = slots_.acquire();
  read.caller.reset(client, request, context_.env.now);
  read.query.reset(request, read.caller, context_.env);
  if (!context_.clients.admit(read.caller, 0)) return slots_.release(read);
  context_.clients.track(read.caller, read.token);
  ++started_;
  name(read, request.tag);
  read.append = 0;
  const bool has_position = follows || request.after != SeqNum() || (request.backward && request.upto);
  // Dispatchers look for their own tags' losses themselves.
  read.follows = has_position && !wire::is_dispatchers(request.tag);
  read.has_notes = may_meet_foreign_data(request.tag, context_.env, client);
  read.peeks = request.limit == 0 && request.id.empty();
  if (!request.id.empty() || read.peeks) read.query.limit = 1;
  if (request.wait_ms > 0 && context_.may_serve()) waiters_.expect(context_.state().home_of(read.tag));
  begin(read, request.id);
}

void Reads::name(Read& read, Bytes tag) {
  CHECK(!read.text);
  if (context_.may_serve()) read.tag = context_.hasher()(tag);
  if (!context_.may_serve() || context_.hasher().is_forgeable())
    read.text = std::make_unique<std::string>(tag);
}

Reads::Read& Reads::make_check(Token append, Bytes tag, const Caller& caller) {
  Read& read = slots_.acquire();
  read.caller = {.tenant = caller.tenant, .deadline = caller.deadline};
  read.query = {.limit = 1, .backward = true};
  name(read, tag);
  read.append = append;
  read.follows = false;
  return read;
}

void Reads::check(Token append, Bytes tag, Bytes id, const Caller& caller, std::optional<SeqNum> upto) {
  Read& read = make_check(append, tag, caller);
  read.query.upto = upto;
  begin(read, id);
}

void Reads::check_after(SeqNum known, Token append, Bytes tag, Bytes id, const Caller& caller) {
  CHECK(known <= context_.state().tail());
  Read& read = make_check(append, tag, caller);
  read.query.after = known;
  read.query.limit = wire::kMaxMissingRecords + 1;  // A full page may have more behind it.
  read.follows = known != SeqNum();
  begin(read, id);
}

void Reads::begin(Read& read, Bytes id) {
  CHECK(read.loan.state == Loan::State::kNone && !read.id);
  if (!id.empty()) read.id = std::make_unique<std::string>(id);
  new (&read.tries) Tries;
  read.ticket = {};
  read.round = 0;
  read.tail_at_start = SeqNum::max();
  read.barrier_length = {};
  read.compacted = context_.state().erasures().compacted();
  read.stage = Stage::kAwaitsBarrier;
  read.hot = read.waited = read.probes = read.answered = false;
  const bool is_ordered = !read.query.needs_barrier(context_);
  if (is_ordered && (read.append != 0 || !read.query.must_hear_of_erasures()))
    return pin(read) ? fetch(read) : void();
  read.ticket = context_.feed.request_barrier();
  if (is_ordered) read.round = roll_call_.join(read.ticket, read.caller.deadline);
  CHECK(!has_barrier(read));  // A barrier that has passed may predate the request.
  const State& state = context_.state();
  bool fetches = context_.may_serve();
  if (fetches) {
    read.shard = state.home_of(read.tag);
    read.tail_at_start = state.tail();
    read.hot = !is_ordered && busy_.has(read.tag);
    // A hot tag's fetch has to follow the barrier. A relay can see to that a hop sooner.
    fetches = !read.hot || context_.router.relay() != Address();
  }
  // A range that lies beyond the tail is refused by the barrier alone.
  if (!fetches || read.query.upto || read.query.after > state.tail())
    barrier_queue_.add(read.token, read.ticket);
  fetches ? fetch(read) : set_timer(read, kNever);
}

bool Reads::pin(Read& read) {
  const bool is_past_barrier = read.ticket != BarrierTicket() && read.round == 0;
  CHECK(read.stage == Stage::kAwaitsBarrier && has_barrier(read));
  CHECK(is_past_barrier || read.query.upto);  // Only a known snapshot needs no barrier.
  const State& state = context_.state();
  if (!read.query.pin(state.tail(), context_.feed.barrier_tail(read.ticket)))
    return refuse(read, read.query.beyond(state.tail())), false;
  context_.env.trace.request("fenced", context_.env.self, read.token, context_.env.now);
  read.stage = Stage::kFetching;
  if (read.tries.count == 0) {
    if (read.text) read.tag = context_.hasher()(*read.text);
    read.shard = state.home_of(read.tag);
  }
  if (is_past_barrier) read.barrier_length = state.shard(read.shard).ordered.length;
  return true;
}

void Reads::on_barrier(Read& read) {
  if (read.stage != Stage::kAwaitsBarrier || !pin(read)) return;
  refetched_ += read.answered ? 1 : 0;  // There was no room to keep that answer.
  if (read.answered || read.tries.count == 0) fetch(read);
}

void Reads::on_roll_call() {
  slots_.for_each([&](Read& read) {
    if (read.stage != Stage::kAwaitsBarrier || has_barrier(read) || !roll_call_.has_passed(read.round))
      return;
    read.ticket = {};
    on_barrier(read);
  });
}

void Reads::fetch(Read& read) {
  // A relay merges a hot tag's fetches over a whole barrier round, so each costs the shard next to nothing.
  constexpr size_t kUsuallyMerged = 64;
  const bool merged = read.hot && context_.router.relay() != Address();
  const size_t cost = kRequestCost / (merged ? kUsuallyMerged : 1);
  // Work that is under way comes first, so only a first fetch waits for credit.
  if (read.tries.count == 0 &&
      !credits_.borrow(read.shard, read.loan, cost,
                       {read.caller.tenant, read.caller.client, read.token, read.append == 0})) {
    return read.loan.state == Loan::State::kWaiting ? set_timer(read, kNever)
                                                    : refuse(read, too_busy(read.shard));
  }
  if (read.stage == Stage::kAwaitsBarrier && has_barrier(read) && !pin(read)) return;
  const Query& query = read.query;
  // A replica that is cut off from the sequencers may never get to `upto`, and still be able to vouch for it.
  const bool may_wait = read.stage != Stage::kAwaitsBarrier && !(query.upto && read.tries.count % 2 == 0);
  // A check has no client that could hold a permit.
  const bool has_permit = read.caller.large_page && !read.probes;
  const bool large = has_permit || read.append != 0;
  wire::Fetch& request = request_;
  request.shard = read.shard;
  request.tenant = read.caller.tenant;
  request.tag = read.tag;
  request.after = query.after;
  request.upto = query.upto.value_or(SeqNum::max());
  request.min_through = may_wait ? query.least : SeqNum();
  request.limit = read.is_by_id() ? 0 : query.limit;
  request.limit_bytes = large && !read.seeks_missing() ? uint32_t{wire::kPageBytes} : kSmallPageBytes;
  if (read.probes) request.limit_bytes = kProbeBytes;
  request.backward = query.backward;
  request.follows = read.follows;
  request.id = read.id ? Bytes(*read.id) : Bytes();
  const Token token = has_permit ? page_token_of(read) : read.token;
  const Time retry_at = context_.router.aim(request, token, read.tries, read.hot);
  if (large || !merger_.join(request, context_.env.now)) {
    context_.router.send(request, read.tries);
    return set_timer(read, retry_at);
  }
  // The read that it has joined asks again for both, so it does so itself only in case that one has ended.
  ++merged_;
  credits_.cancel(read.loan);
  set_timer(read, retry_at + context_.env.tuning.longest_timeout);
}

[[gnu::flatten]] void Reads::on_replies(Address from, const Message& message,
                                        const std::function<void(const wire::FetchReply&)>& pass_on) {
  size_t congested = 0;
  message.for_each<wire::FetchReply>([&](const wire::FetchReply& reply) { expect(reply); },
                                     [&](const wire::FetchReply& reply) {
                                       if (reply.route.engine != context_.env.self) return;
                                       congested += shows_no_room(reply) ? 1 : 0;
                                       if (pool_of(reply.route.token) != Pool::kReads) return pass_on(reply);
                                       if (!reply.from_disk) context_.router.note_answer(reply.route);
                                       merger_.on_reply(reply,
                                                        [&](const wire::FetchReply& copy) { on_copy(copy); });
                                       on_reply(reply);
                                     });
  context_.router.note_room(from, message.count(), congested);
}

void Reads::on_reply(const wire::FetchReply& reply) {
  Read* read = slots_.find(reply.route.token);
  if (read == nullptr) {
    read = slots_.find(reply.route.token, &Read::page_token);
    if (read == nullptr) return;
    if (reply.status == wire::FetchStatus::kOk) read->stage = Stage::kFetching;  // It needs no permit now.
  }
  if (read->tries.count == 0) return;
  silent_.note_reply(read->shard, reply);
  // A fetch in line for the disk gives its credit back too, or reads from memory would wait behind it.
  credits_.repay(read->loan, reply.route.congested);
  if (reply.from_disk && reply.route.congested && read->append == 0 && !read->caller.blocking)
    context_.clients.note_queued(read->caller.client, context_.env.now - read->caller.began);
  if (!context_.router.on_reply(reply, read->tries)) return;
  context_.env.trace.request("fetched", context_.env.self, read->token, context_.env.now);
  if (read->stage == Stage::kAwaitsBarrier) {
    if (read->answered) return;
    if (!has_barrier(*read)) return keep_for_barrier(*read, reply);
    if (!pin(*read)) return;
  }
  if (read->stage == Stage::kFetching) judge(*read, reply);
}

void Reads::keep_for_barrier(Read& read, const wire::FetchReply& reply) {
  if (reply.status == wire::FetchStatus::kUnavailable) return fetch_again(read);
  set_timer(read, kNever);
  read.answered = true;
  const size_t size_bytes = reply.items.size();
  const bool fits =
      size_bytes <= kKiB || (read.append == 0 && context_.clients.reserve(read.caller, size_bytes));
  // Without room for it, it is fetched again after the barrier.
  if (!fits || !early_.add(read.ticket, reply)) barrier_queue_.add(read.token, read.ticket);
}

void Reads::judge(Read& read, const wire::FetchReply& reply) {
  CHECK(read.stage == Stage::kFetching);
  if (reply.status == wire::FetchStatus::kTooLarge && read.seeks_missing()) return check_only_last(read);
  // Any other check asks for a large page anyway.
  if (reply.status == wire::FetchStatus::kTooLarge && read.append == 0) return on_small_answer(read, reply);
  const State& state = context_.state();
  const Query& query = read.query;
  if (may_have_outlived_erasure(reply, state.erasures(), read.compacted)) return fetch_afresh(read);
  Excerpt excerpt;
  if (!take_excerpt(reply, query, read.is_by_id(), state.trims(), excerpt) ||
      has_erased_data(reply, state.erasures(), context_.hasher()))
    return fetch_again(read);

  const Validity validity = validity_of(reply, read.shard, context_);
  // A release without a record has no number, so only the log's length shows that the replica knows of it.
  if (validity.clear < read.barrier_length && reply.kept_from < reply.trimmed_before)
    return fetch_again(read);
  // Going forward, later records change neither a page that is full nor the start of a history.
  const bool settled =
      !query.backward && !read.is_by_id() && (excerpt.more || reply.status == wire::FetchStatus::kTrimmed);
  if (!settled && validity.through < query.least) return fetch_again(read);
  accept(read, reply, excerpt, validity, query.upto.value_or(std::max(validity.through, query.least)));
}

void Reads::accept(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt,
                   const Validity& validity, SeqNum snapshot) {
  CHECK(snapshot >= read.query.least);  // An older snapshot could lack an acknowledged record.
  if (read.append != 0) return end_check(read, reply, excerpt);
  if (reply.status == wire::FetchStatus::kTrimmed) return refuse_as_trimmed(read, reply);
  if (read.text && has_foreign_record(excerpt, *read.text))
    return refuse(read, {wire::ErrorCode::kInvalid, std::string(kForeignKeyRefusal)});
  if (excerpt.more && reply.route.token != read.page_token && excerpt.count < read.query.limit)
    return on_small_answer(read, reply);
  CHECK(excerpt.last <= snapshot);
  if (excerpt.items.empty() && read.query.waits(context_.env.now)) return sleep(read, validity, snapshot);
  if (!read.waited) latencies_.add(context_.env.now - read.caller.began);
  context_.env.trace.request("read done", context_.env.self, read.token, context_.env.now);
  if (!read.waited && !read.query.upto)
    busy_.note_read(read.tag, excerpt.newest > read.tail_at_start, reply.open_links);
  const Buffer shown =
      read.has_notes ? without_foreign_data(excerpt.items, context_.env, read.caller.client) : Buffer();
  const Bytes items = read.has_notes ? shown.view() : excerpt.items;
  const Query& query = read.query;
  const SeqNum start = query.backward ? snapshot + 1 : query.after;
  context_.clients.answer_page(
      read.caller, read.peeks ? query.page(read.caller, snapshot, {}, start, excerpt.count > 0)
                              : query.page(read.caller, snapshot, items, excerpt.last, excerpt.more));
  close(read);
}

void Reads::end_check(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt) {
  if (read.seeks_missing() && excerpt.count == 0) return check_only_last(read);
  const SeqNum last = reply.status == wire::FetchStatus::kTrimmed ? reply.last_trimmed : excerpt.newest;
  checks_.push_back({read.append, last, reply.id_seq != SeqNum(), reply.trimmed_before, reply.kept_from});
  Bytes items = excerpt.items;
  if (read.seeks_missing() && !excerpt.more && items.size() <= wire::kMaxMissingBytes &&
      !(read.text && has_foreign_record(excerpt, *read.text)))
    checks_.back().missing = reversed(items);
  checks_.back().id_seq = reply.id_seq;
  if (Item item; !read.id && take_item(items, item)) {
    const RecordView& record = item.record;
    wire::names_a_restart(record.id) && record.data.size() <= wire::kMostRestartBytes
        ? checks_.back().record.append(record.bytes)
        : append_record(checks_.back().record, record.tag, record.id, {}, record.data.substr(0, 1));
  }
  close(read);
}

// A range that is empty, or has a record that is gone or large, doesn't tell which is the tag's last.
void Reads::check_only_last(Read& read) {
  read.query.after = {};
  read.query.limit = 1;
  read.follows = false;
  fetch_afresh(read);
}

void Reads::refuse_as_trimmed(Read& read, const wire::FetchReply& reply) {
  const SeqNum last = reply.last_trimmed;
  if (last < reply.kept_from) return refuse(read, trimmed(reply.kept_from));
  // The error should name the last of the erased records, but must come before the caller gives up.
  if (const Time now = context_.env.now; reply.more && now - read.caller.began < read.caller.deadline - now) {
    read.query.after = last - 1;
    return fetch_afresh(read);
  }
  refuse(read, {wire::ErrorCode::kTrimmed, text("the tag's records up to ", last, " are erased"), last + 1});
}

void Reads::fetch_again(Read& read) {
  ++refetched_;
  if (Router::may_hurry(read.tries)) return fetch(read);
  set_timer(read, context_.router.retry_time(read.tries));
}

// If it has overtaken the large page, that may be lost or wait at a busier replica.
void Reads::on_small_answer(Read& read, const wire::FetchReply& reply) {
  if (read.page_token == 0) {
    forget_fetches(read);
  } else {
    slots_.rename(read);
    read.tries.go_on_with(reply.route.replica);
  }
  fetch_large_page(read);
}

void Reads::fetch_large_page(Read& read) {
  read.probes = silent_.has(read.shard);
  if (read.probes) {
    context_.clients.return_permit(read.caller);
  } else if (!context_.clients.permit_large_page(read.caller)) {
    read.stage = Stage::kWantsPermit;
    return set_timer(read, context_.clients.next_permit_try(read.caller));
  }
  read.stage = Stage::kFetching;
  fetch(read);
}

Token Reads::page_token_of(Read& read) {
  if (read.page_token == 0) {
    read.page_token = read.token;
    slots_.rename(read);
  }
  return read.page_token;
}

void Reads::forget_fetches(Read& read) {
  slots_.rename(read);
  read.page_token = 0;
  read.probes = false;
  read.compacted = context_.state().erasures().compacted();
  credits_.cancel(read.loan);
  read.tries = {};
}

void Reads::fetch_afresh(Read& read) {
  forget_fetches(read);
  read.stage = Stage::kFetching;
  fetch(read);
}

void Reads::set_timer(const Read& read, Time due) {
  slots_.set_timer(read, std::min(due, read.caller.deadline));
}

void Reads::on_timer(Read& read) {
  const Time now = context_.env.now;
  if (read.stage == Stage::kSleeping || read.stage == Stage::kWatching) return end_wait(read);
  if (now >= read.caller.deadline) {
    const bool awaits_barrier = read.stage == Stage::kAwaitsBarrier && !has_barrier(read);
    return refuse(read, context_.timed_out(awaits_barrier                      ? "the sequencers"
                                           : read.stage == Stage::kWantsPermit ? "other large reads"
                                                                               : text("shard ", read.shard)));
  }
  if (read.stage == Stage::kWantsPermit) return fetch_large_page(read);
  if (!context_.router.may_hedge(read.tries))
    return set_timer(read, context_.env.peers.next_try(read.tries.sent_at));
  if (read.tries.answer == Tries::Answer::kNone) silent_.note_timeout(read.shard);
  if (read.page_token != 0) {
    read.probes = true;
    if (silent_.has(read.shard)) context_.clients.return_permit(read.caller);
  }
  fetch(read);
}

void Reads::refuse(Read& read, const Refusal& refusal) {
  if (read.append == 0) context_.clients.refuse(read.caller, refusal);
  close(read);
}

void Reads::close(Read& read) {
  if (read.stage == Stage::kSleeping) stop_sleeping(read);
  credits_.cancel(read.loan);
  read.page_token = 0;
  read.id.reset();
  read.text.reset();
  slots_.release(read);
}

void Reads::abandon(Token token, const std::optional<Refusal>& refusal) {
  Read& read = slots_.in_slot_of(token);
  context_.clients.abandon(read.caller, refusal);
  close(read);
}

[[gnu::flatten]] void Reads::take_early_answers() {
  const auto expect_early = [&](const wire::FetchReply& reply) { expect(reply); };
  early_.drain(context_.feed.passed_barrier(), expect_early, [&](const wire::FetchReply& reply) {
    Read* read = slots_.find(reply.route.token);
    if (read != nullptr && read->stage == Stage::kAwaitsBarrier && pin(*read)) judge(*read, reply);
  });
}

void Reads::poll() {
  waiters_.renew(context_.env.now);
  take_early_answers();
  barrier_queue_.drain(slots_, [&](Read& read) { on_barrier(read); });
  slots_.fire_timers(context_.env.now, [&](Read& read) { on_timer(read); });
  wake();
  if (vigil_.has_lost_touch()) refuse_sleepers();
  credits_.shed(slots_, [&](Read& read) {
    if (read.append != 0 || read.caller.blocking) return;
    context_.clients.put_off(read.caller, read.shard, false);
    close(read);
  });
  credits_.grant(slots_, [&](Read& read) { fetch(read); });
  merger_.end_turn(context_.env.now);
}

void Reads::describe(Health& health) const {
  latencies_.describe(health, "engine_read_seconds",
                      "From taking a read by tag to answering it, unless it waited for a record.");
  health.counter("engine_reads_total", "Reads by tag.", started_);
  health.counter("engine_local_reads_total", "Reads by tag that shared another's fetch.", merged_);
  health.counter("engine_refetches_total", "Answers from replicas that were too old to use.", refetched_);
  health.gauge("engine_reads_in_flight", "Reads by tag, blocking ones included.", slots_.size());
}

}  // namespace metalog::engine
