#include "server/workflows/roster/pool.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace metalog::dispatcher {
namespace {

// Moving a place takes three heartbeats, so one stays for at least this long where it is used.
constexpr Duration kTurn = 100ms;

}  // namespace

void Pool::set_limit(uint32_t limit) {
  if (std::exchange(limit_, limit) == limit) return;
  // Another may have had this limit sooner, and so have got more than it seemed.
  for (auto& [name, bid] : others_) {
    if (bid) bid->has = std::max(bid->has, bid->asks);
  }
  granted_ = std::min(granted_, left_by_others([](const Bid& other) { return other.has; }));
  compute_allotment();
}

void Pool::set_demand(uint32_t busy, size_t demand, Time now) {
  busy_ = busy;
  demand_ = std::min<size_t>(demand, limit_);
  if (demand_ >= recent_demand_ || now >= recent_until_) {
    recent_demand_ = demand_;
    recent_until_ = now + kTurn;
  }
  if (busy > 0) turn_ends_ = std::min(turn_ends_, now + kTurn);
  has_turn_ &= demand > 0 && now < turn_ends_;
}

uint32_t Pool::left_by_others(const auto& taken, std::optional<uint32_t> if_unknown) const {
  uint64_t sum = 0;
  for (const auto& [name, bid] : others_) sum += bid ? taken(*bid) : if_unknown.value_or(limit_);
  return limit_ - std::min<uint64_t>(sum, limit_);
}

bool Pool::knows_all_bids() const {
  return std::ranges::all_of(others_, [](const auto& other) { return other.second.has_value(); });
}

bool Pool::may_be_used_elsewhere() const {
  return left_by_others([](const Bid& other) { return other.has; }) < limit_;
}

uint32_t Pool::unwanted_by_others() const {
  return left_by_others([](const Bid& other) { return other.wants; });
}

void Pool::set_members(const std::vector<std::string>& members, size_t seats) {
  std::erase_if(others_,
                [&](const auto& other) { return !std::ranges::binary_search(members, other.first); });
  for (const std::string& name : members) {
    if (name != own_name_) others_.try_emplace(name);
  }
  seat_ = std::ranges::find(members, own_name_) - members.begin();
  seats_ = std::min(seats, members.size());
  // The others have dropped it, and may have taken its places.
  if (seat_ >= seats_) seats_ = granted_ = 0;
  compute_allotment();
}

void Pool::apply(const std::string& name, const Bid& bid, uint64_t seq) {
  const auto held = [](const Bid& other) { return other.has; };
  if (name == own_name_) {
    const uint32_t before = granted_;
    granted_ = std::min({bid.asks, bid_.asks, std::max(granted_, left_by_others(held))});
    logged_ = std::max(bid.has, std::min(bid.asks, left_by_others(held)));
    if (before == 0 && granted_ > 0) {
      ticket_ = seq;
      has_turn_ = true;
      turn_ends_ = kNever;
    }
  } else {
    // It knows that the others have what they have stated, but may guess otherwise than this one what they
    // took.
    const auto stated = [](const Other& other) { return other.stated; };
    Other& kept = others_.at(name).emplace();
    const uint32_t left = left_by_others(stated, 0);
    const uint32_t free = left - std::min({left, logged_, granted_});
    kept = {bid, bid.has};
    kept.has = std::max(bid.has, knows_all_bids() ? std::min(bid.asks, free) : bid.asks);
    // One that was dropped may come back with calls that are still open, and this one may have taken their
    // places.
    granted_ = std::min(granted_, left_by_others(stated, 0));
  }
  compute_allotment();
}

void Pool::forget(const std::string& name) {
  if (name != own_name_) others_.at(name).reset();
  compute_allotment();
}

void Pool::assume(const std::string& name, const Bid& bid, uint64_t seq) {
  others_.at(name) = Other{bid, bid.has};
  others_.at(name)->has = std::max(bid.has, bid.asks);
  ticket_ = std::max(ticket_, seq);
  compute_allotment();
}

// Max-min fairness: it may have N places if each other one can still have N - 1, or what it has already.
void Pool::compute_allotment() {
  // It keeps what it has until it has heard from everyone.
  if (!knows_all_bids()) {
    allotment_ = granted_;
    return;
  }
  const auto may_have = [&](uint32_t places) {
    return places <= left_by_others([&](const Bid& other) {
             const bool is_ahead = granted_ > 0 || other.ticket < ticket_;
             return std::max(other.has, std::min(other.wants, std::max(places - 1, is_ahead ? 1U : 0U)));
           });
  };
  allotment_ = 0;
  for (uint32_t bit = std::bit_floor(limit_); bit > 0 && seats_ > 0; bit /= 2) {
    if (may_have(allotment_ + bit)) allotment_ += bit;
  }
}

Bid Pool::next_bid() const {
  const uint32_t wants = std::max(demand_, std::min(recent_demand_, room()));
  uint32_t asks = std::min(wants, fair_places());
  if (const uint32_t unwanted = unwanted_by_others();
      idle_ == Idle::kSpread && seats_ > 0 && unwanted > wants) {
    const uint32_t free = left_by_others([](const Bid& other) { return std::max(other.has, other.wants); });
    asks = std::max(asks, std::min<uint32_t>(wants + allotment_of(unwanted - wants, seat_, seats_), free));
  }
  asks = std::max(asks, busy_);
  return {std::clamp(granted_, busy_, asks), asks, wants, asks == 0 && wants > 0 ? ticket_ : 0};
}

Bid Pool::make_bid() {
  bid_ = next_bid();
  granted_ = std::min(granted_, bid_.has);
  return bid_;
}

bool Pool::is_pressing() const {
  const bool another_waits = std::ranges::any_of(
      others_, [](const auto& other) { return other.second && other.second->wants > other.second->has; });
  if (!another_waits && demand_ <= granted_) return false;
  const Bid next = next_bid();
  if (demand_ > granted_ && (next.asks > next.has || bid_.wants <= granted_)) return true;
  return another_waits && (next.has < logged_ || (next.wants <= next.has && bid_.wants > logged_));
}

}  // namespace metalog::dispatcher
