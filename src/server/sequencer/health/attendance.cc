#include "server/sequencer/health/attendance.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog {
namespace {

constexpr Duration kPresenceLifetime = 4 * wire::kPresenceInterval;
// Further loops are left out until others have gone.
constexpr size_t kMaxLoops = 1 << 16;

}  // namespace

void Attendance::Count::add(const wire::Presence& presence, int step) {
  const Role role = role_of(presence.loop);
  all += step;
  if (role == Role::kSequencer) sequencers += step;
  if (role == Role::kEngine) (presence.bypassed ? relayed_engines : direct_engines) += step;
  if (role == Role::kRelay && !presence.bypassed) relays += step;
}

void Attendance::on_presence(wire::Presence presence) {
  const Address loop = presence.loop;
  forget(loop);
  if (heard_.size() == kMaxLoops) return;
  present_.add(presence, 1);
  for (const Address peer : presence.unreachable) complaints_[peer].add(presence, 1);
  heard_[loop] = {std::move(presence), clock_.now()};
}

void Attendance::forget(Address loop) {
  const auto found = heard_.find(loop);
  if (found == heard_.end()) return;
  const wire::Presence& presence = found->second.presence;
  present_.add(presence, -1);
  for (const Address peer : presence.unreachable) {
    const auto count = complaints_.find(peer);
    CHECK(count != complaints_.end());
    count->second.add(presence, -1);
    if (count->second.all == 0) complaints_.erase(count);
  }
  heard_.erase(found);
}

void Attendance::expire() {
  for (auto next = heard_.begin(); next != heard_.end();) {
    const auto& [loop, heard] = *next++;
    if (clock_.now() - heard.at > kPresenceLifetime) forget(loop);
  }
}

const wire::Presence* Attendance::find(Address loop) const {
  const auto found = heard_.find(loop);
  return found == heard_.end() ? nullptr : &found->second.presence;
}

bool Attendance::has_engine(const std::function<bool(const wire::Presence&)>& fits) const {
  for (auto next = heard_.lower_bound(make_address(Role::kEngine, 0));
       next != heard_.end() && role_of(next->first) == Role::kEngine; ++next) {
    if (!fits || fits(next->second.presence)) return true;
  }
  return false;
}

size_t Attendance::complaints(Address loop) const {
  const auto found = complaints_.find(loop);
  return found == complaints_.end() ? 0 : found->second.all;
}

bool Attendance::complains(Address loop, Address about) const {
  const auto found = complaints_.contains(about) ? heard_.find(loop) : heard_.end();
  return found != heard_.end() && std::ranges::binary_search(found->second.presence.unreachable, about);
}

size_t Attendance::complaints_of_engines(Address loop) const {
  const auto found = complaints_.find(loop);
  return found == complaints_.end() ? 0 : found->second.direct_engines + found->second.relayed_engines;
}

std::vector<Address> Attendance::storage_loops_that_miss(Address loop) const {
  std::vector<Address> loops;
  if (is_missed_by_engines_at_most(loop)) return loops;
  for (auto next = heard_.lower_bound(make_address(Role::kStorage, 0));
       next != heard_.end() && role_of(next->first) == Role::kStorage; ++next) {
    if (std::ranges::binary_search(next->second.presence.unreachable, loop)) loops.push_back(next->first);
  }
  return loops;
}

bool Attendance::gets_requests(Address loop) const {
  const auto found = complaints_.find(loop);
  if (found == complaints_.end()) return true;
  // A relay has no requests of its own.
  const auto senders_among = [&](const Count& count) {
    return count.direct_engines + (present_.relayed_engines > 0 ? count.relays : 0);
  };
  return senders_among(present_) == 0 || senders_among(found->second) < senders_among(present_);
}

bool Attendance::is_reached_by_other_roles(Address sequencer) const {
  const auto found = complaints_.find(sequencer);
  return found == complaints_.end() || found->second.all == found->second.sequencers;
}

bool Attendance::is_missed_by_engines_at_most(Address loop) const {
  return complaints(loop) == complaints_of_engines(loop);
}

std::vector<const wire::Presence*> Attendance::all() const {
  std::vector<const wire::Presence*> presences;
  presences.reserve(heard_.size());
  for (const auto& [loop, heard] : heard_) presences.push_back(&heard.presence);
  return presences;
}

}  // namespace metalog
