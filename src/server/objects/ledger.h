// An object whose reducer is built into the engine. Each round reads its value, runs all the calls that wait,
// and appends the result once.
#pragma once

#include <list>

#include "common/base/hash.h"
#include "common/base/joined.h"
#include "common/base/text.h"
#include "common/wire/codec.h"
#include "server/objects/cell.h"
#include "server/objects/object.h"

namespace metalog::objects {

// `Value` begins with its `format`.
template <class Value>
Reply<Value> value_in(const Snapshot& snapshot) {
  if (snapshot.value.empty()) return Value();
  std::optional<Value> value = decode<Value>(snapshot.value);
  if (value && value->format == Value().format) return std::move(*value);
  return invalid(text("record ", snapshot.seq, " is malformed, or of a later release"));
}

template <class Value>
std::string stored_form_of(const Value& value) {
  return encoded(value);
}

template <class Value, class Request>
class Ledger : public Object {
 public:
  Ledger(World& world, Bytes kind, std::string name) : Object(world), cell_(world, kind, std::move(name)) {}

  void add(Request request, CallPtr call) {
    waiters_.push_back({std::move(request), std::move(call)});
    expect_round(waiters_.back());
    note_news();
  }

  Task<Done> run() final {
    for (bool is_idle = false; !is_idle; is_idle = !has_news_) {
      co_await serve_round();
      cell_.tidy_meanwhile();
      co_await rest();
      if (!has_news_) co_await tidy();
      if (!has_news_) co_await time_leases();
    }
    co_return Done();
  }

 protected:
  struct Waiter {
    Request request;
    CallPtr call;
    // Gives the answer, once, from the number of the record that has the round's value. Without it the call
    // waits on.
    std::function<Reply<Answer>(uint64_t seq)> verdict{};
    bool gets_lease = false;         // By that verdict.
    bool goes_on_elsewhere = false;  // No further round sees it, so it keeps its place in a line.
    bool has_open_write = false;     // An earlier round's may have carried it out.
    Timers::Timer impatience{};      // While it awaits the end of a round.

    bool is_dated() const { return call->date.since && !call->id.empty(); }
    bool is_lessee() const { return gets_lease && is_dated(); }
    // The round's value is written even if the call times out first, so the doubt begins here.
    void decide_by(std::function<Reply<Answer>(uint64_t seq)> answer) {
      verdict = std::move(answer);
      call->in_doubt = true;
    }
    void decide(Reply<Answer> reply) {
      decide_by([reply = std::move(reply)](uint64_t /*seq*/) mutable { return std::move(reply); });
    }
  };
  using Round = std::vector<Waiter*>;

  virtual bool only_looks(const Request& /*request*/) const { return false; }
  // Whether it waits for a lease, and loses no place in a line by leaving and coming back.
  virtual bool waits_in_no_line(const Request& /*request*/) const { return false; }
  // As in Turnstiles. Zero is for a call that a lease depends on.
  virtual uint64_t rank_of(const Request& /*request*/) const { return 1; }
  // Whether losing a value would delete what precedes it. Each is then written with a hold, or not at all.
  virtual bool needs_hold() const { return false; }
  virtual void on_written(uint64_t /*seq*/) {}
  // Sees each value that is in the log. Returns when a round is due even if no call comes.
  virtual Time observe(const Value& /*value*/) { return kNever; }
  // Changes the value and gives verdicts. All that counts only if the value can then be written.
  virtual Task<Reply<Done>> reduce(Value& value, const Snapshot& snapshot, const Round& round) = 0;
  // Calls are still waiting after a round, so it should `watch` what could serve them.
  virtual void on_waiting(const Value& /*value*/) {}
  // The call had ended by the time that its lease was in the log.
  virtual void take_back(const Answer& /*answer*/) {}
  // Whether it stays for a moment after its last call, and so tidies up less often.
  virtual bool lingers() const { return !cell_.is_tidy(); }
  virtual Task<Done> tidy() { return cell_.tidy(); }

  // Brings a round about when the tag has a record after `after`. An earlier watch, with its lower number,
  // does so too.
  void watch(Task<Done>& watching, const std::string& tag, uint64_t after) {
    if (!watching.is_running()) watching = await_record(tag, after);
  }
  void note_news() {
    has_news_ = true;
    wake();
  }

  Cell cell_;
  uint64_t tail_ = 0;        // Of the log, at the last round.
  Time round_due_ = kNever;  // For the calls that wait.

 private:
  static constexpr size_t kMostLeaseKeepers = 65'536;
  static constexpr Duration kLeastPatience = 1s;

