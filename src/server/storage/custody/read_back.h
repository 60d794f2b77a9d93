// The one rule for what a loop deletes of its own accord: it goes only after a peer has read its own copy of
// all of it. A peer that merely counts as healthy may have a bad block that nobody has found yet.
//
// This is the side that asks, and catch_up/verifier.h is the one that reads.
#pragma once

#include <map>

#include "server/ordering/feed.h"
#include "server/storage/log/log.h"

namespace metalog::storage {

inline constexpr Span kWholeLog{Offset(), Offset::max()};

class ReadBack {
 public:
  ReadBack(Env& env, const Feed& feed) : env_(env), feed_(feed) {}

  // These entries of the shard are to go, or the markers and held records that stand in for them. Those that
  // aren't ordered yet don't count. Repeat it for each shard before each call of `has_passed`: another range
  // replaces the last, and after a long pause all must be read anew.
  void require(ShardId shard, Span range);
  void withdraw(ShardId shard) { ranges_.erase(shard); }
  bool has_passed() const { return std::ranges::all_of(ranges_, is_read); }
  bool has_passed(ShardId required) const { return is_read({required, ranges_.at(required)}); }

  // It takes any message, and picks its answers out.
  void receive(Address from, const Message& message);
  // Returns when to call it again.
  Time poll();

  // Empty unless it has been waiting for a while. It continues the caller's sentence.
  const std::string& problem() const { return problem_; }
  // Whether no peer has been reading for a while.
  bool is_stuck() const;

 private:
  struct Range {
    Span required;
    Offset ordered_end;
    Offset read_end;
  };

  static bool is_read(const std::pair<const ShardId, Range>& item) {
    return item.second.read_end >= item.second.ordered_end;
  }
  void review_problem();

  Env& env_;
  const Feed& feed_;
  std::map<ShardId, Range> ranges_;
  uint64_t check_ = 0;
  uint32_t rounds_ = 0;
  Time ask_at_{};
  Time required_at_{};
  Time progressed_at_{};
  Time review_at_{};
  std::string problem_;
};

}  // namespace metalog::storage
