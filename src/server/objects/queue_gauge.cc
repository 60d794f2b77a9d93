#include "server/objects/queue_gauge.h"

namespace metalog::objects {
namespace {

constexpr Duration kPeriod = 5s;
constexpr Duration kKeptWhenEmpty = 10min;

}  // namespace

void QueueGauge::ask(CallPtr call) {
  askers_.push_back(std::move(call));
  wake();
}

Task<Done> QueueGauge::run() {
  const bool is_kept = ++world_.gauges <= kMostKept;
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
    if (size) sizes_.set(cell_.tag(), *size);
    const bool may_have_jobs = size ? size->depth > 0 : size.error().retry;
    goes_on = is_kept && (may_have_jobs || now() < used_at_ + kKeptWhenEmpty);
    if (goes_on && askers_.empty()) co_await sleep_until(now() + kPeriod);
  }
  sizes_.set(cell_.tag(), std::nullopt);
  --world_.gauges;
  co_return Done();
}

Task<Reply<QueueSize>> QueueGauge::measure() {
  const Reply<Snapshot> snapshot = co_await cell_.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<QueueValue> value = value_in<QueueValue>(*snapshot);
  if (!value) co_return value.error();
  QueueSize size;
  uint64_t lost_upto = 0;
  for (uint64_t after = value->open.empty() ? value->cursor : value->open.front().seq - 1;;) {
    const client::Read read{.tag = items_, .after = after, .limit = 1};
    const Reply<client::Page> page = co_await world_.read(read);
    if (page && !page->empty()) size.oldest_time_ms = page->begin()->time_ms;
    if (page) break;
    if (!failed_with(page, ErrorCode::kTrimmed) || page.error().seq <= after + 1) co_return page.error();
    lost_upto = after = page.error().seq - 1;
  }
  const Reply<uint64_t> backlog = co_await count_backlog(*value, lost_upto);
  if (!backlog) co_return backlog.error();
  size.depth = *backlog;
  for (const OpenJob& job : value->open) {
    if (job.seq <= lost_upto) continue;
    ++size.depth;
    size.leased += job.phase == OpenJob::Phase::kLeased ? 1 : 0;
    size.delayed += job.phase == OpenJob::Phase::kWaiting && job.ms > world_.timers.unix_ms() ? 1 : 0;
  }
  co_return size;
}

Task<Reply<uint64_t>> QueueGauge::count_backlog(const QueueValue& value, uint64_t lost_upto) {
  // The earlier count holds only if consumers have passed its items one by one, and no erasure has taken any.
  const client::Read probe{.tag = items_, .after = counted_from_, .limit = 1};
  const Reply<client::Page> first = co_await world_.read(probe);
  const uint64_t from = std::max(value.cursor, lost_upto);
  if (!first || from >= counted_upto_ || from < counted_from_ || value.passed > passed_by_then_) {
    counted_upto_ = from;
    passed_by_then_ = value.passed;
  }
  counted_from_ = from;
  for (bool more = true; more;) {
    const client::Read read{.tag = items_, .after = counted_upto_};
    const Reply<client::Page> page = co_await world_.read(read);
    if (failed_with(page, ErrorCode::kTrimmed))
      co_return Error{.retry = true, .message = "the queue lost items while they were being counted"};
    if (!page) co_return page.error();
    for (const client::Record& item : *page) counted_upto_ = item.seq;
    passed_by_then_ += page->size();
    more = page->more;
  }
  co_return passed_by_then_ - value.passed;
}

}  // namespace metalog::objects
