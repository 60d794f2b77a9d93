#include "client/multiplexer.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <random>

#include "client/answers.h"
#include "common/base/backoff.h"
#include "common/base/check.h"
#include "common/base/text.h"
#include "common/wire/conflict.h"

namespace metalog::client {
namespace {

constexpr size_t kKeptBufferBytes = 8 * kKiB;
// Moving the horizon means looking at every operation, so it moves at least this far.
constexpr Duration kHorizonStep = 250ms;

// Few enough that their requests are still in the cache when they are launched.
constexpr size_t kMostQueued = 16;
constexpr size_t kCallerStateBytes = 6 * kCacheLineBytes;

SeqNum reach_of(const Page& page) { return SeqNum(page.upto); }
SeqNum reach_of(const Appended& appended) { return SeqNum(appended.seq); }
SeqNum reach_of(const HeldPage& page) {
  return SeqNum(page.tags.empty() ? 0 : std::ranges::max(page.tags, {}, &HeldTag::first).first);
}
SeqNum reach_of(const Erased& erased) { return SeqNum(erased.upto); }
SeqNum reach_of(const Date& date) { return SeqNum(date.tail); }
SeqNum reach_of(const ApiAnswer& answer) { return SeqNum(answer.reach); }
SeqNum reach_of(const auto& /*other*/) { return {}; }

void call(const AnyCallback& done, const Error& error) {
  std::visit([&](const auto& callback) { callback(error); }, done);
}

template <class T>
void call(const Callback<T>& done, T&& value) {
  done(std::forward<T>(value));
}

}  // namespace

std::shared_ptr<Multiplexer> Multiplexer::make(boost::asio::io_context& context, Options options) {
  auto multiplexer = std::make_shared<Multiplexer>(context, std::move(options));
  auto engines = Engines::make(context, multiplexer->options_, multiplexer, multiplexer->clock_,
                               multiplexer->random_.next());
  if (engines) {
    multiplexer->engines_ = std::move(*engines);
  } else {
    multiplexer->bad_options_ = engines.failure().message;
  }
  return multiplexer;
}

Multiplexer::Multiplexer(boost::asio::io_context& context, Options options)
    : context_(context),
      options_(std::move(options)),
      random_(std::random_device()()),
      clock_(context, [this] { on_alarm(); }),
      fork_watch_(context, [this] { on_fork(); }) {
  options_.timeout = std::clamp(options_.timeout, Milliseconds::zero(), Milliseconds(INT32_MAX));
}

void Multiplexer::close() {
  fork_watch_.check();
  closed_ = true;
  if (engines_) engines_->close();
}

void Multiplexer::abort() {
  for (size_t slot = 0; slot < operations_.size(); ++slot) {
    if (operations_[slot].stage != Stage::kFree) give_up(operations_[slot], "the client was closed");
  }
  withdraw_given_up();
}

// The session may be halfway through its other calls, or through the answers of one read. So a callback's
// exception leaves the loop from a handler of its own.
void Multiplexer::call_back(const auto& done, auto&& result) {
  try {
    call(done, std::forward<decltype(result)>(result));
  } catch (...) {
    const std::exception_ptr thrown = std::current_exception();
    if (!thrown) throw;  // The thread is being cancelled.
    fork_watch_.check();
    ++posted_;
    boost::asio::post(context_, [self = shared_from_this(), thrown] {
      --self->posted_;
      std::rethrow_exception(thrown);
    });
  }
  fork_watch_.check();
}

void Multiplexer::refuse(Error error, AnyCallback done) {
  ++posted_;
  boost::asio::post(context_, [self = shared_from_this(), error = std::move(error), done = std::move(done)] {
    --self->posted_;
    if (!self->closed_) call(done, error);
  });
}

void Multiplexer::add_slot() {
  free_slots_.push_back(&operations_.add());
  free_slots_.back()->number = operations_.size() - 1;
}

Error Multiplexer::refusal_of(Operation& spare) {
  spare.request = {};
  if (!engines_) return {.code = ErrorCode::kInvalid, .message = bad_options_};
  return {.code = ErrorCode::kOverloaded, .retry = true, .message = "the client has too much pending"};
}

void Multiplexer::admit(Operation& operation) {
  CHECK(&operation == free_slots_.back());
  free_slots_.pop_back();
  pending_bytes_ += operation.request.message.size();
  operation.follows = std::exchange(is_answering_, false);
  operation.stage = Stage::kQueued;
  operation.deadline = kNever;
  queued_.push_back(&operation);
  // With few operations pending, another round of the loop would cost more than the readings that it saves.
  if (queued_.size() >= kMostQueued || under_way() <= kMostQueued) return launch_queued();
  if (std::exchange(launch_is_posted_, true)) return;
  boost::asio::post(context_, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->launch_is_posted_ = false;
    self->flush();
  });
}

