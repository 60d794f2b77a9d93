// What reads by tag and reads of the whole log have in common: a range, a snapshot and a page.
#pragma once

#include <optional>

#include "server/engine/context.h"

namespace metalog::engine {

struct Query {
  static Query from(const wire::Read& request, const Env& env);

  // A read within what is ordered already is true without one.
  bool needs_fence(const Context& context) const;
  // After the fence, if it needed one: sets `least`, or says why the range can't be read.
  std::optional<Refusal> pin(const Context& context, bool fenced, SeqNum fenced_tail);
  bool waits(Time now) const { return now < wait_until; }
  // `last` is that of the last of the items.
  wire::Page page(const Caller& caller, SeqNum snapshot, Bytes items, SeqNum last, bool more) const;

  SeqNum after;
  std::optional<SeqNum> upto;
  uint32_t limit = 0;
  bool backward = false;
  Time wait_until;
  SeqNum least;  // The oldest snapshot that will do.
};

// No sooner than its caller, who began before sending it, would say. Without a wait it is this turn's time.
Time end_of_wait(const wire::Read& request, const Env& env);

Refusal trimmed(SeqNum before);

}  // namespace metalog::engine