  Task<Done> await_record(const std::string& tag, uint64_t after) {
    Duration patience = client::Options().timeout;
    for (const Waiter& waiter : waiters_)
      patience = std::min(patience, std::max(waiter.call->patience, kLeastPatience));
    const client::Read read{.tag = tag,
                            .after = after,
                            .limit = 1,
                            .wait = 5s,
                            .timeout = std::chrono::ceil<Milliseconds>(patience)};
    const Reply<client::Page> page = co_await world_.read(read);
    if (page) {
      note_news();
    } else {
      // This engine may be cut off, so callers that have no more patience should go on through another.
      for (Waiter& waiter : waiters_) {
        if (page.error().code != ErrorCode::kUnavailable || waiter.call->patience > patience ||
            waiter.call->has_ended())
          continue;
        waiter.goes_on_elsewhere = true;
        waiter.call->fail(page.error());
      }
      round_due_ = std::min(round_due_, now() + kLinger);
      wake();
    }
    co_return Done();
  }

  // A call's wait is for other callers, and not for a log that this engine may be cut off from.
  void expect_round(Waiter& waiter) {
    if (waiter.impatience || waiter.call->wait_until <= now()) return;
    waiter.impatience = world_.timers.at(now() + std::max(waiter.call->patience, kLeastPatience), [&waiter] {
      waiter.goes_on_elsewhere |= !waiter.call->has_ended();
      waiter.call->fail({.retry = true, .message = "timed out waiting for the log"});
    });
  }

  Task<Turnstiles::Pass> await_turn() const {
    uint64_t rank = UINT64_MAX;
    for (const Waiter& waiter : waiters_) rank = std::min(rank, rank_of(waiter.request));
    return world_.turnstiles->enter(cell_.tag(), rank);
  }

  // A round is for those who came before its read, so even one that writes nothing gives them a current
  // answer.
  Task<Done> serve_round() {
    std::optional<Turnstiles::Pass> pass;
    if (losses_ > 0) pass = co_await await_turn();
    has_news_ = false;
    round_due_ = kNever;
    waiters_.remove_if(std::mem_fn(&Waiter::goes_on_elsewhere));
    Round round;
    for (Waiter& waiter : waiters_) {
      waiter.verdict = nullptr;
      waiter.gets_lease = false;
      expect_round(waiter);
      round.push_back(&waiter);
    }
    const Time began = now();
    const Reply<uint64_t> seq = co_await read_and_write(round);
    if (pass) world_.turnstiles->leave(cell_.tag(), *pass);
    for (Waiter& waiter : waiters_) waiter.impatience.reset();
    for (const Waiter* waiter : round) waiter->call->in_doubt = waiter->has_open_write;
    if (failed_with(seq, ErrorCode::kConflict)) {
      ++losses_;
      world_.on_race(cell_.tag());
      has_news_ = true;
      co_return Done();
    }
    if (!seq && turn_away_lessees(round, seq.error())) {
      has_news_ = true;
      co_return Done();
    }
    losses_ = 0;
    if (!seq && lease_due_ != kNever) lease_due_ = seq.error().retry ? now() + 1s : kNever;
    for (const Waiter* waiter : round) {
      if (!seq) waiter->call->fail(seq.error());
      if (!seq || !waiter->verdict) continue;
      Reply<Answer> answer = waiter->verdict(*seq);
      if (waiter->gets_lease && waiter->call->has_ended()) take_back(*answer);
      waiter->call->answer(std::move(answer));
    }
    const size_t answered = waiters_.remove_if([](const Waiter& waiter) { return waiter.call->has_ended(); });
    if (answered > 1 || !waiters_.empty()) co_await gather(waiters_, answered, now() - began);
    co_return Done();
  }

  Task<Reply<uint64_t>> read_and_write(const Round& round) {
    // Neither a look nor the end of a lease may bring back an object that was released.
    const bool is_used = std::ranges::any_of(round, [this](const Waiter* waiter) {
      return !waiter->call->has_ended() && !only_looks(waiter->request);
    });
    Task<Reply<Snapshot>> reading =
        is_used ? cell_.open(losses_ > 0 && losses_ % Cell::kLossesForPriority == 0) : cell_.look();
    const Reply<Snapshot> snapshot = co_await std::move(reading);
    if (!snapshot) co_return snapshot.error();
    tail_ = snapshot->tail;
    const Reply<Value> before = value_in<Value>(*snapshot);
    if (!before) co_return before.error();
    Value value = *before;
    if (world_.timers.may_skip()) world_.lease_times.note_skipped(skipped_ms_ = world_.timers.skipped_ms());
    lease_due_ = observe(value);
    const Reply<Done> reduced = co_await reduce(value, *snapshot, round);
    if (!reduced) co_return reduced.error();
    Reply<uint64_t> seq = snapshot->seq;
    std::string bytes = stored_form_of(value);
    if (bytes != stored_form_of(*before)) {
      client::Hold hold = is_used ? client::Hold::kHold : client::Hold::kUnchanged;
      if (!is_used && needs_hold()) {
        const Reply<bool> is_held = co_await world_.is_held(cell_.tag());
        if (!is_held) co_return is_held.error();
        if (!*is_held) {
          lease_due_ = kNever;
          co_return seq;
        }
        hold = client::Hold::kHold;
      }
      seq = co_await write(round, snapshot->last, std::move(bytes), hold);
      if (!seq) {
        for (Waiter* waiter : round)
          waiter->has_open_write |= waiter->verdict && seq.error().outcome == client::Outcome::kUnknown;
        co_return seq;
      }
      on_written(*seq);
      lease_due_ = observe(value);
    }
    if (std::ranges::any_of(
            round, [](const Waiter* waiter) { return !waiter->verdict && !waiter->call->has_ended(); })) {
      watch(watching_, cell_.tag(), std::max(*seq, snapshot->last));
      on_waiting(value);
    }
    co_return seq;
  }

