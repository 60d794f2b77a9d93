// A storage loop that a backup copies from. The shards line up for it, so that together they keep to the
// rate, and few answers queue on the way.
#pragma once

#include <set>

#include "common/actor/env.h"

namespace metalog::backup {

class Source {
 public:
  // A shard has one from when it wants to ask until it has its answer or gives up.
  using Place = uint64_t;

  Source(const Env& env, Address address) : env_(env), address_(address) {}

  Place line_up();
  void leave(Place place) { line_.erase(place); }
  bool may_ask(Place place) const;

  // For each answer, also one that came too late to be of use. The next request waits for `rest`.
  void on_answer(Duration rest);
  // When the loop has made up for what it has sent.
  Time rested_at() const { return rested_at_; }
  // Whether an answer of its has lately been slow to cross the link.
  bool is_in_transit() const { return env_.peers.is_in_transit(address_, env_.now); }
  // Since when it has had reason to send something, and has sent nothing.
  Time silent_since() const;
  uint64_t answers() const { return answers_; }
  // Whether so many have come since `answers` was this, that a request of that time must have been dropped.
  bool has_passed_over(uint64_t answers) const;

 private:
  const Env& env_;
  const Address address_;
  std::set<Place> line_;
  Place next_place_ = 0;
  uint64_t answers_ = 0;
  Time rested_at_{};
};

}  // namespace metalog::backup
