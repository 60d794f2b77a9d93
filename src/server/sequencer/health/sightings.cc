#include "server/sequencer/health/sightings.h"

#include "common/base/text.h"

namespace metalog {
namespace {

constexpr Duration kTwinShownFor = 10min;

}  // namespace

Sightings::Sightings(const AwakeClock& clock, const State& committed, Address self,
                     std::vector<Member> configured)
    : clock_(clock), committed_(committed), never_members_(std::move(configured)) {
  // A newcomer can't tell a node that was never added from one that was removed before it joined.
  if (committed_.member_at(self) == nullptr) never_members_.clear();
  note_members();
}

void Sightings::note(const TwinSeen& twin) {
  if (committed_.member_at(twin.loop) != nullptr) twins_[with_loop(twin.loop, 0)] = {twin.host, clock_.now()};
}

void Sightings::note_members() {
  if (std::exchange(members_noted_, committed_.members_index()) == committed_.members_index()) return;
  std::erase_if(never_members_,
                [&](const Member& member) { return committed_.member_at(member.address()) != nullptr; });
}

void Sightings::add_to(wire::ClusterStatus& status) const {
  for (const Member& member : committed_.members()) {
    const auto twin = twins_.find(member.address());
    if (twin != twins_.end() && clock_.now() - twin->second.seen < kTwinShownFor)
      status.additions.twins.push_back({member.name, twin->second.host});
  }
  for (const Member& member : never_members_) {
    status.additions.mistakes.push_back(
        text(member.name, " is in the leading sequencer's file, but is no member: run `metalog member add`, ",
             "or take it out of the file and restart the sequencers"));
  }
}

}  // namespace metalog
