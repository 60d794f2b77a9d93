#include "server/engine/dates.h"

namespace metalog::engine {

Dates::Dates(const Context& context)
    : context_(context), slots_(Pool::kDates, 0), barrier_queue_(context.feed) {}

// The turn's own time may be from before a pause, and so from before the entry was even made.
bool Dates::follow_log() {
  const State& state = context_.state();
  if (state.tail() > tails_.newest()) tails_.add(context_.env.read_clock(), state.tail());
  if (state.trims().before <= trim_points_.newest()) return false;
  trim_points_.add(context_.env.read_clock(), state.trims().before);
  return true;
}

void Dates::await_date_for_appends(const Caller& caller) { barrier_queue_.add(add(caller, std::nullopt)); }

void Dates::start(const Caller& caller, const wire::AskDate& request) {
  barrier_queue_.add(add(caller, tail_at(Time(Duration(request.arrived_after_ns)))));
}

Token Dates::add(const Caller& caller, std::optional<SeqNum> date) {
  Question& question = slots_.acquire();
  question = {question.token, caller, date};
  context_.clients.track(question.caller, question.token);
  slots_.set_timer(question, caller.deadline);
  return question.token;
}

void Dates::answer(Question& question) {
  const State& state = context_.state();
  if (question.date) {
    const wire::Date date{*question.date, state.tail(), state.trims().before};
    context_.clients.answer(question.caller, wire::Done{question.caller.request, encoded(date)});
  } else {
    context_.clients.refuse(question.caller, {wire::ErrorCode::kTrimmed, "the append has no date yet",
                                              state.trims().before, false, true});
  }
  slots_.release(question);
}

void Dates::abandon(Token token, const std::optional<Refusal>& refusal) {
  Question& question = slots_.in_slot_of(token);
  context_.clients.abandon(question.caller, refusal, false);
  slots_.release(question);
}

void Dates::poll() {
  barrier_queue_.drain(slots_, [&](Question& question) { answer(question); });
  slots_.fire_timers(context_.env.now, [&](Question& question) {
    abandon(question.token, context_.timed_out("the sequencers"));
  });
}

}  // namespace metalog::engine
