#include "server/objects/queue.h"

#include <charconv>

#include "common/base/check.h"
#include "common/base/joined.h"
#include "common/base/json_view.h"
#include "common/wire/record.h"
#include "server/objects/lease_marks.h"
#include "server/objects/parking.h"

namespace metalog::objects {
namespace {

using enum OpenJob::Phase;

constexpr Duration kGivingBackTimeout = 60s;
constexpr Duration kBurialPause = 1s;
constexpr Duration kParkingPause = 1s;

void end_delivery(OpenJob& job, uint64_t due_ms) {
  job.phase = job.is_last_delivery ? kDying : kWaiting;
  job.ms = job.is_last_delivery ? 0 : due_ms;
}

void give_back(OpenJob& job) { job = {job.seq, kWaiting, job.deliveries, job.attempts - 1}; }

LeaseId lease_of(const OpenJob& job) { return {job.seq, job.deliveries, job.renewals}; }

enum class Acknowledged { kDone, kDead, kGone };

// It counts even after its lease, since the work is done, unless the job has died.
Acknowledged acknowledge(QueueLanes& value, Receipt receipt) {
  const OpenJob* job = value.find(receipt.seq);
  if (job == nullptr) return Acknowledged::kGone;
  if (job->phase == kDying) return Acknowledged::kDead;
  if (job->deliveries >= receipt.delivery) value.drop(receipt.seq);
  return Acknowledged::kDone;
}

Answer acknowledge(QueueLanes& value, const AckMany& acks) {
  Unacknowledged left;
  for (const Receipt& receipt : acks.receipts) {
    const Acknowledged result = acknowledge(value, receipt);
    if (result != Acknowledged::kDone)
      (result == Acknowledged::kDead ? left.dead : left.gone).push_back(receipt);
  }
  return {kJobIsGone, encoded(left)};
}

std::span<const Receipt> acknowledged_by(const QueueRequest& request) {
  if (const auto* acks = std::get_if<AckMany>(&request)) return acks->receipts;
  const auto& settle = std::get<Settle>(request);
  return {&settle.receipt, settle.action == Settle::Action::kAck ? 1U : 0U};
}

}  // namespace

// Repeats do nothing.
Reply<Answer> Queue::settle_job(QueueLanes& value, const Settle& settle) const {
  OpenJob* job = value.find(settle.receipt.seq);
  const bool is_leased =
      job != nullptr && job->phase == kLeased && job->deliveries == settle.receipt.delivery;
  const uint64_t ms = settle.time.count();
  switch (settle.action) {
    case Settle::Action::kAck: {
      const Acknowledged result = acknowledge(value, settle.receipt);
      if (result == Acknowledged::kGone) return Answer{kJobIsGone, ""};
      if (result == Acknowledged::kDead) return has_died();
      break;
    }
    case Settle::Action::kRetry:
      if (is_leased) end_delivery(*job, ms == 0 ? 0 : world_.timers.unix_ms() + ms);
      break;
    case Settle::Action::kGiveBack:
      if (is_leased) give_back(*job);
      break;
    case Settle::Action::kExtend:
      if (!is_leased) return conflict("the lease has ended, and the job may have gone to another consumer");
      job->ms = renewed_ms(*expiries_, lease_of(*job), job->ms, now(), settle.time);
      ++job->renewals;
      break;
  }
  return Answer{200, "{}"};
}

std::optional<Receipt> Receipt::parse(Bytes text) {
  Receipt receipt;
  const char* dash = std::from_chars(text.begin(), text.end(), receipt.seq).ptr;
  if (dash != text.end()) std::from_chars(dash + 1, text.end(), receipt.delivery);
  return receipt.text() == text && receipt.seq > 0 && receipt.delivery > 0 ? std::optional(receipt)
                                                                           : std::nullopt;
}

std::string Receipt::text() const { return joined(seq, "-", delivery); }

void Queue::take_back(const Answer& answer) {
  json::View::of(answer.body)["jobs"].for_each_element([&](const json::View& job) {
    const Settle settle{Receipt::parse(job["receipt"].text()).value_or(Receipt()), Settle::Action::kGiveBack};
    add(settle, std::make_shared<Call>(world_.timers, 0s, kGivingBackTimeout, [](const auto& /*reply*/) {}));
  });
}

Time Queue::observe(const QueueLanes& value) {
  const Time time = now();
  first_needed_ = value.first_needed();
  if (given_up_before_ == 0) given_up_before_ = first_needed_;  // Whoever got so far has seen to that.
  if (time >= next_giving_up_ && !giving_up_.is_running()) {
    next_giving_up_ = time + kTidyingGap;
    giving_up_ = give_up_items();
  }
  Time due = kNever;
  has_unburied_ = false;
  Expiries before = std::exchange(*expiries_, {});
  std::set<uint64_t> buried = std::exchange(buried_, {});
  for (const Lane& lane : value.lanes) {
    for (const OpenJob& job : lane.jobs.open) {
      if (job.phase == kDying) has_unburied_ |= !buried_.insert(buried.extract(job.seq)).inserted;
      if (job.phase != kLeased) continue;
      expiries_->insert(before.extract(lease_of(job)));
      const Time expiry = time + Milliseconds(static_cast<uint32_t>(job.ms));
      due = std::min(due, expiries_->try_emplace(lease_of(job), expiry).first->second);
    }
  }
  if (!buried_.empty()) return time;
  return has_unburied_
             ? std::min(due, burying_.is_running() ? time + kBurialPause : std::max(time, next_burial_))
             : due;
}

Task<Reply<Done>> Queue::reduce(QueueLanes& value, const Snapshot& snapshot, const Round& round) {
  // First, since only a job that the log has as dying can't be acknowledged or extended any more.
  for (const uint64_t seq : buried_) value.drop(seq);
  if (has_unburied_ && !burying_.is_running() && now() >= next_burial_) burying_ = bury(value);
  reclaim_leases(value, snapshot, round);
  size_t wanted = 0;
  for (Waiter* waiter : round) {
    if (waiter->call->has_ended()) continue;
    if (const auto* take = std::get_if<Take>(&waiter->request)) {
      wanted += take->most;
      continue;
    }
    const Reply<Done> found = co_await unpark_acknowledged(value, acknowledged_by(waiter->request));
    if (!found) waiter->call->fail(found.error());
    if (waiter->call->has_ended()) continue;
    const auto* settle = std::get_if<Settle>(&waiter->request);
    waiter->decide(settle != nullptr ? settle_job(value, *settle)
                                     : acknowledge(value, std::get<AckMany>(waiter->request)));
  }
  for (Lane& lane : value.lanes) end_expired_leases(lane.jobs);
  if (wanted > 0 && snapshot.value.empty()) {
    const Reply<uint64_t> deleted = co_await deleted_upto(snapshot);
    if (!deleted) co_return deleted.error();
    for (Lane& lane : value.lanes) lane.jobs.cursor = *deleted;
  }
  if (!round.empty()) {
    const Reply<Done> arranged = co_await arrange_parked_jobs(value, wanted > 0);
    if (!arranged) co_return arranged;
  }
  Reply<Items::Found> ready = co_await find_ready(value, wanted);
  if (!ready) co_return ready.error();
  read_upto_ = ready->read_upto == UINT64_MAX ? 0 : ready->read_upto;
  deliver(value, take_value(ready), round);
  co_return Done();
}

// A client takes only its latest attempt's answer, and it has a new `upto` only if it still waited then. So
// the jobs of an attempt with a lower one have reached nobody. With the same one this attempt may be the
// stray.
void Queue::reclaim_leases(QueueLanes& value, const Snapshot& snapshot, const Round& round) {
  std::multimap<uint64_t, Waiter*> takers;  // By the marks of their attempts.
  std::map<uint64_t, Waiter*> repeaters;    // By those of their first attempts, which had no `upto`.
  for (Waiter* waiter : round) {
    const Call& call = *waiter->call;
    if (!std::holds_alternative<Take>(waiter->request) || call.has_ended() || !waiter->is_dated()) continue;
    takers.emplace(lease_mark_of(call), waiter);
    if (call.date.upto > 0U) repeaters.emplace(lease_mark_of(call, 0), waiter);
  }
  if (takers.empty()) return;
  for (Lane& lane : value.lanes) {
    for (OpenJob& job : lane.jobs.open) {
      if (job.phase != kLeased) continue;
      const uint64_t mark = lease_mark_of(job);
      const auto next = takers.lower_bound(mark);
      if (next != takers.end() && next->first == mark) {
        next->second->goes_on_elsewhere = true;
        next->second->call->fail(dispatcher::needs_new_date(std::max(snapshot.tail, snapshot.seq)));
      } else if (repeaters.contains(mark) || (next != takers.end() && next->second->call->date.upto > 0U &&
                                              next->first - mark <= kMostMarkDistance)) {
        give_back(job);
      }
    }
  }
}

Task<Reply<Done>> Queue::unpark_acknowledged(QueueLanes& value, std::span<const Receipt> receipts) {
  for (const Receipt& receipt : receipts) {
    if (const OpenJob* job = value.find(receipt.seq); job != nullptr && job->phase != kParked) continue;
    for (Lane& lane : value.lanes) {
      const Reply<Done> unparked = co_await unpark_job(world_, items_.tag(), lane, receipt.seq);
      if (!unparked) co_return unparked;
    }
  }
  co_return Done();
}

Task<Reply<Done>> Queue::arrange_parked_jobs(QueueLanes& value, bool has_takers) {
  for (Lane& lane : value.lanes) {
    co_await make_room(lane);
    if (!has_takers) continue;
    const Reply<Done> unparked = co_await unpark_due_jobs(world_, items_.tag(), lane);
    if (!unparked) co_return unparked;
    co_await make_room(lane);
  }
  co_return Done();
}

// The items may have no room for a list. The queue must then go on as it is, since that is how they get some.
Task<Done> Queue::make_room(Lane& lane) {
  if (lane.room() > 0 || now() < next_parking_ || world_.cluster_version() < kThirdClusterVersion)
    co_return Done();
  const Reply<Done> parked = co_await park_jobs(world_, items_.tag(), lane);
  if (!parked) next_parking_ = now() + kParkingPause;
  co_return Done();
}

// A deleted value may have had any earlier item as done, so those go with it. If the queue has only just got
// that value instead, this round's append fails.
Task<Reply<uint64_t>> Queue::deleted_upto(const Snapshot& empty) {
  const Reply<uint64_t> released = co_await find_released_value(world_, items_.tag());
  if (!released) co_return released;
  const uint64_t known = std::max(*released, last_value_->seq());
  const uint64_t at_most = cell_.lost_upto() != 0 ? cell_.lost_upto() : empty.seq;
  if (known >= at_most) co_return known;
  client::Read read{.tag = items_.tag(), .after = known, .limit = 1};
  Reply<client::Page> page = co_await world_.read(read);
  while (failed_with(page, ErrorCode::kTrimmed) && page.error().seq > read.after + 1) {
    read.after = page.error().seq - 1;
    page = co_await world_.read(read);
  }
  if (!page) co_return page.error();
  if (!page->empty() && page->begin()->seq <= at_most) {
    // Another engine may have seen a later value, and then gives up its items at its next measurement.
    const Time until = now() + kMeasuringPeriod + 1s;
    while (now() < until) co_await sleep_until(until);
  }
  co_return known;
}

Task<Reply<Items::Found>> Queue::find_ready(QueueLanes& value, size_t wanted) {
  Items::Found ready;
  if (wanted == 0) co_return ready;
  ready.read_upto = UINT64_MAX;
  value.merge();
  // The lane without delays goes first, and mostly has enough. The others then only keep up with it, on its
  // pages, since jobs go out oldest first.
  Items::Reading reading;
  std::vector<Task<Reply<Items::Found>>> searches;
  searches.reserve(value.lanes.size());
  searches.push_back(items_.find_ready(value.lanes[0], wanted, reading));
  for (size_t index = 0; index < searches.size(); ++index) {
    Reply<Items::Found> found = co_await std::move(searches[index]);
    if (!found) co_return found;
    if (index == 0 && found->has_enough) reading.upto = value.lanes[0].jobs.cursor;
    while (searches.size() < value.lanes.size())
      searches.push_back(items_.find_ready(value.lanes[searches.size()], wanted, reading));
    if (value.lanes[index].room() > 0) ready.read_upto = std::min(ready.read_upto, found->read_upto);
    ready.has_more |= found->has_more;
    ready.items.merge(take_value(found).items);
  }
  const Reply<bool> has_split = co_await split_a_full_lane(value);
  if (!has_split) co_return has_split.error();
  ready.has_more |= *has_split;
  // An erasure may have come since the items were read, and have closed their jobs.
  std::erase_if(ready.items, [&](const auto& item) { return value.find(item.first) == nullptr; });
  co_return ready;
}

Task<Reply<bool>> Queue::split_a_full_lane(QueueLanes& value) {
  for (size_t index = 1; index < value.lanes.size(); ++index) {
    if (value.lanes[index].room() > 0) continue;
    std::vector<OpenJob>& open = value.lanes[index].jobs.open;
    const uint64_t last = open.back().seq;
    const Reply<std::optional<client::Record>> found = co_await read_item(world_, items_.tag(), last);
    if (!found) co_return found.error();
    const std::optional<client::Record>& newest = *found;
    if (newest && value.split(index, delay_ms_of(*newest))) co_return true;
    // They are erased, and would keep their places until they were due. A list may have later jobs too.
    const auto is_erased = [&](const OpenJob& job) { return !may_reach_past(job, last); };
    if (!newest && std::erase_if(open, is_erased) > 0) co_return true;
  }
  co_return false;
}

// It runs beside the rounds, since the dead letters' tag may have no room, or no shard.
Task<Done> Queue::bury(QueueLanes value) {
  const auto on_buried = [this](uint64_t seq) {
    buried_.insert(seq);
    on_dead_letter_(cell_.tag());
    note_news();
  };
  std::vector<Task<bool>> burials;
  burials.reserve(value.lanes.size());
  for (Lane& lane : value.lanes) burials.push_back(items_.bury(lane.jobs, on_buried));
  for (const Task<bool>& burial : burials) {
    const bool has_all = co_await burial;
    if (!has_all) next_burial_ = now() + kBurialPause;
  }
  note_news();
  co_return Done();
}

void Queue::end_expired_leases(LaneValue& value) {
  const Time time = now();
  for (OpenJob& job : value.open) {
    const auto expiry = expiries_->find(lease_of(job));
    if (job.phase == kLeased && expiry != expiries_->end() && expiry->second <= time) end_delivery(job, 0);
  }
}

void Queue::deliver(QueueLanes& value, Items::Found ready, const Round& round) {
  size_t records = 1;  // Of the round's append: the value, and one for each call that gets a lease.
  for (Waiter* waiter : round) {
    if (records == kMaxAppendRecords) return note_news();
    const auto* take = std::get_if<Take>(&waiter->request);
    if (take == nullptr || waiter->call->has_ended()) continue;
    if (ready.items.empty() && (ready.has_more || now() < waiter->call->wait_until)) continue;
    waiter->gets_lease = !ready.items.empty();
    records += waiter->gets_lease ? 1 : 0;
    std::string body = R"({"jobs":[)";
    for (size_t count = 0; count < take->most && !ready.items.empty(); ++count) {
      const client::Record item = ready.items.extract(ready.items.begin()).mapped();
      OpenJob* const open = value.find(item.seq);
      CHECK(open != nullptr);
      OpenJob& job = *open;
      const uint32_t delivery = job.deliveries + 1;
      const uint32_t attempt = job.attempts + 1;
      job = {item.seq,
             kLeased,
             delivery,
             attempt,
             attempt >= take->attempts,
             0,
             static_cast<uint64_t>(take->lease.count())};
      if (waiter->is_dated()) set_lease_mark(job, lease_mark_of(*waiter->call));
      append_all(body, {count == 0 ? "" : ",", R"({"receipt":")", Receipt{item.seq, delivery}.text(),
                        R"(","attempt":)", attempt, ","});
      append_job(body, item);
      body += '}';
    }
    waiter->decide(Answer{200, std::move(body += "]}")});
  }
  if (ready.has_more) note_news();
}

void Queue::on_waiting(const QueueLanes& value) {
  uint64_t cursor = UINT64_MAX;
  uint64_t due_ms = UINT64_MAX;
  for (const Lane& lane : value.lanes) {
    if (lane.room() > 0) cursor = std::min(cursor, lane.jobs.cursor);
    for (const OpenJob& job : lane.jobs.open)
      due_ms = std::min(due_ms, job.phase == kWaiting || can_unpark(lane, job) ? job.ms : UINT64_MAX);
  }
  if (cursor != UINT64_MAX) watch(watching_items_, items_.tag(), std::max(cursor, read_upto_));
  const uint64_t left_ms = due_ms - std::min(due_ms, world_.timers.unix_ms());
  round_due_ = std::min(round_due_, now() + Milliseconds(std::min<uint64_t>(left_ms, UINT32_MAX)));
}

Task<Done> Queue::tidy() {
  const Task<Done> items = give_up_items();
  co_await cell_.tidy();
  co_await items;
  co_return Done();
}

Task<Done> Queue::give_up_items() {
  const uint64_t before = first_needed_;
  if (before <= given_up_before_) co_return Done();
  const Reply<std::string> released =
      co_await world_.give_up(items_.tag(), before, std::max(tail_, before - 1));
  if (released) given_up_before_ = std::max(given_up_before_, before);
  co_return Done();
}

}  // namespace metalog::objects
