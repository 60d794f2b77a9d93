#include "engine/scans.h"

#include <algorithm>
#include <numeric>

namespace metalog::engine {
namespace {

constexpr size_t kMinPartBytes = 16 * kKiB;
constexpr size_t kSpareWorkspaces = 4;
constexpr Duration kReadAheadLife = 100ms;

}  // namespace

Scans::Scans(const Context& context)
    : context_(context),
      slots_(Pool::kScans, 0),
      parts_(Pool::kScans, static_cast<uint32_t>(context.env.random.next())),
      fencing_(context.feed) {}

void Scans::start(const Caller& caller, const wire::Read& request) {
  ++started_;
  const Query query = Query::from(request, context_.env);
  if (claim_page_read_ahead(caller, query)) return;
  Scan& scan = slots_.acquire();
  scan = {.token = scan.token, .caller = caller, .query = query};
  context_.clients.track(scan.caller, scan.token);
  slots_.set_timer(scan, caller.deadline);
  if (!scan.query.needs_fence(context_)) return pin(scan, false);
  fencing_.add(scan.token);
}

void Scans::pin(Scan& scan, bool fenced) {
  if (const auto refusal = scan.query.pin(context_, fenced)) return refuse(scan, *refusal);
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
  scan.snapshot = scan.query.upto.value_or(context_.state().tail());
  CHECK(scan.snapshot >= scan.query.least && scan.snapshot <= context_.state().tail());
  scan.low = std::min(scan.query.after, scan.snapshot);
  scan.high = scan.snapshot;
  if (scan.query.limit == 0 || scan.low == scan.high) return finish(scan);
  if (spare_.empty()) spare_.push_back(std::make_unique<Workspace>());
  scan.space = std::move(spare_.back());
  spare_.pop_back();
  scan.space->page.clear();
  open_window(scan);
}

void Scans::open_window(Scan& scan) {
  if (scan.count == 0) scan.page_bytes = context_.clients.scan_page_bytes(scan.caller.client, item_bytes_);
  // With some room to spare a window is seldom cut short, so the next can be asked for early.
  const size_t room_bytes = (scan.page_bytes - scan.space->page.size()) * 7 / 8;
  const size_t size =
      std::min<size_t>({scan.high - scan.low, scan.query.limit - scan.count, room_bytes / item_bytes_ + 1});
  scan.window_low = scan.query.backward ? scan.high - size : scan.low;
  scan.window_high = scan.window_low + size;
  const SeqNum trimmed_before = context_.state().trims().before;
  if (scan.window_low + 1 < trimmed_before) return refuse(scan, trimmed(trimmed_before));

  const bool large = scan.space->page.size() + size * item_bytes_ > kSmallPageBytes && size > 1;
  if (large && !context_.clients.permit_large_page(scan.caller)) {
    scan.stage = Stage::kWantsPermit;
    return slots_.set_timer(scan, context_.clients.next_permit_try(scan.caller));
  }
  if (!scan.caller.large_page && !context_.clients.reserve(scan.caller, size * item_bytes_)) {
    return refuse(scan, too_busy());
  }
  scan.stage = Stage::kFetching;
  slots_.set_timer(scan, scan.caller.deadline);
  scan.space->arrived.clear();
  scan.space->places.assign(size, {});
  scan.missing = size;

  const ShardId shards = context_.state().shard_count();
  const auto may_have_some = [&](ShardId shard) {
    return context_.streaks.last_seq(shard) > scan.window_low;
  };
  scan.unanswered = 0;
  for (ShardId shard = 0; shard < shards; ++shard) scan.unanswered += may_have_some(shard) ? 1 : 0;
  // Twice an even share. If a shard has more than that, the window is cut short and another follows.
  // A shard's records come in streaks, so a page that was made smaller keeps the shares of a full one.
  const size_t shared_bytes = large ? room_bytes + (wire::kPageBytes - scan.page_bytes) : kSmallPageBytes;
  const size_t share = 2 * shared_bytes / std::max<size_t>(scan.unanswered, 2);
  given_bytes_.resize(shards);
  const size_t all_given_bytes = std::reduce(given_bytes_.begin(), given_bytes_.end(), size_t{1});
  for (ShardId shard = 0; shard < shards; ++shard) {
    if (!may_have_some(shard)) {
      given_bytes_[shard] = 0;
      continue;
    }
    Part& part = parts_.acquire();
    // A shard that lately had more than its share probably has again.
    const size_t usual = shared_bytes * given_bytes_[shard] / all_given_bytes;
    part = {part.token, &scan, shard, static_cast<uint32_t>(std::max({share, usual * 3 / 2, kMinPartBytes}))};
    scan.parts.push_back(part.token);
    fetch(part);
  }
}

void Scans::fetch(Part& part) {
  const Scan& scan = *part.scan;
  wire::Fetch request{.shard = part.shard,
                      .tag = kWholeShard,
                      .after = scan.window_low,
                      .upto = scan.window_high,
                      .min_through = std::min(scan.window_high, context_.streaks.last_seq(part.shard)),
                      .limit = static_cast<uint32_t>(scan.space->places.size()),
                      .limit_bytes = part.limit_bytes,
                      .backward = scan.query.backward};
  parts_.set_timer(part, context_.router.fetch(request, part.token, part.tries));
}

bool Scans::take_items(Scan& scan, Bytes items) {
  Workspace& space = *scan.space;
  size_t offset = space.arrived.size();
  space.arrived.append(items);
  for (Item item; !items.empty();) {
    if (!take_item(items, item) || item.seq <= scan.window_low || item.seq > scan.window_high) return false;
    Place& place =
        space.places[scan.query.backward ? scan.window_high - item.seq : item.seq - scan.window_low - 1];
    scan.missing -= place.size_bytes == 0 ? 1 : 0;
    place = {static_cast<uint32_t>(offset),
             static_cast<uint32_t>(kItemHeaderBytes + item.record.bytes.size())};
    offset += place.size_bytes;
  }
  return true;
}

void Scans::on_reply(const wire::FetchReply& reply) {
  Part* part = parts_.find(reply.route.token);
  if (part == nullptr) return;
  Scan& scan = *part->scan;
  if (!context_.router.on_reply(reply, part->tries)) return;
  // The replica may have trimmed further than this engine knows.
  if (reply.status != wire::FetchStatus::kUnavailable && scan.window_low + 1 < reply.trimmed_before) {
    return refuse(scan, trimmed(reply.trimmed_before));
  }
  const bool far_enough = reply.through >= std::min(scan.window_high, context_.streaks.last_seq(part->shard));
  if (reply.status != wire::FetchStatus::kOk || !far_enough || !take_items(scan, reply.items)) {
    if (Router::may_hurry(part->tries)) fetch(*part);
    return;
  }
  given_bytes_[part->shard] = reply.items.size();
  parts_.release(*part);
  // With every record here, a shard that hasn't answered has none, and may as well be down.
  if (--scan.unanswered == 0 || scan.missing == 0) close_window(scan);
}

void Scans::close_window(Scan& scan) {
  CHECK(scan.stage == Stage::kFetching);
  drop_parts(scan);
  Workspace& space = *scan.space;
  const size_t bytes_before = space.page.size();
  uint32_t taken = 0;
  for (const Place& place : space.places) {
    if (place.size_bytes == 0 || space.page.size() >= wire::kPageBytes) break;
    space.page.append(space.arrived.view().substr(place.offset, place.size_bytes));
    ++taken;
  }
  if (taken == 0) {
    return refuse(scan, {wire::ErrorCode::kUnavailable, "the shards' answers lack a record of this range"});
  }
  item_bytes_ = (space.page.size() - bytes_before) / taken;
  scan.count += taken;
  CHECK(taken <= scan.high - scan.low && scan.count <= scan.query.limit);
  if (scan.query.backward) {
    scan.high = scan.high - taken;
  } else {
    scan.low += taken;
  }
  // The last bit of room on a page isn't worth a round trip.
  const bool full = scan.count == scan.query.limit || space.page.size() >= scan.page_bytes * 3 / 4;
  const Scan* successor = successor_of(scan);
  const bool followed = successor != nullptr && successor->query.after == scan.low;
  if (full || followed || scan.low == scan.high) return finish(scan);
  open_window(scan);
}

void Scans::drop_parts(Scan& scan) {
  for (const Token token : scan.parts) {
    if (Part* part = parts_.find(token)) parts_.release(*part);
  }
  scan.parts.clear();
}

void Scans::finish(Scan& scan) {
  if (scan.ahead) {
    scan.stage = Stage::kReady;
    return;
  }
  records_ += scan.count;
  const SeqNum last = scan.query.backward ? scan.high + 1 : scan.low;
  const Bytes items = scan.space ? scan.space->page.view() : Bytes();
  const wire::Page page = scan.query.page(scan.caller, scan.snapshot, items, last, scan.low < scan.high);
  context_.clients.answer_page(scan.caller, page);
  read_ahead(scan, scan.low);
  close(scan);
}

Scans::Scan* Scans::successor_of(const Scan& scan) {
  Scan* successor = scan.successor == 0 ? nullptr : slots_.find(scan.successor);
  return successor != nullptr && successor->ahead ? successor : nullptr;
}

// The client is paging through a snapshot. The shards can work on the next page while this one is on its way.
void Scans::read_ahead(Scan& scan, SeqNum after) {
  if (Scan* guessed = successor_of(scan)) {
    if (guessed->query.after == after) return;
    refuse(*guessed, too_busy());
  }
  if (!scan.query.upto || scan.query.backward || !scan.caller.large_page || after >= scan.high) return;
  Caller caller{.client = scan.caller.client, .deadline = context_.env.now + kReadAheadLife};
  if (!context_.clients.reserve(caller, sizeof(Scan))) return;
  Scan& next = slots_.acquire();
  next = {.token = next.token, .caller = caller, .query = scan.query, .ahead = true};
  context_.clients.track(next.caller, next.token);
  next.query.after = after;
  scan.successor = next.token;
  ahead_.push_back(&next);
  begin(next);
}

bool Scans::claim_page_read_ahead(const Caller& caller, const Query& query) {
  const auto found = std::ranges::find_if(ahead_, [&](const Scan* scan) {
    return scan->caller.client == caller.client && scan->query.after == query.after &&
           scan->query.upto == query.upto && scan->query.limit == query.limit && !query.backward;
  });
  if (found == ahead_.end()) return false;
  Scan& scan = **found;
  ahead_.erase(found);
  scan.ahead = false;
  context_.clients.release(caller);  // The scan has reserved its own.
  scan.caller.request = caller.request;
  scan.caller.deadline = caller.deadline;
  slots_.set_timer(scan, caller.deadline);
  if (scan.stage == Stage::kFetching) read_ahead(scan, scan.window_high);
  if (scan.stage == Stage::kReady) finish(scan);
  return true;
}

void Scans::refuse(Scan& scan, const Refusal& refusal) {
  if (scan.ahead) {
    context_.clients.release(scan.caller);
  } else {
    context_.clients.refuse(scan.caller, refusal);
  }
  close(scan);
}

void Scans::close(Scan& scan) {
  if (scan.ahead) std::erase(ahead_, &scan);
  drop_parts(scan);
  if (scan.space && spare_.size() < kSpareWorkspaces) spare_.push_back(std::move(scan.space));
  scan.space.reset();
  slots_.release(scan);
}

void Scans::on_timer(Scan& scan) {
  if (scan.stage == Stage::kWaiting) return begin(scan);
  if (context_.env.now < scan.caller.deadline) return open_window(scan);
  std::string awaited = scan.stage == Stage::kFencing ? "the sequencers" : "other large reads";
  for (const Token token : scan.parts) {
    if (const Part* part = parts_.find(token)) awaited = text("shard ", part->shard);
  }
  refuse(scan, context_.timed_out(awaited));
}

void Scans::abandon(Token first_token, const std::optional<Refusal>& refusal) {
  Scan& scan = slots_.renamed_from(first_token);
  context_.clients.abandon(scan.caller, scan.ahead ? std::nullopt : refusal);
  close(scan);
}

void Scans::poll() {
  const Time now = context_.env.now;
  if (!waiting_.empty() && context_.state().tail() > woken_at_) {
    for (const Token token : std::exchange(waiting_, {})) {
      if (Scan* scan = slots_.find(token); scan != nullptr && scan->stage == Stage::kWaiting) begin(*scan);
    }
  }
  fencing_.drain(slots_, [&](Scan& scan) { pin(scan, true); });
  slots_.fire_timers(now, [&](Scan& scan) { on_timer(scan); });
  parts_.fire_timers(now, [&](Part& part) {
    if (context_.router.may_hedge(part.tries)) return fetch(part);
    parts_.set_timer(part, context_.env.peers.next_try(part.tries.sent_at));
  });
}

void Scans::describe(Health& health) const {
  health.counter("engine_scans_total", "Reads of the whole log or of its tail.", started_);
  health.counter("engine_scanned_records_total", "Records that those reads returned.", records_);
}

}  // namespace metalog::engine