// The clock is read after the calls, so that no timeout ends early, whatever the caller did between them.
[[gnu::flatten]] void Multiplexer::launch_queued() {
  if (queued_.empty() || closed_) return;
  const Time now = clock_.read();
  for (Operation* operation : queued_) {
    // An abort or a fork has ended it.
    if (operation->stage != Stage::kQueued) continue;
    const Request& request = operation->request;
    operation->began = clock_.real();
    operation->wait_until = clock_.real() + request.wait;
    operation->deadline = now + request.wait + request.timeout.value_or(options_.timeout);
    if (operation->deadline < horizon_) watch_deadline(*operation);
    const bool goes = (backlog_.empty() && window_.has_room()) || request.wait > Duration::zero() ||
                      (operation->follows && backlog_.take_pass());
    goes ? send(*operation, now) : hold_back(*operation, now);
  }
  queued_.clear();
}

void Multiplexer::watch_deadline(const Operation& operation) {
  horizon_ = std::min(horizon_, std::max(operation.deadline, clock_.last_read() + kHorizonStep));
  if (operation.deadline < horizon_)
    deadlines_.push({operation.deadline, static_cast<uint32_t>(operation.number)});
  clock_.ring_towards(operation.deadline);
}

void Multiplexer::hold_back(Operation& operation, Time now) {
  operation.stage = Stage::kInBacklog;
  operation.renumber();
  backlog_.add(operation.number, now, operation.deadline);
  ring_for_waiting();
}

// A blocking read is no work while it waits.
void Multiplexer::send(Operation& operation, Time now) {
  CHECK(!operation.in_window);
  operation.in_window = operation.request.wait == Duration::zero();
  if (operation.in_window) window_.enter();
  attempt(operation, 0, now);
}

void Multiplexer::repeat(Operation& operation, Time now) {
  ++retries_;
  attempt(operation, engines_->next_after(operation.engine, operation.sent_at), now);
}

// They move in a later turn, so the calls that follow from this turn's answers get their places first.
void Multiplexer::ring_for_waiting() {
  if (!backlog_.empty())
    clock_.ring_by(window_.has_room() ? clock_.last_read()
                                      : std::max(window_.grows_by(), clock_.last_read()));
  if (!refused_.empty()) clock_.ring_by(std::max(retry_budget_.next(), clock_.last_read()));
}

void Multiplexer::send_waiting(Time now) {
  while (!resting_.empty() && resting_.top().at <= now) {
    Operation* operation = find(resting_.top().number, Stage::kResting);
    resting_.pop();
    if (operation == nullptr || now >= operation->deadline) continue;
    const bool needs_budget = operation->last_error->code == ErrorCode::kOverloaded && operation->in_window;
    needs_budget ? refused_.push_back(operation->number) : repeat(*operation, now);
  }
  for (; !refused_.empty(); refused_.pop_front()) {
    Operation* operation = find(refused_.front(), Stage::kResting);
    if (operation == nullptr || now >= operation->deadline) continue;
    if (!retry_budget_.take(now)) break;
    repeat(*operation, now);
  }
  window_.on_time(now);
  while (const std::optional<uint64_t> number = backlog_.take_next(now)) {
    if (Operation* operation = find(*number, Stage::kInBacklog)) send(*operation, now);
  }
}

void Multiplexer::release(Operation& operation) {
  if (std::exchange(operation.in_window, false)) window_.leave();
  ring_for_waiting();
  pending_bytes_ -= operation.request.message.size();
  if (operation.request.message.capacity() > kKeptBufferBytes) operation.request.message = {};
  operation.stage = Stage::kFree;
  operation.maybe_applied = false;
  operation.since = {};
  operation.failures = 0;
  operation.last_error.reset();
  free_slots_.push_back(&operation);
}

Multiplexer::Operation* Multiplexer::find(uint64_t number, Stage stage) {
  const auto slot = static_cast<uint32_t>(number);
  if (closed_ || slot >= operations_.size()) return nullptr;
  Operation& operation = operations_[slot];
  return operation.number == number && operation.stage == stage ? &operation : nullptr;
}

