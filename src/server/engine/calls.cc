#include "server/engine/calls.h"

#include "common/base/take_out.h"

namespace metalog::engine {

void Calls::start(Caller caller, wire::Call call) {
  caller.blocking = call.wait_ms > 0;
  if (!context_.clients.admit(caller, call.target.size() + call.body.size())) return;
  call.request = ++last_number_;
  std::function<void()> withdraw = context_.env.pass_call(caller.client, call);
  if (!withdraw)
    return context_.clients.refuse(caller, {wire::ErrorCode::kInvalid, "this engine serves no API"});
  pending_[call.request] = {caller, call.method != "GET", std::move(withdraw)};
  by_client_.emplace(caller.client, caller.request, call.request);
}

void Calls::on_answer(const Message& message) {
  if (std::optional<wire::Error> error = message.as<wire::Error>()) {
    const std::optional<Pending> call = take(error->request);
    if (!call) return;
    if (error->code == wire::ErrorCode::kOverloaded && !call->caller.blocking)
      context_.clients.note_queued(call->caller.client, {}, true);
    error->request = call->caller.request;
    return context_.clients.answer(call->caller, *error);
  }
  wire::CallAnswer answer = message.as<wire::CallAnswer>().value();
  const std::optional<Pending> call = take(answer.request);
  if (!call) return;
  answer.request = call->caller.request;
  // The client takes the number for one of the incarnation that this loop has told it of.
  if (answer.incarnation != context_.state().incarnations().current()) answer.reach = {};
  // A refusal would hide that the call has taken effect.
  if (call->may_change_log || context_.clients.may_send(call->caller, answer.body.size()))
    context_.clients.answer(call->caller, answer);
}

void Calls::withdraw(Address client, const wire::Withdraw& withdraw) {
  const auto found = by_client_.lower_bound({client, withdraw.call, 0});
  if (found != by_client_.upper_bound({client, withdraw.call, UINT64_MAX}))
    abandon(std::get<2>(*found), Refusal{wire::ErrorCode::kInvalid, "the call was withdrawn"});
  context_.env.send(client, wire::Done{.request = withdraw.request});
}

void Calls::abandon_all_of(Address client, const std::optional<Refusal>& refusal) {
  auto next = by_client_.lower_bound({client, 0, 0});
  while (next != by_client_.end() && std::get<0>(*next) == client) abandon(std::get<2>(*next++), refusal);
}

void Calls::abandon(uint64_t number, const std::optional<Refusal>& refusal) {
  const Pending call = take(number).value();
  call.withdraw();
  context_.clients.abandon(call.caller, refusal, call.may_change_log);
}

std::optional<Calls::Pending> Calls::take(uint64_t number) {
  std::optional<Pending> call = take_out(pending_, number);
  if (call) by_client_.erase({call->caller.client, call->caller.request, number});
  return call;
}

}  // namespace metalog::engine
