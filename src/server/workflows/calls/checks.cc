#include "server/workflows/calls/checks.h"

#include "server/workflows/calls/calls.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {
namespace {

// Of each function, on top of its concurrency. So one that hangs keeps no other from being checked.
constexpr size_t kMostOpen = 8;

Reply<std::string> verdict_of(const Answer& answer) {
  if (answer.source == Answer::Source::kHandler && (answer.is_unfit || answer.kind == Answer::Kind::kDone))
    return answer.error;
  return client::Error{
      .code = ErrorCode::kConflict,
      .message = "the function has given no verdict, which needs an SDK of 0.6.0 or later: " + answer.error};
}

}  // namespace

void Checks::check_version(const std::string& id, Bytes version, const Callback<std::string>& done) {
  const uint64_t number = context_.random.below(uint64_t{1} << 53);
  Call call{.number = number, .id = id, .time_ms = context_.wall_clock_ms(), .is_check = true};
  const Function* function = calls_.routing().function_for(id, version);
  const bool has_begun = context_.version != ClusterVersion();
  if (has_begun && (function == nullptr || !calls_.address(call, function->name())))
    return done(invalid("no function of this workflow has that version, or it is paused"));
  if (!has_begun || open_[function->name()].size() >= kMostOpen)
    return done(client::Error{.retry = true, .message = "this engine can't make a further check now"});
  const std::string name = function->name();
  open_[name].insert(number);
  context_.caller.call(call, [=, this](const Answer& answer) {
    close(name, number);
    done(verdict_of(answer));
  });
  context_.after(function->timeout, [=, this] {
    if (!close(name, number)) return;
    context_.caller.cancel(number);
    done(verdict_of({.error = "it has timed out"}));
  });
}

void Checks::check(const std::string& id, const std::string& name, const Callback<std::string>& done) {
  const auto check_for = [=, this](Bytes own) {
    const Bytes version = calls_.routing().version_named(id, name, own);
    check_version(id, version.empty() ? name : version, done);
  };
  if (calls_.routing().functions_named(id, name).size() <= 1) return check_for("");
  read_standing(context_.log, id, [=](const Reply<Standing>& standing) {
    standing ? check_for(standing->traits.version) : done(standing.error());
  });
}

bool Checks::close(const std::string& function, uint64_t number) {
  const auto open = open_.find(function);
  if (open == open_.end() || open->second.erase(number) == 0) return false;
  if (open->second.empty()) open_.erase(open);
  return true;
}

}  // namespace metalog::dispatcher