void Multiplexer::attempt(Operation& operation, size_t first_engine, Time now) {
  operation.renumber();
  const size_t engine = engines_->choose(first_engine, now);
  if (engine == engines_->size()) return rest(operation, engines_->last_failure());
  operation.stage = Stage::kInFlight;
  operation.engine = engine;
  operation.sent_at = now;
  const Request& request = operation.request;
  if (request.needs_date && !request.needs_tail && operation.since == SeqNum())
    set_date(operation, dates_.date(clock_.real()));
  const Duration wait = std::max(operation.wait_until - clock_.real(), Duration::zero());
  operation.request.write_attempt(engines_->output_for_request(engine, now, operation.request.message.size()),
                                  operation.number, attempt_timeout(operation, now + wait),
                                  std::chrono::ceil<Milliseconds>(wait), operation.since);
}

void Multiplexer::set_date(Operation& operation, SeqNum since) {
  CHECK(operation.may_be_dated(since));
  if (!operation.in_doubt()) {
    operation.maybe_applied = false;
    operation.tail_seen = SeqNum(mark().seq);
  }
  operation.since = since;
}

// A little short of the deadline, so that the engine's own account of a failure arrives in time. If there are
// other engines it is shorter still, in case this one is cut off from the cluster. But the log may only be
// slow, so after three failures it gets as long as the call has been trying.
Milliseconds Multiplexer::attempt_timeout(const Operation& operation, Time from) const {
  Duration timeout = operation.deadline - from;
  timeout -= std::min<Duration>(timeout / 10, 50ms);
  if (options_.retry && engines_->size() > 1 && options_.silence_limit < 1h) {
    const Duration tried = operation.failures > 2 ? clock_.real() - operation.wait_until : Duration();
    timeout =
        std::min(timeout, std::max<Duration>(doubled(options_.silence_limit, operation.failures, 2), tried));
  }
  return std::max(std::chrono::ceil<Milliseconds>(timeout), Milliseconds(1));
}

void Multiplexer::rest(Operation& operation, const Error& error) {
  const Duration first = error.code == ErrorCode::kUnavailable ? 5ms : 20ms;
  const Time from =
      std::max(clock_.read(), error.code == ErrorCode::kOverloaded ? window_.crowded_until() : Time());
  const Time at = from + backoff(random_, first, operation.failures++);
  if (error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kDiskFull) {
    refusal_ = error;
    refused_until_ = std::max(refused_until_, at + 1s);
  }
  operation.stage = Stage::kResting;
  operation.last_error = std::make_unique<Error>(error);
  resting_.push({at, operation.number});
  clock_.ring_by(at);
}

// With thousands of operations pending, cache misses are most of an answer's cost. So while earlier answers
// are handled, this fetches an answer's slot, and a few answers later what the slot points to.
void Multiplexer::expect(const Message& answer) {
  uint32_t slot = 0;
  if (Bytes body = answer.body; !take(body, slot) || slot >= operations_.size()) return;
  prefetch_memory(&operations_[slot], sizeof(Operation));
  const Operation* fetched =
      std::exchange(expected_[expected_count_++ % expected_.size()], &operations_[slot]);
  if (fetched == nullptr) return;
  prefetch_memory(fetched->request.message.view().data(), 2 * kCacheLineBytes);
  // A callback's first word is usually the caller's `this`. If it isn't, the prefetch does no harm.
  prefetch_memory(load<const void*>(reinterpret_cast<const char*>(&fetched->done)), kCallerStateBytes);
}

[[gnu::flatten]] bool Multiplexer::on_answer(size_t engine, uint64_t request, const Message& answer) {
  Operation* operation = find(request, Stage::kInFlight);
  if (operation == nullptr || operation->engine != engine) {
    engines_->note_reach(engine, answer);
    return true;
  }
  if (answer.type == wire::Page::kType && std::holds_alternative<Callback<Page>>(operation->done))
    return succeed(*operation, page_of(answer));
  if (answer.type == wire::DatedAppended::kType &&
      std::holds_alternative<Callback<Appended>>(operation->done)) {
    const auto dated = answer.as<wire::DatedAppended>();
    if (!dated) return false;
    return succeed(*operation, std::optional(Appended{dated->seq.value, dated->duplicate}));
  }
  return on_rare_answer(*operation, answer);
}

