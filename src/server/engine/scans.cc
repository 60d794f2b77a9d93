#include "server/engine/scans.h"

#include <algorithm>

#include "server/engine/foreign_notes.h"

namespace metalog::engine {
namespace {

constexpr size_t kSparePages = 4;
constexpr Duration kLongestSearch = 200ms;
// How often a scan looks whether it waits for a silent shard.
constexpr Duration kReviewInterval = 200ms;
constexpr Duration kRest = 1s;
// A page that is filled to this needs no permit, even with its last record.
constexpr size_t kPageBytesInSilence = kSmallPageBytes / 2;

}  // namespace

Scans::Scans(const Context& context, RollCall& roll_call, size_t ahead_bytes)
    : context_(context),
      roll_call_(roll_call),
      slots_(Pool::kScans, 0),
      streams_(context, ahead_bytes),
      barrier_queue_(context.feed) {}

void Scans::start(Caller caller, const wire::Scan& request) {
  Query query;
  query.reset(request.read, caller, context_.env);
  if (!context_.clients.admit(caller, request.prefix.size())) return;
  ++started_;
  Scan& scan = slots_.acquire();
  scan = {.token = scan.token,
          .caller = caller,
          .query = query,
          .selection = {request.read.backward, std::string(request.prefix), request.share, request.batches}};
  context_.clients.track(scan.caller, scan.token);
  slots_.set_timer(scan, caller.deadline);
  if (query.needs_barrier(context_)) return barrier_queue_.add(scan.token);
  if (!query.must_hear_of_erasures()) return pin(scan);
  const BarrierTicket ticket = context_.feed.request_barrier();
  barrier_queue_.add(scan.token, ticket);
  scan.round = roll_call_.join(ticket, caller.deadline);
}

void Scans::on_roll_call() {
  slots_.for_each([&](Scan& scan) {
    if (roll_call_.has_passed(scan.round)) pin(scan);
  });
}

void Scans::pin(Scan& scan) {
  if (scan.stage != Stage::kAwaitsBarrier) return;
  const SeqNum tail = context_.state().tail();
  scan.query.pin(tail, context_.feed.barrier_tail()) ? begin_or_wait(scan)
                                                     : refuse(scan, scan.query.beyond(tail));
}

void Scans::begin_or_wait(Scan& scan) {
  if (scan.query.after < context_.state().tail() || !scan.query.waits(context_.env.now)) return begin(scan);
  scan.stage = Stage::kWaiting;
  slots_.set_timer(scan, scan.query.wait_until);
  if (waiting_.size() > 2 * slots_.size()) {
    std::erase_if(waiting_, [&](Token token) { return slots_.find(token) == nullptr; });
  }
  waiting_.push_back(scan.token);
  woken_at_ = context_.state().tail();
}

void Scans::begin(Scan& scan) {
  if (scan.caller.blocking) scan.query.renew_deadline(scan.caller, context_.env.now);
  scan.snapshot = scan.query.upto.value_or(context_.state().tail());
  CHECK(scan.snapshot >= scan.query.least && scan.snapshot <= context_.state().tail());
  const SeqNum low = std::min(scan.query.after, scan.snapshot);
  const SeqNum from = scan.query.backward ? scan.snapshot : low;
  scan.end = scan.query.backward ? low : scan.snapshot;
  if (scan.query.limit == 0 || from == scan.end) {
    const SeqNum last = scan.query.backward ? from + 1 : from;
    context_.clients.answer_page(scan.caller,
                                 scan.query.page(scan.caller, scan.snapshot, {}, last, from != scan.end));
    return close(scan);
  }
  scan.stream_bytes = streams_.bytes_for(scan.selection, low);
  if (!context_.clients.reserve(scan.caller, scan.stream_bytes)) return refuse(scan, too_busy());
  scan.stream = streams_.acquire(scan.token, scan.caller, scan.selection, from);
  const Time now = context_.env.now;
  scan.answer_by = scan.selection.takes_all()
                       ? kNever
                       : now + std::min<Duration>(kLongestSearch, (scan.caller.deadline - now) / 2);
  if (!spare_pages_.empty()) {
    scan.page = std::move(spare_pages_.back());
    spare_pages_.pop_back();
  }
  advance(scan);
}

void Scans::advance(Scan& scan) {
  ScanStream& stream = streams_.at(scan.stream);
  stream.note_trim(context_.state().trims().before);
  if (scan.count == 0 && !scan.caller.large_page)
    scan.page_bytes = meets_silence(scan)
                          ? kPageBytesInSilence
                          : context_.clients.scan_page_bytes(scan.caller.client, stream.item_bytes());
  for (;;) {
    const uint64_t left = stream.span_to(scan.end);
    // The last bit of room on a page isn't worth a round trip.
    const size_t enough_bytes = stream.open_span() == 0 ? scan.page_bytes * 3 / 4 : scan.page_bytes;
    if (left == 0 || scan.count == scan.query.limit || scan.page.size() >= enough_bytes) return finish(scan);
    if (stream.kept_span() == 0) return refuse(scan, trimmed(stream.trimmed_before()));

    const size_t room_bytes = (scan.page_bytes - scan.page.size()) * 7 / 8;
    const size_t records =
        std::min<size_t>({left, scan.query.limit - scan.count, room_bytes / stream.item_bytes() + 1});
    const size_t size_bytes = records * stream.item_bytes();
    if (!make_room(scan, records, size_bytes)) return;
    const size_t full_bytes = scan.caller.large_page ? scan.page_bytes : kSmallPageBytes;
    scan.count += stream.take(scan.page, left, scan.query.limit - scan.count, full_bytes);
    if (stream.span_to(scan.end) < left) {
      if (context_.env.now >= scan.answer_by) return finish(scan);
      continue;
    }

    if (stream.open_span() == 0) stream.open(std::min(left, stream.span_of(records)), size_bytes);
    if (streams_.fetch(scan.stream, left)) continue;
    if (stream.awaited()) return;
    return refuse(scan, {wire::ErrorCode::kUnavailable, "the shards' answers lack a record of this range"});
  }
}

bool Scans::make_room(Scan& scan, size_t records, size_t size_bytes) {
  const size_t expected_bytes = scan.page.size() + size_bytes;
  const bool large = expected_bytes > kSmallPageBytes && scan.count + records > 1;
  if (large && !context_.clients.permit_large_page(scan.caller)) {
    scan.stage = Stage::kWantsPermit;
    slots_.set_timer(scan, context_.clients.next_permit_try(scan.caller));
    return false;
  }
  if (!scan.caller.large_page && expected_bytes > scan.reserved_bytes &&
      !context_.clients.reserve(scan.caller,
                                expected_bytes - std::exchange(scan.reserved_bytes, expected_bytes))) {
    refuse(scan, too_busy());
    return false;
  }
  scan.stage = Stage::kFetching;
  slots_.set_timer(scan, std::min(scan.caller.deadline, context_.env.now + kReviewInterval));
  return true;
}

void Scans::finish(Scan& scan) {
  const ScanStream& stream = streams_.at(scan.stream);
  const uint64_t left = stream.span_to(scan.end);
  if (scan.count == 0 && left == 0 && scan.query.waits(context_.env.now)) return wait_again(scan);
  const SeqNum last = scan.query.backward ? stream.position() + 1 : stream.position();
  records_ += scan.count;
  if (may_meet_foreign_data(scan.selection.prefix, context_.env, scan.caller.client))
    scan.page = without_foreign_data(scan.page.view(), context_.env, scan.caller.client);
  context_.clients.answer_page(scan.caller,
                               scan.query.page(scan.caller, scan.snapshot, scan.page.view(), last, left > 0));
  // The shards can work on the next pages while this one is on its way.
  if (left > 0) streams_.fetch(scan.stream, left);
  streams_.release(std::exchange(scan.stream, 0), left > 0);
  close(scan);
}

// The new records were all for other readers. This one may wait for hours, so it holds nothing meanwhile.
void Scans::wait_again(Scan& scan) {
  drop_stream(scan);
  scan.query.after = scan.snapshot;
  begin_or_wait(scan);
}

// One that waits for a silent shard must keep neither a permit nor scarce memory from the others.
void Scans::review(Scan& scan) {
  if (scan.caller.large_page && meets_silence(scan)) return yield_permit(scan);
  const bool may_shed = context_.clients.is_short_of_memory() && !scan.caller.blocking;
  const std::optional<ShardId> silent = may_shed ? streams_.awaited_in_vain(scan.stream) : std::nullopt;
  if (!silent) return advance(scan);
  if (scan.count > 0) return finish(scan);
  drop_stream(scan);
  scan.stage = Stage::kResting;
  scan.awaited = *silent;
  slots_.set_timer(scan, std::min(scan.caller.deadline, context_.env.now + kRest));
}

// If memory is still short, even the bare requests may be too many.
void Scans::end_rest(Scan& scan) {
  const bool is_stuck = context_.clients.is_short_of_memory() && meets_silence(scan);
  if (!is_stuck && context_.env.now < scan.caller.deadline) return begin(scan);
  context_.clients.put_off(scan.caller, scan.awaited, false);
  close(scan);
}

// It answers with what it has, or else waits for the shard with a small page.
void Scans::yield_permit(Scan& scan) {
  if (scan.count > 0) return finish(scan);
  // The shard may only be slow, with its answer on the way.
  if (streams_.keep_without_permit(scan.stream)) {
    context_.clients.return_permit(scan.caller);
    return advance(scan);
  }
  drop_stream(scan);
  begin(scan);
}

void Scans::drop_stream(Scan& scan) {
  streams_.release(std::exchange(scan.stream, 0), false);
  give_back(scan.page);
  context_.clients.return_permit(scan.caller);
  context_.clients.unreserve(scan.caller, scan.stream_bytes + std::exchange(scan.reserved_bytes, 0));
}

void Scans::give_back(Buffer& page) {
  page.clear();
  if (page.capacity() > 0 && spare_pages_.size() < kSparePages) spare_pages_.push_back(std::move(page));
  page = Buffer();
}

void Scans::refuse(Scan& scan, const Refusal& refusal) {
  context_.clients.refuse(scan.caller, refusal);
  close(scan);
}

void Scans::close(Scan& scan) {
  if (scan.stream != 0) streams_.release(scan.stream, false);
  give_back(scan.page);
  slots_.release(scan);
}

void Scans::on_timer(Scan& scan) {
  if (scan.stage == Stage::kWaiting) return begin(scan);
  if (scan.stage == Stage::kResting) return end_rest(scan);
  if (context_.env.now < scan.caller.deadline) return review(scan);
  std::string awaited = scan.stage == Stage::kAwaitsBarrier ? "the sequencers" : "other large reads";
  if (scan.stage == Stage::kFetching) {
    if (const auto shard = streams_.at(scan.stream).awaited()) awaited = text("shard ", *shard);
  }
  refuse(scan, context_.timed_out(awaited));
}

void Scans::abandon(Token token, const std::optional<Refusal>& refusal) {
  Scan& scan = slots_.in_slot_of(token);
  context_.clients.abandon(scan.caller, refusal);
  close(scan);
}

void Scans::refuse_sleepers() {
  const Refusal refusal = vigil_.refusal();
  for (const Token token : std::exchange(waiting_, {})) {
    if (Scan* scan = slots_.find(token); scan != nullptr && scan->stage == Stage::kWaiting)
      refuse(*scan, refusal);
  }
}

void Scans::poll() {
  if (!waiting_.empty() && context_.state().tail() > woken_at_) {
    for (const Token token : std::exchange(waiting_, {})) {
      if (Scan* scan = slots_.find(token); scan != nullptr && scan->stage == Stage::kWaiting) begin(*scan);
    }
  }
  if (vigil_.has_lost_touch()) refuse_sleepers();
  barrier_queue_.drain(slots_, [&](Scan& scan) { pin(scan); });
  streams_.poll(answered_);
  for (const Token token : answered_) {
    if (Scan* scan = slots_.find(token); scan != nullptr && scan->stage == Stage::kFetching) advance(*scan);
  }
  answered_.clear();
  slots_.fire_timers(context_.env.now, [&](Scan& scan) { on_timer(scan); });
}

void Scans::describe(Health& health) const {
  health.counter("engine_scans_total", "Reads of the whole log or of its tail.", started_);
  health.counter("engine_scanned_records_total", "Records that those reads returned.", records_);
  streams_.describe(health);
}

}  // namespace metalog::engine
