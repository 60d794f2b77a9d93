// A caller's request to a key, a queue, a lock or a position, until it is answered.
#pragma once

#include "metalog/session.h"
#include "server/objects/timers.h"
#include "server/workflows/base/call_date.h"

namespace metalog::objects {

using client::Error;
using client::ErrorCode;
using client::Milliseconds;
using client::Reply;
using dispatcher::CallDate;
// An HTTP status, and JSON.
using Answer = client::ApiAnswer;

inline Error invalid(std::string message) {
  return {.code = ErrorCode::kInvalid, .message = std::move(message)};
}
inline Error too_large(std::string message) {
  return {.code = ErrorCode::kTooLarge, .message = std::move(message)};
}
inline Error conflict(std::string message) {
  return {.code = ErrorCode::kConflict, .message = std::move(message)};
}

template <class T>
bool failed_with(const Reply<T>& reply, ErrorCode code) {
  return !reply && reply.error().code == code;
}

// Moves the value out, which a Reply shows only as constant.
template <class T>
T&& take_value(Reply<T>& reply) {
  return std::move(const_cast<T&>(*reply));
}

inline std::optional<uint64_t> older_of(std::optional<uint64_t> since, std::optional<uint64_t> other) {
  return since && other ? std::min(since, other) : std::max(since, other);
}

class Call {
 public:
  // `done` is called once, from the timers' `poll`, unless the call is withdrawn first.
  Call(Timers& timers, Duration wait, Duration timeout, client::Callback<Answer> done)
      : wait_until(timers.now() + wait),
        patience(timeout),
        timers_(timers),
        done_(std::move(done)),
        deadline_(timers.at(wait_until + timeout, [this] {
          fail(
              {.retry = true, .message = "timed out: the log is slow, or others keep changing the same tag"});
        })) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  // Only the first of these three counts.
  void answer(Reply<Answer> reply) {
    if (has_ended()) return;
    timers_.soon([done = std::move(done_), reply = std::move(reply)] { done(reply); });
    withdraw();
  }
  void fail(Error error) {
    error.outcome = in_doubt ? client::Outcome::kUnknown : client::Outcome::kNotApplied;
    answer(std::move(error));
  }
  void withdraw() {
    done_ = nullptr;
    deadline_.reset();
  }
  bool has_ended() const { return !done_; }

  const Time wait_until;
  const Duration patience;  // Its timeout.
  CallDate date;
  std::string id;         // Its request ID, if it has one.
  bool in_doubt = false;  // An append that carries it out may have landed, or may yet.

 private:
  Timers& timers_;
  client::Callback<Answer> done_;
  Timers::Timer deadline_;
};

using CallPtr = std::shared_ptr<Call>;

}  // namespace metalog::objects
