#include "server/workflows/calls/checks.h"

#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

// They come on top of the functions' concurrency.
constexpr size_t kMostOpen = 8;

Reply<std::string> verdict_of(const Answer& answer) {
  if (answer.source == Answer::Source::kHandler && (answer.is_unfit || answer.kind == Answer::Kind::kDone))
    return answer.error;
  return client::Error{
      .code = ErrorCode::kConflict,
      .message = "the function has given no verdict, which needs an SDK of 0.6.0 or later: " + answer.error};
}

}  // namespace

void Checks::check(const std::string& id, Bytes version, const Callback<std::string>& done) {
  if (context_.version == ClusterVersion() || open_.size() >= kMostOpen)
    return done(client::Error{.retry = true, .message = "this engine can't make a further check now"});
  const uint64_t number = context_.random.below(uint64_t{1} << 53);
  Call call{.number = number, .id = id, .time_ms = context_.wall_clock_ms(), .is_check = true};
  const Function* function = calls_.routing().function_for(id, version);
  if (function == nullptr || !calls_.address(call, function->name()))
    return done(invalid("no function of this workflow has that version, or it is paused"));
  open_.insert(number);
  context_.caller.call(call, [=, this](const Answer& answer) {
    open_.erase(number);
    done(verdict_of(answer));
  });
  context_.after(function->timeout, [=, this] {
    if (open_.erase(number) == 0) return;
    context_.caller.cancel(number);
    done(verdict_of({.error = "it has timed out"}));
  });
}

}  // namespace metalog::dispatcher
