#include "server/engine/query.h"

#include <algorithm>

namespace metalog::engine {

Time end_of_wait(const wire::Read& request, const Env& env) {
  return request.wait_ms == 0 ? env.now : env.read_clock() + std::chrono::milliseconds(request.wait_ms);
}

Query Query::from(const wire::Read& request, const Env& env) {
  return {.after = request.after,
          .upto = request.upto,
          .limit = std::min(request.limit, wire::kMaxPageRecords),
          .backward = request.backward,
          .wait_until = end_of_wait(request, env)};
}

bool Query::needs_fence(const Context& context) const {
  return !upto || !context.founded() || std::max(after, *upto) > context.state().tail();
}

std::optional<Refusal> Query::pin(const Context& context, bool fenced, SeqNum fenced_tail) {
  const SeqNum tail = context.state().tail();
  const SeqNum furthest = std::max(after, upto.value_or(after));
  if (fenced && furthest > tail) {
    return Refusal{
        wire::ErrorCode::kBeyondTail,
        text(furthest == after ? "`after`" : "`upto`", " is ", furthest, ", but the log ends at ", tail),
        tail};
  }
  least = upto ? *upto : std::max(after, fenced_tail);
  return std::nullopt;
}

wire::Page Query::page(const Caller& caller, SeqNum snapshot, Bytes items, SeqNum last, bool more) const {
  SeqNum next;
  if (backward) {
    more = more && last > after + 1;
    next = more ? last - 1 : after;
  } else {
    next = more ? last : std::max(after, snapshot);
  }
  return {caller.request, snapshot, next, more, items};
}

Refusal trimmed(SeqNum before) {
  return {wire::ErrorCode::kTrimmed,
          text("the answer would include trimmed records; those below ", before, " are gone"), before};
}

}  // namespace metalog::engine
