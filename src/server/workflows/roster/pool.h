// A limit on concurrent calls that all dispatchers share. Each states a *bid* in its heartbeats, and the
// order of the log decides who gets a free place. A dispatcher gives up only idle places, and before it says
// so. So the places in use never exceed the limit while the dispatchers agree on who is alive.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/base/types.h"

namespace metalog::dispatcher {

struct Bid {
  bool operator==(const Bid&) const = default;

  uint32_t has = 0;     // It keeps these places,
  uint32_t asks = 0;    // and takes free ones until it has this many.
  uint32_t wants = 0;   // It could use this many.
  uint64_t ticket = 0;  // If not everyone can have a place, the lowest ticket is next.
};

class Pool {
 public:
  // What becomes of the places that nobody wants. If they are spread, most calls need no heartbeat.
  enum class Idle { kSpread, kFreed };

  Pool(std::string own_name, uint32_t limit, Idle idle = Idle::kSpread)
      : own_name_(std::move(own_name)), idle_(idle), limit_(limit) {}

  void set_limit(uint32_t limit);
  // It may start a call while it has fewer than this.
  uint32_t room() const { return std::min(granted_, fair_places()); }
  // `demand` includes the `busy` places.
  void set_demand(uint32_t busy, size_t demand, Time now);

  // Call these for each heartbeat, in the log's order. `members` are sorted, and include the bid's writer.
  void set_members(const std::vector<std::string>& members, size_t seats);
  void apply(const std::string& name, const Bid& bid, uint64_t seq);
  // In place of `apply`, if the bid is unknown.
  void forget(const std::string& name);
  // For a pool that is made after that heartbeat, and can't know which of its places the other one has got.
  void assume(const std::string& name, const Bid& bid, uint64_t seq);

  // For this dispatcher's next heartbeat. The places that it leaves out are given up at once.
  Bid make_bid();
  bool has_news() const { return next_bid() != bid_; }
  // Whether a workflow is waiting for that heartbeat, here or elsewhere.
  bool is_pressing() const;
  bool is_asking() const { return demand_ > granted_ && next_bid().asks > granted_; }
  bool may_be_used_elsewhere() const;
  uint32_t unwanted_by_others() const;
  // Then nobody has been told of a bid, so it may go.
  bool is_unused() const { return bid_ == Bid() && logged_ == 0 && !has_news(); }

 private:
  // Another's last bid, where `has` includes the most that it can have taken.
  struct Other : Bid {
    uint32_t stated = 0;  // Its own word for `has`.
  };

  Bid next_bid() const;
  uint32_t fair_places() const { return std::max<uint32_t>(allotment_, has_turn_ && granted_ > 0 ? 1 : 0); }
  bool knows_all_bids() const;
  void compute_allotment();
  // What the others leave if each takes so many. By default, one whose bid is unknown takes all.
  uint32_t left_by_others(const auto& taken, std::optional<uint32_t> if_unknown = {}) const;

  const std::string own_name_;
  const Idle idle_;
  uint32_t limit_;
  std::map<std::string, std::optional<Other>> others_;
  size_t seat_ = 0;
  size_t seats_ = 0;  // Zero unless it has one.
  Bid bid_;
  uint32_t granted_ = 0;
  uint32_t logged_ = 0;     // What the others take it to have.
  uint32_t allotment_ = 0;  // The most that it may have, given what the others have and want.
  uint32_t busy_ = 0;
  uint32_t demand_ = 0;
  uint32_t recent_demand_ = 0;
  Time recent_until_{};
  // One that gets its first place uses that for a while, even if others wait.
  uint64_t ticket_ = 0;
  bool has_turn_ = false;
  Time turn_ends_ = kNever;
};

// By name.
using Pools = std::map<std::string, Pool>;

// A seat's part of something that is shared out evenly.
constexpr size_t allotment_of(size_t total, size_t seat, size_t seats) {
  return total / seats + (seat < total % seats ? 1 : 0);
}

}  // namespace metalog::dispatcher
