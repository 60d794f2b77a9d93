// Carries a session's operations through their attempts, to an answer or to their deadline.
#pragma once

#include <array>
#include <queue>

#include "client/backlog.h"
#include "client/dates.h"
#include "client/engines.h"
#include "client/fork_watch.h"
#include "client/request.h"
#include "client/retry_budget.h"
#include "client/slots.h"
#include "client/window.h"
#include "common/base/memory.h"
#include "metalog/session.h"

namespace metalog::client {

using AnyCallback = std::variant<Callback<Appended>, Callback<Page>, Callback<std::string>,
                                 Callback<HeldPage>, Callback<Erased>, Callback<Date>, Callback<ApiAnswer>>;

class Multiplexer final : public Engines::Owner, public std::enable_shared_from_this<Multiplexer> {
 public:
  static std::shared_ptr<Multiplexer> make(boost::asio::io_context& context, Options options);
  Multiplexer(boost::asio::io_context& context, Options options);

  // Encodes the call in the slot that will carry it.
  template <class Call, class T>
  void start(const Call& call, Callback<T>&& done) {
    fork_watch_.check();
    Operation& operation = spare_slot();
    if (auto error = prepare(call, operation.request)) return refuse(std::move(*error), std::move(done));
    submit(operation, std::move(done));
  }
  template <class Call, class T>
  void start(const Call& call, const Callback<T>& done) {
    start(call, Callback<T>(done));
  }
  template <class T>
  void submit(Request request, Callback<T>&& done) {
    Operation& operation = spare_slot();
    operation.request = std::move(request);
    submit(operation, std::move(done));
  }
  // Fails an operation that was never sent, in a later turn.
  void refuse(Error error, AnyCallback done);
  void flush() {
    fork_watch_.check();
    launch_queued();
    if (engines_) engines_->flush();
  }
  // Fails every pending operation now.
  void abort();
  // No callback is called after this.
  void close();

  // The calls that have yet to call back, or to pass on their callback's exception.
  size_t pending() const { return under_way() + posted_; }
  std::optional<uint64_t> cluster_id() const { return engines_ ? engines_->cluster_id() : std::nullopt; }
  // Whether a fork has happened that it hasn't yet dealt with. Any thread may ask.
  bool is_inherited() const { return fork_watch_.is_inherited(); }
  Mark mark() const { return engines_ ? engines_->mark() : options_.mark; }
  uint64_t restored_at() const { return engines_ ? engines_->restored_at() : 0; }
  std::optional<uint64_t> cluster_name() const { return engines_ ? engines_->cluster_name() : std::nullopt; }
  uint64_t retries() const { return retries_; }
  std::optional<Error> recent_refusal() { return clock_.read() < refused_until_ ? refusal_ : std::nullopt; }

 private:
  enum class Stage : uint8_t { kFree, kQueued, kInFlight, kResting, kInBacklog };

  struct alignas(kCacheLineBytes) Operation {
    void renumber() {
      number += Engines::kFirstRequest;
      if (number < Engines::kFirstRequest) number += Engines::kFirstRequest;
    }

    bool in_doubt() const {
      return maybe_applied && request.changes_log && !request.needs_tail &&
             (!request.needs_date || since != SeqNum());
    }

    // Whether no record that an attempt has made, or will make, lies below this date.
    bool may_be_dated(SeqNum date) const { return !in_doubt() || date <= tail_seen + 1; }

    // An attempt's request number has the slot in its low half. The high half counts the slot's attempts,
    // so that a late answer matches nothing.
    uint64_t number = 0;
    Stage stage = Stage::kFree;
    bool maybe_applied = false;
    bool follows = false;    // It is the first call that another one's callback has made.
    bool in_window = false;  // From its first attempt to its end, unless it is a blocking read.
    uint32_t failures = 0;
    size_t engine = 0;
    Time wait_until;  // These two are in real time, unlike the others.
    Time began;
    Time deadline;
    Time sent_at;
    SeqNum since;  // An append's date. While it is zero, attempts only ask for one, and can't take effect.
    SeqNum tail_seen;  // When it was dated. A record that it makes comes later.
    Request request;
    AnyCallback done;
    std::unique_ptr<Error> last_error;
  };

