#include "server/objects/turnstiles.h"

namespace metalog::objects {
namespace {

constexpr Duration kLongestPass = 250ms;

}  // namespace

Task<Turnstiles::Pass> Turnstiles::enter(const std::string& tag, uint64_t rank) {
  const auto [place, is_new] = by_tag_.try_emplace(tag);
  Turnstile& turnstile = place->second;
  if (is_new) leave_at(Time(), tag, turnstile);
  return from_callback<Pass>([&](const auto& done) { turnstile.waiting.emplace(rank, done); });
}

void Turnstiles::leave(const std::string& tag, Pass pass) {
  const auto found = by_tag_.find(tag);
  if (found == by_tag_.end() || found->second.pass != pass) return;
  Turnstile& turnstile = found->second;
  if (turnstile.waiting.empty()) return void(by_tag_.erase(found));
  turnstile.pass = ++last_pass_;
  timers_.soon(
      std::bind_front(turnstile.waiting.extract(turnstile.waiting.begin()).mapped(), turnstile.pass));
  leave_at(timers_.now() + kLongestPass, tag, turnstile);
}

void Turnstiles::leave_at(Time time, const std::string& tag, Turnstile& turnstile) {
  turnstile.expiry = timers_.at(time, [this, tag, pass = turnstile.pass] { leave(tag, pass); });
}

}  // namespace metalog::objects
