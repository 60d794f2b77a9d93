#include "server/sequencer/attendance.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog {
namespace {

constexpr Duration kPresenceLifetime = 4 * wire::kPresenceInterval;
// Further loops are left out until others have gone.
constexpr size_t kMaxLoops = 1 << 16;

size_t as_sender(const wire::Presence& presence) {
  const Role role = role_of(presence.loop);
  return (role == Role::kEngine || role == Role::kRelay) && !presence.bypassed ? 1 : 0;
}

}  // namespace

void Attendance::on_presence(wire::Presence presence) {
  const Address loop = presence.loop;
  forget(loop);
  if (heard_.size() == kMaxLoops) return;
  senders_ += as_sender(presence);
  for (const Address peer : presence.unreachable) {
    ++complaints_[peer].all;
    complaints_[peer].of_senders += as_sender(presence);
  }
  heard_[loop] = {std::move(presence), clock_.now()};
}

void Attendance::forget(Address loop) {
  const auto found = heard_.find(loop);
  if (found == heard_.end()) return;
  const wire::Presence& presence = found->second.presence;
  senders_ -= as_sender(presence);
  for (const Address peer : presence.unreachable) {
    const auto count = complaints_.find(peer);
    CHECK(count != complaints_.end());
    count->second.of_senders -= as_sender(presence);
    if (--count->second.all == 0) complaints_.erase(count);
  }
  heard_.erase(found);
}

void Attendance::expire() {
  for (auto next = heard_.begin(); next != heard_.end();) {
    const auto& [loop, heard] = *next++;
    if (clock_.now() - heard.at > kPresenceLifetime) forget(loop);
  }
}

bool Attendance::has_engine() const {
  const auto first = heard_.lower_bound(make_address(Role::kEngine, 0));
  return first != heard_.end() && role_of(first->first) == Role::kEngine;
}

size_t Attendance::complaints(Address loop) const {
  const auto found = complaints_.find(loop);
  return found == complaints_.end() ? 0 : found->second.all;
}

bool Attendance::complains(Address loop, Address about) const {
  const auto found = complaints_.contains(about) ? heard_.find(loop) : heard_.end();
  return found != heard_.end() && std::ranges::binary_search(found->second.presence.unreachable, about);
}

bool Attendance::gets_requests(Address loop) const {
  const auto found = complaints_.find(loop);
  return found == complaints_.end() || senders_ == 0 || found->second.of_senders < senders_;
}

std::vector<const wire::Presence*> Attendance::all() const {
  std::vector<const wire::Presence*> presences;
  presences.reserve(heard_.size());
  for (const auto& [loop, heard] : heard_) presences.push_back(&heard.presence);
  return presences;
}

}  // namespace metalog
