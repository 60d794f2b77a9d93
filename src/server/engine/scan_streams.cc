#include "server/engine/scan_streams.h"

#include <algorithm>

#include "server/engine/fetch_reply.h"

namespace metalog::engine {
namespace {

// The slowest of hundreds of shards takes tens of milliseconds. This much covers that at 2M records a second.
constexpr size_t kMaxAheadBytes = 32 * kMiB;
// Fewer shards need less, and then more of it is still in the processor's cache when it is read.
constexpr size_t kLeastAheadBytes = 8 * kMiB;
constexpr size_t kAheadBytesForAShard = 256 * kKiB;
// The horizon moves in steps, since each one costs a fetch from every shard.
constexpr uint64_t kStepsAhead = 4;
constexpr size_t kMaxIdle = 64;
constexpr Duration kIdleLife = 1s;

}  // namespace

ScanStreams::ScanStreams(const Context& context, size_t ahead_bytes)
    : context_(context),
      ahead_bytes_(ahead_bytes),
      entries_(Pool::kScans, 0),
      bulk_peers_(context.env.now, context.env.tuning),
      bulk_router_(context.env, context.feed, bulk_peers_, Router::Path::kDirect),
      bulk_{bulk_router_, bulk_peers_, {Pool::kBulkScans, static_cast<uint32_t>(context.env.random.next())}},
      usual_{context.router,
             context.env.peers,
             {Pool::kScans, static_cast<uint32_t>(context.env.random.next())}} {}

ScanStreams::Entry& ScanStreams::entry_at(Token stream) {
  Entry* entry = entries_.find(stream);
  CHECK(entry != nullptr);
  return *entry;
}

size_t ScanStreams::bytes_for(const Selection& selection, SeqNum low) const {
  constexpr size_t kFetchBytes = sizeof(Part) + sizeof(wire::Fetch);
  const ShardId shards = context_.state().shard_count();
  size_t size_bytes = 0;
  for (ShardId shard = selection.share.first_shard(shards), end = selection.share.end_shard(shards);
       shard < end; ++shard)
    size_bytes += ScanStream::strand_bytes() + (context_.seq_ranges.last_seq(shard) > low ? kFetchBytes : 0);
  return size_bytes;
}

bool ScanStreams::meets_silence(const Selection& selection, SeqNum low) const {
  return silent_.any([&](ShardId shard) {
    const ShardId shards = context_.state().shard_count();
    return shard >= selection.share.first_shard(shards) && shard < selection.share.end_shard(shards) &&
           context_.seq_ranges.last_seq(shard) > low;
  });
}

std::optional<ShardId> ScanStreams::awaited_in_vain(Token stream) {
  const std::optional<ShardId> shard = at(stream).awaited();
  return shard && silent_.has(*shard) ? shard : std::nullopt;
}

// Only a restore or an erasure changes ordered records, so otherwise it doesn't matter whose page came
// before.
Token ScanStreams::acquire(Token scan, const Caller& caller, const Selection& selection, SeqNum from) {
  const IncarnationId incarnation = context_.state().incarnations().current();
  const uint64_t erasures = context_.state().erasures().count();
  const auto idle = std::ranges::find_if(idle_, [&](Token token) {
    return at(token).position() == from && at(token).selection() == selection &&
           entry_at(token).incarnation == incarnation && entry_at(token).erasures == erasures;
  });
  if (idle == idle_.end()) {
    Entry& entry = entries_.acquire();
    entry = {.token = entry.token,
             .scan = scan,
             .client = caller.client,
             .tenant = caller.tenant,
             .incarnation = incarnation,
             .erasures = erasures};
    entry.stream.emplace(selection, from, context_.state().shard_count(), item_bytes_);
    return entry.token;
  }
  Entry& entry = entry_at(*idle);
  idle_.erase(idle);
  entries_.set_timer(entry, kNever);
  entry.scan = scan;
  entry.client = caller.client;
  entry.tenant = caller.tenant;
  continued_ += std::exchange(entry.continued, true) ? 0 : 1;
  return entry.token;
}

void ScanStreams::release(Token stream, bool may_continue) {
  Entry& entry = entry_at(stream);
  if (entry.stream->taken_bytes() > 0) item_bytes_ = entry.stream->item_bytes();
  if (!may_continue) return close(entry);
  entry.scan = 0;
  entry.has_yielded = false;
  idle_.push_back(stream);
  entries_.set_timer(entry, context_.env.now + kIdleLife);
  shed();
}

bool ScanStreams::keep_without_permit(Token stream) {
  size_t held_bytes = 0;
  entries_.for_each([&](const Entry& entry) {
    if (entry.has_yielded && entry.token != stream) held_bytes += entry.stream->held_bytes();
  });
  return entry_at(stream).has_yielded = held_bytes < ahead_bytes_;
}

// Many reads never ask for a second page, so the stream that has served least goes first.
void ScanStreams::shed() {
  size_t held_bytes = 0;
  for (const Token token : idle_) held_bytes += at(token).held_bytes();
  while (idle_.size() > kMaxIdle || (idle_.size() > 1 && held_bytes > 2 * ahead_bytes_)) {
    const Token least = std::ranges::min(idle_, {}, [&](Token token) { return at(token).taken_bytes(); });
    held_bytes -= at(least).held_bytes();
    close(entry_at(least));
  }
}

void ScanStreams::close(Entry& entry) {
  if (entry.scan == 0) std::erase(idle_, entry.token);
  continued_ -= entry.continued ? 1 : 0;
  entry.stream.reset();
  entries_.release(entry);
}

// It grows with what has been read, so a reader that stops has wasted little.
void ScanStreams::read_ahead(ScanStream& stream, uint64_t most_span) const {
  const size_t most_bytes =
      std::clamp(context_.state().shard_count() * kAheadBytesForAShard, kLeastAheadBytes, kMaxAheadBytes);
  const size_t size_bytes = std::min({2 * stream.taken_bytes(), most_bytes, ahead_bytes_ / continued_});
  const size_t records = size_bytes / stream.item_bytes();
  if (records == 0) return;
  const uint64_t full_span = stream.span_of(records);
  const uint64_t span = std::min(full_span, most_span);
  if (span > stream.open_span() + span / kStepsAhead) stream.open(span, size_bytes * span / full_span);
}

bool ScanStreams::fetch(Token stream, uint64_t most_span) {
  Entry& entry = entry_at(stream);
  entry.stream->note_trim(context_.state().trims().before);
  if (entry.continued) read_ahead(*entry.stream, most_span);
  chosen_.clear();
  const bool passed = entry.stream->choose_fetches(context_.seq_ranges, chosen_);
  Way& way = entry.stream->is_bulk() ? bulk_ : usual_;
  for (const ShardId shard : chosen_) begin_fetch(way, stream, shard);
  return passed;
}

void ScanStreams::begin_fetch(Way& way, Token stream, ShardId shard) {
  Part& part = way.parts.acquire();
  part = {part.token, stream, shard, context_.state().erasures().compacted()};
  // Otherwise a flood of scans would queue at the shards, and each would get a part of its answers in time.
  const size_t cost = kRequestCost + at(stream).read_bytes_for(shard);
  const Entry& entry = entry_at(stream);
  if (&way == &bulk_ || credits_.borrow(shard, part.loan, cost, {entry.tenant, entry.client, part.token}))
    return send(way, part);
  way.parts.set_timer(part, context_.env.now + kIdleLife);
}

void ScanStreams::end_fetch(Way& way, Part& part) {
  credits_.cancel(part.loan);
  part.page_token = 0;
  way.parts.release(part);
}

void ScanStreams::send(Way& way, Part& part, bool probes) {
  ++fetches_;
  if (&way == &bulk_) {
    context_.router.keep_direct_connections();
    bulk_silent_since_.try_emplace(part.shard, context_.env.now);
  }
  wire::Fetch request = at(part.stream).fetch_for(part.shard);
  request.tenant = entry_at(part.stream).tenant;
  probes &= request.limit_bytes > kSmallPageBytes;
  if (probes && part.page_token == 0) {
    part.page_token = part.token;
    way.parts.rename(part);
  }
  if (probes) request.limit_bytes = kProbeBytes;
  const Token token = probes || part.page_token == 0 ? part.token : part.page_token;
  way.parts.set_timer(part, way.router.fetch(request, token, part.tries));
}

// A late answer has no part any more, and doesn't name its shard.
void ScanStreams::end_silence(const Part* part, Address replica) {
  if (part != nullptr) {
    bulk_silent_since_.erase(part->shard);
  } else {
    erase_if(bulk_silent_since_,
             [&](const auto& item) { return context_.state().shard(item.first).has_replica(replica); });
  }
}

void ScanStreams::on_reply(const wire::FetchReply& reply) {
  Way& way = pool_of(reply.route.token) == Pool::kBulkScans ? bulk_ : usual_;
  if (!reply.from_disk) way.peers.answered(reply.route.replica, reply.route.sent);
  Part* part = way.parts.find(reply.route.token);
  const bool is_probes = part != nullptr && part->page_token != 0;
  if (part == nullptr) part = way.parts.find(reply.route.token, &Part::page_token);
  if (&way == &bulk_) end_silence(part, reply.route.replica);
  if (part == nullptr || part->loan.state == Loan::State::kWaiting) return;
  silent_.note_reply(part->shard, reply);
  credits_.repay(part->loan, reply.route.congested);
  Entry* entry = entries_.find(part->stream);
  if (entry == nullptr) return end_fetch(way, *part);
  if (!way.router.on_reply(reply, part->tries)) return;
  if (is_probes) {
    if (reply.status == wire::FetchStatus::kUnavailable) return;
    way.parts.rename(*part);
    part->tries.go_on_with(reply.route.replica);
    return send(way, *part);
  }
  if (may_have_outlived_erasure(reply, context_.state().erasures(), part->compacted)) {
    begin_fetch(way, part->stream, part->shard);
    return end_fetch(way, *part);
  }
  if (has_erased_data(reply, context_.state().erasures(), context_.hasher()) ||
      !entry->stream->on_answer(part->shard, reply)) {
    if (Router::may_hurry(part->tries)) send(way, *part);
    return;
  }
  cut_short_ += reply.cut_at ? 1 : 0;
  end_fetch(way, *part);
  if (!std::exchange(entry->answered, true)) answered_.push_back(entry->token);
}

void ScanStreams::on_timer(Way& way, Part& part) {
  if (entries_.find(part.stream) == nullptr) return end_fetch(way, part);
  if (part.loan.state == Loan::State::kWaiting)
    return way.parts.set_timer(part, context_.env.now + kIdleLife);
  // A firewall may let only the relays reach the replicas.
  const auto since = bulk_silent_since_.find(part.shard);
  const bool silent = since != bulk_silent_since_.end() &&
                      context_.env.now - since->second > context_.env.tuning.longest_timeout;
  if (&way == &bulk_ && silent && context_.router.relay() != Address() &&
      part.tries.answer != Tries::Answer::kQueued) {
    begin_fetch(usual_, part.stream, part.shard);
    return end_fetch(way, part);
  }
  if (!way.router.may_hedge(part.tries))
    return way.parts.set_timer(part, way.peers.next_try(part.tries.sent_at));
  ++hedges_;
  if (part.tries.answer == Tries::Answer::kNone) silent_.note_timeout(part.shard);
  send(way, part, true);
}

void ScanStreams::poll(std::vector<Token>& scans) {
  for (const Token token : answered_) {
    Entry* entry = entries_.find(token);
    if (entry == nullptr) continue;
    entry->answered = false;
    if (entry->scan != 0) {
      scans.push_back(entry->scan);
    } else if (entry->continued) {
      fetch(token, 0);
    }
  }
  answered_.clear();
  const Time now = context_.env.now;
  entries_.fire_timers(now, [&](Entry& entry) { close(entry); });
  for (Way* way : {&bulk_, &usual_}) way->parts.fire_timers(now, [&](Part& part) { on_timer(*way, part); });
  credits_.grant(usual_.parts, [&](Part& part) {
    entries_.find(part.stream) == nullptr ? end_fetch(usual_, part) : send(usual_, part);
  });
}

Time ScanStreams::next_timer() const {
  return std::min({entries_.next_timer(), bulk_.parts.next_timer(), usual_.parts.next_timer()});
}

void ScanStreams::describe(Health& health) const {
  health.gauge("engine_scan_streams", "Scans that are under way, or are kept for their next page.",
               entries_.size());
  health.counter("engine_scan_fetches_total", "Fetches sent for scans.", fetches_);
  health.counter("engine_scan_hedges_total", "Those that were sent because a replica was slow.", hedges_);
  health.counter("engine_scan_cut_short_total", "Their answers that left a part of the range for another.",
                 cut_short_);
}

}  // namespace metalog::engine