bool Multiplexer::on_rare_answer(Operation& operation, const Message& answer) {
  if (const auto message = answer.as<wire::Error>()) {
    engines_->note_reach(operation.engine, answer);
    on_error(operation, error_of(*message));
    return true;
  }
  if (const auto conflict = answer.as<wire::Conflict>()) {
    const SeqNum last = conflict->error.seq;
    const auto missing = page_of(wire::Page{.upto = last, .next = last, .items = conflict->items});
    if (!missing) return false;
    engines_->note_reach(operation.engine, last);
    Error error = error_of(conflict->error);
    error.missing = missing->owned();
    on_error(operation, error);
    return true;
  }
  if (operation.request.needs_tail) {
    const auto page = answer.as<wire::Page>();
    if (page) on_tail(operation, page->upto);
    return page.has_value();
  }
  if (std::holds_alternative<Callback<Page>>(operation.done)) return false;
  if (std::holds_alternative<Callback<Appended>>(operation.done))
    return succeed(operation, appended_of(answer));
  if (std::holds_alternative<Callback<HeldPage>>(operation.done))
    return succeed(operation, held_page_of(answer));
  if (std::holds_alternative<Callback<Erased>>(operation.done))
    return succeed(operation, erased_of(answer, operation.request.upto));
  if (std::holds_alternative<Callback<Date>>(operation.done)) return succeed(operation, date_of(answer));
  if (std::holds_alternative<Callback<ApiAnswer>>(operation.done))
    return succeed(operation, api_answer_of(answer));
  return succeed(operation, result_of(answer));
}

void Multiplexer::on_error(Operation& operation, const Error& error) {
  const Request& request = operation.request;
  const SeqNum seq(error.seq);
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded)
    engines_->note_refused(operation.engine, operation.sent_at, error.code, request.wait > Duration());
  operation.maybe_applied |= error.outcome == Outcome::kUnknown;
  if (request.is_call && request.needs_date && dates_call_anew(operation, error)) return;
  // The caller of a releasing append still waits, so the hold that overtook it is no later than the call.
  if (error.code == ErrorCode::kConflict && request.needs_date && request.upto_at != 0 && seq > request.upto)
    return on_tail(operation, seq);
  // A call's other `trimmed` may be of a read, and name an erasure's number in place of the trim point.
  const bool is_of_date = request.needs_date && (!request.is_call || error.retry);
  if (error.code != ErrorCode::kTrimmed || !is_of_date || seq <= operation.since)
    return on_failed_attempt(operation, error);
  const Time now = clock_.read();
  dates_.renew(seq, clock_.real());
  const bool is_young = operation.since == SeqNum() || clock_.real() - operation.began < Dates::kRedatingTime;
  if (!error.retry || !is_young || !operation.may_be_dated(seq)) return on_failed_attempt(operation, error);
  set_date(operation, seq);
  attempt(operation, operation.engine, now);
}

bool Multiplexer::dates_call_anew(Operation& operation, const Error& error) {
  if (error.code != ErrorCode::kConflict || !error.retry ||
      !operation.request.take_new_upto(SeqNum(error.seq)))
    return false;
  // Its caller still waits, so all that has happened so far is no later than the call.
  operation.tail_seen = SeqNum(error.seq);
  operation.began = kNever;  // From now on `upto` bounds its date, and no clock.
  attempt(operation, operation.engine, clock_.read());
  return true;
}

void Multiplexer::note_served(const Operation& operation) {
  if (operation.request.needs_storage) engines_->note_served(operation.engine);
  const SeqNum point = engines_->trim_point_of(operation.engine);
  if (point != SeqNum()) dates_.renew(point, clock_.real());
}

void Multiplexer::on_tail(Operation& operation, SeqNum tail) {
  engines_->note_reach(operation.engine, tail);
  operation.maybe_applied = operation.in_doubt();
  if (auto error = operation.request.set_upto(tail)) return fail(operation, std::move(*error));
  attempt(operation, operation.engine, clock_.read());
}

template <class T>
bool Multiplexer::succeed(Operation& operation, std::optional<T>&& value) {
  if (!value) return false;
  engines_->note_reach(operation.engine, reach_of(*value));
  if (operation.request.needs_quorum) note_served(operation);
  window_.on_answer(operation.sent_at, clock_.last_read());
  retry_budget_.on_answer(operation.failures > 0);
  is_answering_ = operation.in_window;
  const Callback<T> done = std::get<Callback<T>>(std::move(operation.done));
  release(operation);
  call_back(done, std::move(*value));
  if (std::exchange(is_answering_, false)) backlog_.on_end_of_chain();
  return true;
}

