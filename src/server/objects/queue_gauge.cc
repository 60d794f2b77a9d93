#include "server/objects/queue_gauge.h"

namespace metalog::objects {
namespace {

constexpr Duration kKeptWhenEmpty = 10min;

}  // namespace

void QueueGauge::ask(CallPtr call) {
  askers_.push_back(std::move(call));
  wake();
}

Task<Done> QueueGauge::run() {
  const bool is_kept = sizes_ != nullptr;
  for (bool goes_on = true; goes_on || !askers_.empty();) {
    const std::vector<CallPtr> askers = std::exchange(askers_, {});
    const Reply<QueueSize> size = co_await measure();
    for (const CallPtr& call : askers) {
      if (!size) {
        call->fail(size.error());
        continue;
      }
      call->answer(Answer{200, text(R"({"depth":)", size->depth, R"(,"leased":)", size->leased,
                                    R"(,"delayed":)", size->delayed, R"(,"oldest_age_ms":)",
                                    size->oldest_age_ms(world_.timers.unix_ms()), '}')});
    }
    if (size && is_kept) sizes_->set(cell_.tag(), *size);
    goes_on = is_kept && (may_have_jobs(size) || now() < used_at_ + kKeptWhenEmpty);
    if (goes_on && askers_.empty()) co_await sleep_until(now() + kMeasuringPeriod);
  }
  if (is_kept) sizes_->set(cell_.tag(), std::nullopt);
  co_return Done();
}

Task<Reply<QueueSize>> QueueGauge::measure() {
  const uint64_t earlier_value = last_value_->seq();
  const Reply<Snapshot> snapshot = co_await cell_.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<QueueLanes> value = value_in<QueueLanes>(*snapshot);
  if (!value) co_return value.error();
  QueueSize size;
  if (!snapshot->value.empty()) {
    last_value_->note(snapshot->seq);
  } else if (earlier_value > deleted_upto_ && sizes_ != nullptr && !giving_up_.is_running()) {
    giving_up_ = give_up_deleted_jobs(earlier_value);
  }
  if (snapshot->value.empty() && !has_sought_notes_ && sizes_ != nullptr) {
    const Reply<uint64_t> released = co_await find_released_value(world_, items_);
    if (!released) co_return released.error();
    last_value_->note(*released);
  }
  has_sought_notes_ = snapshot->value.empty();
  std::map<DelayRange, Count> before = std::exchange(counts_, {});
  for (const Lane& lane : value->lanes) counts_.insert(before.extract(lane.delays));
  for (const Lane& lane : value->lanes) {
    const Reply<Done> added = co_await add_lane(counts_[lane.delays], lane, size);
    if (!added) co_return added.error();
  }
  co_return size;
}

// To other engines they would be a new queue's. If this fails, the next measurement tries again.
Task<Done> QueueGauge::give_up_deleted_jobs(uint64_t upto) {
  const Reply<client::Page> tail = co_await world_.read(client::Read::tail());
  if (!tail) co_return Done();
  const Reply<std::string> released = co_await world_.give_up(items_, upto + 1, tail->upto);
  if (released) deleted_upto_ = upto;
  co_return Done();
}

Task<Reply<Done>> QueueGauge::add_lane(Count& count, const Lane& lane, QueueSize& size) {
  const LaneValue& value = lane.jobs;
  const uint64_t unix_ms = world_.timers.unix_ms();
  // It stops before the lane's oldest job that hasn't been erased.
  uint64_t gone_upto = value.open.empty() ? value.cursor : value.open.front().seq - 1;
  gone_upto = std::max(gone_upto, count.gone_upto);
  std::optional<uint64_t> due_ms;
  for (uint32_t limit = 1; !due_ms; limit = std::min(2 * limit, 1000U)) {
    const client::Read read{.tag = items_, .after = gone_upto, .limit = limit};
    const Reply<client::Page> page = co_await world_.read(read);
    if (failed_with(page, ErrorCode::kTrimmed) && page.error().seq > gone_upto + 1) {
      gone_upto = page.error().seq - 1;
      continue;
    }
    if (!page) co_return page.error();
    for (const client::Record& item : *page) {
      if (lane.has_job(item.seq, delay_ms_of(item))) due_ms = due_ms_of(item, unix_ms);
      if (due_ms) break;
      gone_upto = item.seq;
    }
    if (!page->more) break;
  }
  count.gone_upto = gone_upto;
  if (!due_ms) co_return Done();
  const Reply<uint64_t> backlog = co_await count_backlog(count, lane);
  if (!backlog) co_return backlog.error();
  if (lane.delays.least_ms > 0) {
    const Reply<uint64_t> open_due_ms = co_await earliest_open_due_ms(count, value);
    if (!open_due_ms) co_return open_due_ms.error();
    due_ms = std::min({*due_ms, *open_due_ms, count.earliest.due_ms().value_or(UINT64_MAX)});
  }
  if (size.oldest_time_ms == 0 || *due_ms < size.oldest_time_ms) size.oldest_time_ms = *due_ms;
  size.depth += *backlog;
  size.delayed += std::min(*backlog, count.not_due(value, unix_ms));
  for (const OpenJob& job : value.open) {
    if (job.seq <= gone_upto) continue;
    size.depth += job.count();
    size.leased += job.phase == OpenJob::Phase::kLeased ? 1 : 0;
    const bool waits = job.phase == OpenJob::Phase::kWaiting || job.phase == OpenJob::Phase::kParked;
    size.delayed += waits && job.ms > unix_ms ? job.count() : 0;
  }
  co_return Done();
}

// A job that was passed before it was due is still open, and counts as such.
uint64_t QueueGauge::Count::not_due(const LaneValue& value, uint64_t unix_ms) {
  due.drop_due(unix_ms);
  const uint64_t opened = std::ranges::count_if(value.open, [&](const OpenJob& job) {
    return job.seq > began && job.phase == OpenJob::Phase::kWaiting && job.deliveries == 0 &&
           DueCounts::is_later(job.ms, unix_ms);
  });
  return due.later() - std::min(due.later(), opened);
}

// A job's entry has its first due time only until it is delivered. Of those that were, one item is read.
Task<Reply<uint64_t>> QueueGauge::earliest_open_due_ms(const Count& count, const LaneValue& value) const {
  uint64_t due_ms = UINT64_MAX;
  std::optional<uint64_t> first_delivered;
  for (const OpenJob& job : value.open) {
    if (job.seq <= count.gone_upto) continue;
    if (job.phase == OpenJob::Phase::kWaiting && job.deliveries == 0) {
      due_ms = std::min(due_ms, job.ms);
    } else if (!first_delivered) {
      first_delivered = job.seq;
    }
  }
  if (!first_delivered) co_return due_ms;
  const Reply<std::optional<client::Record>> found = co_await read_item(world_, items_, *first_delivered);
  if (!found) co_return found.error();
  const std::optional<client::Record>& item = *found;
  co_return item ? std::min(due_ms, due_ms_of(*item, world_.timers.unix_ms())) : due_ms;
}

Task<Reply<uint64_t>> QueueGauge::count_backlog(Count& count, const Lane& lane) {
  const LaneValue& value = lane.jobs;
  // The earlier count holds only while its first item is there: an erasure takes items that are never passed.
  const client::Read probe{.tag = items_, .after = count.from, .limit = 1};
  const Reply<client::Page> first = co_await world_.read(probe);
  count.from = std::max(value.cursor, count.gone_upto);
  count.earliest.drop_upto(count.from);
  if (!first || count.from >= count.upto || value.passed > count.passed_by_then ||
      count.earliest.is_used_up() || count.due.is_used_up(world_.timers.unix_ms())) {
    count.earliest = {};
    count.due = {};
    count.began = count.upto = count.from;
    count.passed_by_then = value.passed;
  }
  for (bool more = true; more;) {
    const client::Read read{.tag = items_, .after = count.upto};
    const Reply<client::Page> page = co_await world_.read(read);
    if (failed_with(page, ErrorCode::kTrimmed))
      co_return Error{.retry = true, .message = "the queue lost items while they were being counted"};
    if (!page) co_return page.error();
    for (const client::Record& item : *page) {
      count.upto = item.seq;
      if (!lane.delays.has(delay_ms_of(item))) continue;
      ++count.passed_by_then;
      if (lane.delays.least_ms == 0) continue;
      const uint64_t unix_ms = world_.timers.unix_ms();
      const uint64_t due_ms = due_ms_of(item, unix_ms);
      count.earliest.add(item.seq, due_ms);
      if (DueCounts::is_later(due_ms, unix_ms)) count.due.add(due_ms);
    }
    more = page->more;
  }
  co_return count.passed_by_then - value.passed;
}

}  // namespace metalog::objects
