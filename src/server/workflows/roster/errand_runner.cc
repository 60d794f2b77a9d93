#include "server/workflows/roster/errand_runner.h"

#include "server/workflows/history/failure_note.h"

namespace metalog::dispatcher {
namespace {

// The sender asks for a failure's note as soon as it has closed the call, or not at all.
constexpr Duration kFailureMemory = 10s;
// Dropping the runner or the sender takes longer, and then the order's places go to others.
constexpr Duration kOrdersLife = 2s;

}  // namespace

void ErrandRunner::on_letter(const ErrandLetter& letter, uint64_t time_ms) {
  const auto* traced = std::get_if<TracedErrandOrder>(&letter.news);
  if (const auto* order = traced != nullptr ? &traced->order : std::get_if<ErrandOrder>(&letter.news)) {
    ordered_[letter.call] = {*order, time_ms, traced != nullptr ? traced->traceparent : ""};
    context_.registry_needed = std::max(context_.registry_needed, order->registry_needed);
  }
  if (std::holds_alternative<ErrandCancellation>(letter.news)) give_up(letter.call);
  const auto* failure = std::get_if<ErrandFailure>(&letter.news);
  if (failure == nullptr || !failed_.contains(letter.call)) return;
  const Failed& failed = failed_.at(letter.call);
  record_failure(context_, failed.id, failed.answer, failure->attempt, [] {});
}

void ErrandRunner::start_ordered() {
  for (const auto& each : std::exchange(ordered_, {})) {
    const uint64_t number = each.first;
    const ErrandOrder& order = each.second.order;
    if (context_.log_time_ms() > each.second.time_ms + kOrdersLife / 1ms) {
      answer(
          number, order,
          {.error = text(context_.options.name, " was too late to make the call for ", order.sender.name)});
      continue;
    }
    Call call{number,         nullptr,           order.id,     order.attempt, order.time_ms,
              order.is_alone, order.is_in_group, order.places, order.admitted};
    call.traceparent = each.second.traceparent;
    if (!address_(call, order.prefix)) {
      answer(number, order,
             {.error = text(order.sender.name, " can't connect to the function, and ", context_.options.name,
                            " doesn't have it")});
      continue;
    }
    if (!open_.insert(number).second) continue;
    context_.after(call.function->timeout, [this, number] { give_up(number); });
    context_.caller.call(call, [this, number, order](const Answer& given) {
      open_.erase(number);
      answer(number, order, given);
    });
  }
}

void ErrandRunner::give_up(uint64_t number) {
  ordered_.erase(number);
  if (open_.erase(number) > 0) context_.caller.cancel(number);
}

void ErrandRunner::answer(uint64_t number, const ErrandOrder& order, const Answer& answer) {
  const ErrandAnswer short_form{answer.kind, answer.error_without_body(), answer.retry_after,
                                answer.step.empty() ? 0 : (hash64(answer.step) & UINT16_MAX) + 1,
                                answer.has_spare_attempts};
  post_.send(order.sender, number,
             context_.version >= kThirdClusterVersion
                 ? ErrandNews(ErrandReport{short_form, answer.is_unfit, answer.is_busy, answer.source})
                 : short_form);
  if (answer.kind < Answer::Kind::kSuspect) return;
  failed_[number] = {order.id, answer};
  const Duration inquiry = order.places > 0 && answer.leaves_doubt() ? context_.longest_timeout : 0s;
  context_.after(inquiry + kFailureMemory, [this, number] { failed_.erase(number); });
}

}  // namespace metalog::dispatcher