  struct Timer {
    auto operator<=>(const Timer&) const = default;

    Time at;
    uint64_t number = 0;
  };

  using Timers = std::priority_queue<Timer, std::vector<Timer>, std::greater<>>;

  void on_crowded(Duration queued) override { window_.on_crowded(queued, clock_.last_read()); }
  void expect(const Message& answer) override;
  bool on_answer(size_t engine, uint64_t request, const Message& answer) override;
  void on_lost(size_t engine, const Error& error) override;
  [[gnu::noinline]] bool on_rare_answer(Operation& operation, const Message& answer);
  void on_error(Operation& operation, const Error& error);
  bool dates_call_anew(Operation& operation, const Error& error);
  void on_tail(Operation& operation, SeqNum tail);
  void note_served(const Operation& operation);  // One that needed the quorum.
  void on_alarm();
  void on_fork();

  // The free slot that is taken next. It is the one that was freed last, whose memory is still in the cache.
  Operation& spare_slot() {
    if (free_slots_.empty()) add_slot();
    return *free_slots_.back();
  }
  template <class T>
  void submit(Operation& spare, Callback<T>&& done) {
    if (!has_room()) return refuse(refusal_of(spare), std::move(done));
    spare.done = std::move(done);
    admit(spare);
  }
  size_t under_way() const { return operations_.size() - free_slots_.size(); }
  bool has_room() const {
    return engines_ && under_way() < options_.max_pending && pending_bytes_ < options_.max_pending_bytes;
  }
  void add_slot();
  Error refusal_of(Operation& spare);
  void admit(Operation& operation);
  void launch_queued();
  Operation* find(uint64_t number, Stage stage);
  void attempt(Operation& operation, size_t first_engine, Time now);
  void set_date(Operation& operation, SeqNum since);
  Milliseconds attempt_timeout(const Operation& operation, Time from) const;
  [[gnu::noinline]] void rest(Operation& operation, const Error& error);
  [[gnu::noinline]] void hold_back(Operation& operation, Time now);
  void send(Operation& operation, Time now);
  void repeat(Operation& operation, Time now);
  void send_waiting(Time now);
  void ring_for_waiting();
  void on_failed_attempt(Operation& operation, const Error& error);
  void watch_deadline(const Operation& operation);
  void expire(Time now);
  // `withdraw_given_up` must follow before the loop runs again.
  void give_up(Operation& operation, const std::string& why);
  void withdraw_given_up();
  void fail(Operation& operation, Error error);
  // False if the answer is malformed.
  template <class T>
  bool succeed(Operation& operation, std::optional<T>&& value);
  void call_back(const auto& done, auto&& result);
  // The callback must have been taken out.
  void release(Operation& operation);

  boost::asio::io_context& context_;
  Options options_;
  std::unique_ptr<Engines> engines_;  // Null if the options are bad,
  std::string bad_options_;           // and this says how.
  Random random_;
  AwakeClock clock_;
  ForkWatch fork_watch_;
  Slots<Operation> operations_;
  std::vector<Operation*> free_slots_;
  std::vector<Operation*> queued_;  // Admitted, and waiting to share one reading of the clock.
  bool launch_is_posted_ = false;
  std::array<const Operation*, Connection::kLookAhead / 2> expected_{};
  size_t expected_count_ = 0;
  bool is_answering_ = false;  // A callback runs that has yet to make a call.
  Window window_;
  Backlog backlog_{window_};
  Timers resting_;
  std::deque<uint64_t> refused_;  // They have rested, and wait for the budget.
  RetryBudget retry_budget_;
  // Most calls end long before their deadlines, so only those up to the horizon have a timer, by their slot.
  Timers deadlines_;
  Time horizon_ = kNever;
  Dates dates_;
  size_t pending_bytes_ = 0;
  size_t posted_ = 0;  // Refusals and exceptions.
  uint64_t retries_ = 0;
  std::optional<Error> refusal_;
  Time refused_until_{};  // By then the retry should have had its answer.
  bool closed_ = false;
};

}  // namespace metalog::client