void Multiplexer::on_lost(size_t engine, const Error& error) {
  // Callbacks may start operations on a new connection to the same engine, and those aren't lost.
  std::vector<uint64_t> lost;
  operations_.for_each([&](const Operation& operation) {
    if (operation.stage == Stage::kInFlight && operation.engine == engine) lost.push_back(operation.number);
  });
  for (const uint64_t number : lost) {
    if (Operation* operation = find(number, Stage::kInFlight)) on_failed_attempt(*operation, error);
  }
  withdraw_given_up();
}

void Multiplexer::on_failed_attempt(Operation& operation, const Error& error) {
  operation.maybe_applied |= error.outcome == Outcome::kUnknown;
  // With the same date, a retry would meet the same trim, or the same record.
  const bool is_outdated = error.code == ErrorCode::kTrimmed || error.code == ErrorCode::kConflict ||
                           (operation.request.is_passed && error.seq != 0);
  if (error.retry && options_.retry && !is_outdated) return rest(operation, error);
  fail(operation, error);
}

void Multiplexer::on_alarm() {
  const auto self = shared_from_this();
  const Time now = clock_.read();
  expire(now);
  send_waiting(now);
  if (closed_) return;
  engines_->watch();
  if (under_way() == 0) {
    horizon_ = kNever;
    deadlines_ = {};
  }
  clock_.ring_towards(deadlines_.empty() ? horizon_ : deadlines_.top().at);
  if (!resting_.empty()) clock_.ring_by(resting_.top().at);
  if (!refused_.empty()) clock_.ring_by(retry_budget_.next());
  if (!backlog_.empty()) clock_.ring_by(window_.grows_by());
}

// The parent goes on with what is pending, so here its outcome is unknown.
void Multiplexer::on_fork() {
  if (engines_) engines_->close();
  operations_.for_each([&](Operation& operation) {
    if (operation.stage == Stage::kFree) return;
    const Outcome outcome = operation.request.changes_log ? Outcome::kUnknown : Outcome::kNotApplied;
    refuse({.outcome = outcome, .retry = true, .message = "the call began before a fork"},
           std::move(operation.done));
    release(operation);
  });
}

void Multiplexer::expire(Time now) {
  if (now >= horizon_) {
    horizon_ = kNever;
    operations_.for_each([&](const Operation& operation) {
      if (operation.stage != Stage::kFree && operation.deadline < horizon_) watch_deadline(operation);
    });
  }
  bool gave_up = false;
  while (!closed_ && !deadlines_.empty() && deadlines_.top().at <= now) {
    Operation& operation = operations_[deadlines_.top().number];
    deadlines_.pop();
    if (operation.stage == Stage::kFree || now < operation.deadline) continue;
    if (operation.request.paged && operation.stage == Stage::kInFlight &&
        engines_->is_receiving_from(operation.engine)) {
      operation.deadline = now + engines_->silence_limit();
      watch_deadline(operation);
    } else {
      gave_up = true;
      give_up(operation, "timed out");
    }
  }
  if (gave_up) withdraw_given_up();
}

// An operation that waited behind a connection was reported as not applied, so it must never go out.
void Multiplexer::withdraw_given_up() {
  if (!engines_) return;
  engines_->withdraw_unsent([this](uint64_t request) { return find(request, Stage::kInFlight) != nullptr; });
}

void Multiplexer::give_up(Operation& operation, const std::string& why) {
  if (operation.stage == Stage::kInFlight)
    operation.maybe_applied |= engines_->may_have_received(operation.engine);
  Error error{
      .code = ErrorCode::kOverloaded, .retry = true, .message = "it waited behind the client's other calls"};
  if (operation.last_error) {
    error = *operation.last_error;
  } else if (operation.stage != Stage::kInBacklog) {
    error = {.retry = true, .message = text("no answer from ", engines_->name(operation.engine))};
  }
  // The engine's own deadline may have passed first, and then its message says so already.
  if (!error.message.starts_with(why)) error.message = text(why, ": ", error.message);
  fail(operation, std::move(error));
}

// Even a definite refusal speaks only for its own attempt. An earlier one may still be on its way.
void Multiplexer::fail(Operation& operation, Error error) {
  error.outcome = operation.in_doubt() ? Outcome::kUnknown : Outcome::kNotApplied;
  // A new call could make a second record. The engine can tell only if it has had the only attempt.
  const bool engine_knows = operation.request.is_passed && operation.failures == 0;
  if (error.code == ErrorCode::kTrimmed && operation.in_doubt() && !engine_knows) error.retry = false;
  const AnyCallback done = std::move(operation.done);
  release(operation);
  call_back(done, error);
}

}  // namespace metalog::client
