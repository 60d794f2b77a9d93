#include "server/objects/queue.h"

#include <charconv>

#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/wire/record.h"

namespace metalog::objects {
namespace {

using client::Page;
using enum OpenJob::Phase;

// These bound a round's memory and time.
constexpr size_t kMostJobsInARound = 256;
constexpr Duration kGivingUpGap = 250ms;

OpenJob* find(QueueValue& value, uint64_t seq) {
  const auto found = std::ranges::lower_bound(value.open, seq, {}, &OpenJob::seq);
  return found != value.open.end() && found->seq == seq ? &*found : nullptr;
}

void end_delivery(OpenJob& job, uint64_t due_ms) {
  job.phase = job.is_last_delivery ? kDying : kWaiting;
  job.ms = job.is_last_delivery ? 0 : due_ms;
}

// An acknowledgement counts even after its lease, since the work is done. Repeats do nothing.
Reply<Answer> settle_job(QueueValue& value, const Settle& settle, uint64_t unix_ms) {
  OpenJob* job = find(value, settle.receipt.seq);
  const bool is_leased =
      job != nullptr && job->phase == kLeased && job->deliveries == settle.receipt.delivery;
  const uint64_t ms = settle.time.count();
  switch (settle.action) {
    case Settle::Action::kAck:
      if (job != nullptr && job->phase != kDying && job->deliveries >= settle.receipt.delivery)
        value.open.erase(value.open.begin() + (job - value.open.data()));
      break;
    case Settle::Action::kRetry:
      if (is_leased) end_delivery(*job, ms == 0 ? 0 : unix_ms + ms);
      break;
    case Settle::Action::kExtend:
      if (!is_leased) return conflict("the lease has ended, and the job may have gone to another consumer");
      job->ms = ms;
      ++job->renewals;
      break;
  }
  return Answer{200, "{}"};
}

// Anyone with the right may have appended anything to the tag, and that mustn't spoil other jobs' answer.
std::string body_of(const client::Record& item) {
  const Bytes body = json::View::of(item.data)["body"].spelling();
  return fault_in_value("", body) ? json::quoted(item.data.substr(0, kMaxValueBytes / 8)) : std::string(body);
}

// A dead letter's record has its job's number as the request ID, since the job's own ID may be used again.
std::string id_of(const client::Record& item) {
  const std::string original = json::View::of(item.data)["id"].text();
  return json::quoted(original.empty() ? item.id : Bytes(original).substr(0, kMaxIdBytes));
}

}  // namespace

std::optional<Receipt> Receipt::parse(Bytes text) {
  Receipt receipt;
  const char* dash = std::from_chars(text.begin(), text.end(), receipt.seq).ptr;
  if (dash != text.end()) std::from_chars(dash + 1, text.end(), receipt.delivery);
  return receipt.text() == text && receipt.delivery > 0 ? std::optional(receipt) : std::nullopt;
}

std::string Receipt::text() const { return std::to_string(seq) + "-" + std::to_string(delivery); }

std::string item_for(Bytes body, Milliseconds delay) {
  if (delay == 0ms) return R"({"body":)" + std::string(body) + "}";
  return text(R"({"delay_ms":)", delay.count(), R"(,"body":)", body, '}');
}

Time Queue::observe(const QueueValue& value) {
  const Time time = now();
  Time due = kNever;
  std::map<LeaseId, Time> before = std::exchange(expiries_, {});
  for (const OpenJob& job : value.open) {
    if (job.phase == kDying) due = time;
    if (job.phase != kLeased) continue;
    expiries_.insert(before.extract(lease_of(job)));
    const Time expiry = time + Milliseconds(static_cast<uint32_t>(job.ms));
    due = std::min(due, expiries_.try_emplace(lease_of(job), expiry).first->second);
  }
  first_needed_ = value.open.empty() ? value.cursor + 1 : value.open.front().seq;
  if (given_up_before_ == 0) given_up_before_ = first_needed_;  // Whoever got so far has seen to that.
  if (time >= next_giving_up_ && !giving_up_.is_running()) {
    next_giving_up_ = time + kGivingUpGap;
    giving_up_ = give_up_items();
  }
  return due;
}

Task<Reply<Done>> Queue::reduce(QueueValue& value, const Snapshot& snapshot, const Round& round) {
  const auto out_of_order = std::ranges::adjacent_find(value.open, std::greater_equal(), &OpenJob::seq);
  if (out_of_order != value.open.end() || (!value.open.empty() && value.open.back().seq > value.cursor))
    co_return invalid(text("record ", snapshot.seq, " is malformed"));
  tail_ = snapshot.tail;
  // First, since only a job that the log has as dying can't be acknowledged or extended any more.
  const Reply<Done> buried = co_await bury(value);
  if (!buried) co_return buried;
  size_t wanted = 0;
  for (Waiter* waiter : round) {
    if (waiter->call->has_ended()) continue;
    if (const auto* settle = std::get_if<Settle>(&waiter->request)) {
      waiter->decide(settle_job(value, *settle, world_.timers.unix_ms()));
    } else {
      wanted += std::get<Take>(waiter->request).most;
    }
  }
  const Time time = now();
  for (OpenJob& job : value.open) {
    const auto expiry = expiries_.find(lease_of(job));
    if (job.phase == kLeased && expiry != expiries_.end() && expiry->second <= time) end_delivery(job, 0);
  }
  const Reply<Ready> ready = co_await find_ready(value, std::min(wanted, kMostJobsInARound));
  if (!ready) co_return ready.error();
  deliver(value, *ready, round);
  co_return Done();
}

Task<Reply<Queue::Ready>> Queue::fetch(QueueValue& value, OpenJob::Phase phase, size_t most) {
  std::map<uint64_t, Task<Reply<Page>>> reads;
  const uint64_t unix_ms = world_.timers.unix_ms();
  for (const OpenJob& job : value.open) {
    if (job.phase == phase && (phase == kDying || job.ms <= unix_ms) && reads.size() < most)
      reads[job.seq] = world_.read({.tag = items_, .after = job.seq - 1, .limit = 1});
  }
  Ready ready;
  for (const auto& read : reads) {
    const Reply<Page> page = co_await read.second;
    if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
    if (page && !page->empty() && page->begin()->seq == read.first) {
      ready.items[read.first] = *page->begin();
    } else {
      std::erase_if(value.open, [&](const OpenJob& job) { return job.seq == read.first; });
    }
  }
  co_return ready;
}

Task<Reply<Done>> Queue::bury(QueueValue& value) {
  const Reply<Ready> dying = co_await fetch(value, kDying, kMostJobsInARound);
  if (!dying) co_return dying.error();
  const std::string tag = items_of(dead_letters_of(cell_.tag()));
  std::map<uint64_t, Task<Reply<client::Appended>>> appends;
  for (const auto& [seq, item] : dying->items) {
    const std::string data = text(R"({"id":)", id_of(item), R"(,"body":)", body_of(item), '}');
    const std::string id = std::to_string(seq);
    const client::Batch::Entry entry{data, id};
    appends[seq] = world_.append({.tag = tag, .entries = {&entry, 1}, .hold = client::Hold::kHold});
  }
  for (const auto& append : appends) {
    const Reply<client::Appended> appended = co_await append.second;
    // After `trimmed` it was there, and has been consumed or erased.
    const bool was_there = failed_with(appended, ErrorCode::kTrimmed) && !appended.error().retry;
    if (!appended && !was_there) co_return appended.error();
    std::erase_if(value.open, [&](const OpenJob& job) { return job.seq == append.first; });
  }
  if (!appends.empty()) on_dead_letter_();
  co_return Done();
}

Task<Reply<Queue::Ready>> Queue::find_ready(QueueValue& value, size_t wanted) {
  const Reply<Ready> due_again = co_await fetch(value, kWaiting, wanted);
  if (!due_again) co_return due_again;
  Ready ready = *due_again;
  // A run of delayed jobs is passed in ever longer steps.
  for (size_t delayed = 0; ready.items.size() < wanted && value.open.size() < kMaxOpenJobs;) {
    const size_t limit = std::min(wanted - ready.items.size() + delayed, kMaxOpenJobs - value.open.size());
    const client::Read read{.tag = items_, .after = value.cursor, .limit = static_cast<uint32_t>(limit)};
    const Reply<Page> page = co_await world_.read(read);
    if (failed_with(page, ErrorCode::kTrimmed) && page.error().seq > value.cursor + 1) {
      value.cursor = page.error().seq - 1;
      continue;
    }
    if (!page) co_return page.error();
    for (const client::Record& item : *page) {
      const uint64_t delay_ms = json::View::of(item.data)["delay_ms"].count();
      value.open.push_back({.seq = item.seq, .ms = delay_ms == 0 ? 0 : item.time_ms + delay_ms});
      value.cursor = item.seq;
      ++value.passed;
      value.open.back().ms <= world_.timers.unix_ms() ? void(ready.items[item.seq] = item) : void(++delayed);
    }
    if (!page->more) break;
  }
  ready.has_more = ready.items.size() >= kMostJobsInARound;
  co_return ready;
}

void Queue::deliver(QueueValue& value, Ready ready, const Round& round) {
  for (Waiter* waiter : round) {
    const auto* take = std::get_if<Take>(&waiter->request);
    if (take == nullptr || waiter->call->has_ended()) continue;
    if (ready.items.empty() && (ready.has_more || now() < waiter->call->wait_until)) continue;
    std::string body = R"({"jobs":[)";
    for (size_t count = 0; count < take->most && !ready.items.empty(); ++count) {
      const client::Record item = ready.items.extract(ready.items.begin()).mapped();
      OpenJob& job = *find(value, item.seq);
      const uint32_t delivery = job.deliveries + 1;
      job = {item.seq, kLeased,
             delivery, delivery >= take->attempts,
             0,        static_cast<uint64_t>(take->lease.count())};
      body += text(count == 0 ? "" : ",", R"({"receipt":")", Receipt{item.seq, delivery}.text(), R"(","id":)",
                   id_of(item), R"(,"attempt":)", delivery, R"(,"body":)", body_of(item), '}');
    }
    waiter->decide(Answer{200, body + "]}"});
  }
  if (ready.has_more) note_news();
}

void Queue::on_waiting(const QueueValue& value) {
  if (value.open.size() < kMaxOpenJobs) watch(watching_items_, items_, value.cursor);
  const uint64_t unix_ms = world_.timers.unix_ms();
  for (const OpenJob& job : value.open) {
    if (job.phase != kWaiting) continue;
    const Milliseconds left(std::min<uint64_t>(job.ms - std::min(job.ms, unix_ms), UINT32_MAX));
    round_due_ = std::min(round_due_, now() + left);
  }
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
  const Reply<std::string> released = co_await world_.give_up(items_, before, std::max(tail_, before - 1));
  if (released) given_up_before_ = std::max(given_up_before_, before);
  co_return Done();
}

}  // namespace metalog::objects