  // A record for each new lease has the log refuse a second one for the same attempt, however late that
  // comes.
  Task<Reply<uint64_t>> write(const Round& round, uint64_t last, std::string value, client::Hold hold) {
    WriteOptions options{hold};
    std::set<uint64_t> digests;
    std::vector<Companion> leases;
    for (const Waiter* waiter : round) {
      const Call& call = *waiter->call;
      if (!waiter->is_lessee()) continue;
      options.since = older_of(options.since, call.date.since);
      const uint64_t digest = hash64(call.id, call.date.upto.value_or(0));
      if (digests.insert(digest).second) leases.push_back({joined(kLeaseKind, digest), ""});
    }
    return cell_.write(last, std::move(value), std::move(leases), options);
  }

  // The log doesn't say which of them was late. Those whose callers still wait come back with a new date.
  bool turn_away_lessees(const Round& round, const Error& error) {
    if (error.code != ErrorCode::kIdReused && error.code != ErrorCode::kTrimmed) return false;
    if (std::ranges::none_of(round, &Waiter::is_lessee)) return false;
    const uint64_t passed = error.seq - (error.code == ErrorCode::kTrimmed ? 1 : 0);
    // The next trim may come before the caller is back.
    const uint64_t new_upto = error.code == ErrorCode::kTrimmed ? std::max(passed, tail_) : passed;
    for (Waiter* waiter : round) {
      const CallDate& date = waiter->call->date;
      // Each of those would otherwise spoil a round in its turn.
      const bool may_be_outdated =
          error.code == ErrorCode::kTrimmed && date.since.value_or(UINT64_MAX) <= passed;
      if (!waiter->is_lessee() && !(may_be_outdated && waits_in_no_line(waiter->request))) continue;
      waiter->goes_on_elsewhere = true;
      // A client takes a new `since` only after an `upto` that has reached it.
      const bool needs_since =
          error.code == ErrorCode::kTrimmed && date.upto >= passed && date.since <= passed;
      Error refusal =
          needs_since ? error : dispatcher::needs_new_date(std::max(new_upto, date.upto.value_or(0)));
      refusal.retry = true;
      waiter->call->fail(refusal);
    }
    return true;
  }

  // It ends with news, unless there are no calls.
  Task<Done> rest() {
    if (waiters_.empty() && !has_news_ && lingers())
      co_await sleep_until(std::min(lease_due_, now() + kLinger));
    for (const Waiter& waiter : waiters_) round_due_ = std::min(round_due_, waiter.call->wait_until);
    if (world_.timers.may_skip() && !waiters_.empty()) round_due_ = std::min(round_due_, now() + kLinger);
    while (!waiters_.empty() && !has_news_) {
      const Time due = std::min(round_due_, lease_due_);
      co_await sleep_until(due);
      has_news_ |= now() >= due;
    }
    co_return Done();
  }

  // A lease is timed from when this object first saw it. If the object went, that would begin anew.
  Task<Done> time_leases() {
    const bool stays = lease_due_ != kNever && world_.lease_keepers < kMostLeaseKeepers;
    if (!stays) co_return Done();
    ++world_.lease_keepers;
    const bool may_skip = world_.timers.may_skip();
    do {
      co_await sleep_until(may_skip ? std::min(lease_due_, now() + kLinger) : lease_due_);
    } while (may_skip && !has_news_ && now() < lease_due_ && world_.timers.skipped_ms() == skipped_ms_);
    --world_.lease_keepers;
    has_news_ = true;
    co_return Done();
  }

  std::list<Waiter> waiters_;
  bool has_news_ = false;
  Time lease_due_ = kNever;
  uint64_t skipped_ms_ = 0;  // By a sandbox, when that was worked out.
  unsigned losses_ = 0;      // In a row.
  Task<Done> watching_;
};

}  // namespace metalog::objects
