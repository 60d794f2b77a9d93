// Dates the requests that bring no date of their own: by how far the log had got, as far as this engine knew,
// at a moment before they arrived. A date that is too early is always safe.
#pragma once

#include "common/wire/date.h"
#include "server/engine/barrier_queue.h"
#include "server/engine/context.h"
#include "server/engine/rising.h"

namespace metalog::engine {

class Dates {
 public:
  explicit Dates(const Context& context);

  // Call it after each entry and each snapshot. True if the trim point has moved.
  bool follow_log();
  SeqNum trim_point_at(Time time) const { return std::max(trim_points_.at(time), SeqNum(1)); }
  SeqNum tail_at(Time time) const { return tails_.at(time); }

  // Answers an append that only asks for a date. That takes a barrier: a date from an engine that lags would
  // get new appends refused as too old.
  void await_date_for_appends(const Caller& caller);

  void start(const Caller& caller, const wire::AskDate& request);
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }

 private:
  struct Question {
    Token token = 0;
    Caller caller;
    std::optional<SeqNum> date;  // Empty if it asks for that of appends.
  };

  Token add(const Caller& caller, std::optional<SeqNum> date);
  void answer(Question& question);

  Context context_;
  Rising trim_points_;
  Rising tails_;
  Slots<Question> slots_;
  BarrierQueue barrier_queue_;
};

}  // namespace metalog::engine
