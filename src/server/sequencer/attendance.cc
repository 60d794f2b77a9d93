#include "server/sequencer/attendance.h"

#include "common/base/check.h"

namespace metalog {
namespace {

constexpr Duration kPresenceLifetime = 4 * wire::kPresenceInterval;
// Further loops are left out until others have gone.
constexpr size_t kMaxLoops = 1 << 16;

}  // namespace

void Attendance::on_presence(wire::Presence presence) {
  const Address loop = presence.loop;
  forget(loop);
  if (heard_.size() == kMaxLoops) return;
  for (const Address peer : presence.unreachable) ++complaints_[peer];
  heard_[loop] = {std::move(presence), clock_.now()};
}

void Attendance::forget(Address loop) {
  const auto found = heard_.find(loop);
  if (found == heard_.end()) return;
  for (const Address peer : found->second.presence.unreachable) {
    const auto count = complaints_.find(peer);
    CHECK(count != complaints_.end());
    if (--count->second == 0) complaints_.erase(count);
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
  return found == complaints_.end() ? 0 : found->second;
}

std::vector<const wire::Presence*> Attendance::all() const {
  std::vector<const wire::Presence*> presences;
  presences.reserve(heard_.size());
  for (const auto& [loop, heard] : heard_) presences.push_back(&heard.presence);
  return presences;
}

}  // namespace metalog
