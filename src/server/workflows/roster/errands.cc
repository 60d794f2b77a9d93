#include "server/workflows/roster/errands.h"

namespace metalog::dispatcher {
namespace {

// Before cluster version 3 a letter doesn't name it, and its error says only a part of that.
Answer::Source source_of(const ErrandAnswer& answer) {
  using enum Answer::Source;
  if (answer.kind == Answer::Kind::kGone || answer.kind == Answer::Kind::kSuspect || answer.step_hash != 0)
    return kHandler;
  if (answer.kind == Answer::Kind::kDone || answer.error.starts_with("HTTP ")) return kUnmarked;
  return answer.error.starts_with("no answer from") ? kBreak : kNobody;
}

}  // namespace

std::optional<Correspondent> Errands::runner_for(const std::string& prefix, uint64_t number) const {
  if (!reach_.is_cut_off(prefix)) return std::nullopt;
  const std::vector<const Beat*> witnesses = roster_->witnesses_of(prefix);
  if (witnesses.empty()) return std::nullopt;
  const Beat& chosen = *witnesses[number % witnesses.size()];
  return Correspondent{chosen.name, chosen.boot};
}

void Errands::call(const Correspondent& runner, const Call& call, Done done) {
  open_[call.number] = std::move(done);
  post_.listen(roster_->position());
  const ErrandOrder order{Correspondent{context_.options.name, context_.boot},
                          context_.registry_needed,
                          call.function->name(),
                          std::string(call.id),
                          call.attempt,
                          call.time_ms,
                          call.is_alone,
                          call.is_in_group,
                          call.places,
                          call.admitted};
  const bool is_traced = !call.traceparent.empty() && context_.version >= kThirdClusterVersion;
  post_.send(runner, call.number, is_traced ? ErrandNews(TracedErrandOrder{order, call.traceparent}) : order);
}

void Errands::cancel(const Correspondent& runner, uint64_t number) {
  open_.erase(number);
  post_.send(runner, number, ErrandCancellation{});
}

bool Errands::await(const Correspondent& runner) {
  post_.listen(roster_->position());
  return roster_->is_alive(runner.name, runner.boot);
}

void Errands::on_letter(const ErrandLetter& letter) {
  ErrandReport report;
  if (const auto* answer = std::get_if<ErrandAnswer>(&letter.news)) {
    report = {.answer = *answer, .source = source_of(*answer)};
  } else if (const auto* whole = std::get_if<ErrandReport>(&letter.news)) {
    report = *whole;
  } else {
    return;
  }
  if (!open_.contains(letter.call)) return;
  const ErrandAnswer& answer = report.answer;
  open_.extract(letter.call)
      .mapped()({.kind = answer.kind,
                 .error = answer.error,
                 .retry_after = answer.retry_after,
                 .step = answer.step_hash == 0 ? "" : text(answer.step_hash),
                 .has_spare_attempts = answer.has_spare_attempts,
                 .is_unfit = report.is_unfit,
                 .is_busy = report.is_busy,
                 .source = report.source});
}

}  // namespace metalog::dispatcher
