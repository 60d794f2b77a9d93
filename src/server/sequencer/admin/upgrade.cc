#include "server/sequencer/admin/upgrade.h"

#include <boost/algorithm/string/join.hpp>

#include "common/base/text.h"

namespace metalog {
namespace {

constexpr size_t kMaxNamed = 5;

SoftwareRelease release_of(const Member& member, const State& tip, const Attendance& attendance) {
  SoftwareRelease release;
  for (uint8_t loop = 0; loop < member.loops; ++loop) {
    const wire::Presence* presence = attendance.find(member.address(loop));
    if (presence == nullptr) return {};
    if (member.role != Role::kRelay && presence->boot != tip.boot_of(presence->loop)) return {};
    if (loop == 0 || presence->release.newest < release.newest) release = presence->release;
  }
  return release;
}

}  // namespace

std::vector<wire::NodeRelease> releases_of_nodes(const State& tip, const Attendance& attendance,
                                                 std::vector<std::string> configured_engines) {
  std::vector<wire::NodeRelease> releases;
  for (const Member& member : tip.members())
    releases.push_back({member.name, member.endpoint, release_of(member, tip, attendance)});
  // Each loop of an engine has an address of its own, and an earlier boot's may not have expired yet.
  std::map<std::pair<std::string, std::string>, SoftwareRelease> engines;
  for (const wire::Presence* presence : attendance.all()) {
    if (presence->engine.role != Role::kEngine) continue;
    SoftwareRelease& oldest =
        engines.try_emplace({presence->engine.name, presence->engine.endpoint}, presence->release)
            .first->second;
    if (presence->release.newest < oldest.newest) oldest = presence->release;
  }
  for (const auto& [engine, release] : engines) releases.push_back({engine.first, engine.second, release});
  std::erase_if(configured_engines, [&](const std::string& name) {
    const auto heard = engines.lower_bound({name, ""});
    return heard != engines.end() && heard->first.first == name;
  });
  // One that isn't heard may only be stalled or cut off.
  for (std::string& name : configured_engines) releases.push_back({.node = std::move(name)});
  return releases;
}

std::string obstacle_to_version(ClusterVersion version, const std::vector<wire::NodeRelease>& releases) {
  std::vector<std::string> named;
  size_t count = 0;
  for (const auto& [node, endpoint, release] : releases) {
    if (release.newest < version && ++count <= kMaxNamed)
      named.push_back(text(node, " (", release.name.empty() ? "not heard" : release.name, ')'));
  }
  if (count == 0) return "";
  return text(boost::join(named, ", "), count > kMaxNamed ? text(" and ", count - kMaxNamed, " more") : "",
              " to run the new release");
}

ClusterVersion newest_version(const wire::StatusSupplement& status) {
  ClusterVersion newest = status.version;
  for (const wire::NodeRelease& node : status.releases) newest = std::max(newest, node.release.newest);
  return newest;
}

}  // namespace metalog
