// The part of the status that comes from the loops' presences.
#include <algorithm>
#include <set>

#include "server/sequencer/admin/status.h"

namespace metalog {
namespace {

// Hundreds of engines may fail to reach one node.
constexpr size_t kMaxNamedWitnesses = 3;

bool all_loops_present(const Attendance& attendance, const Member& member) {
  for (uint8_t loop = 0; loop < member.loops; ++loop) {
    if (!attendance.present(member.address(loop))) return false;
  }
  return true;
}

// Each loop of an engine has an address of its own, and so has each of its boots.
void add_engines(const Attendance& attendance, std::vector<Member>& engines) {
  for (const wire::Presence* presence : attendance.all()) {
    if (presence->engine.role == Role::kEngine) engines.push_back(presence->engine);
  }
  const auto key = [](const Member& engine) { return std::tie(engine.name, engine.domain, engine.endpoint); };
  std::ranges::sort(engines, {}, key);
  engines.erase(std::unique(engines.begin(), engines.end()), engines.end());
}

}  // namespace

void add_attendance(const State& state, const Attendance& attendance, wire::ClusterStatus& status) {
  add_engines(attendance, status.additions.engines);
  std::map<Address, std::set<std::string>> witnesses;
  for (const wire::Presence* presence : attendance.all()) {
    if (!presence->mistake.empty()) status.additions.mistakes.push_back(presence->mistake);
    const Member* member = state.member_at(presence->loop);
    const std::string& name = member != nullptr ? member->name : presence->engine.name;
    // A node that has been removed, and still runs, has no name any more, and no need to reach anyone.
    if (name.empty()) continue;
    for (const Address loop : presence->unreachable) {
      if (loop != presence->loop) {
        witnesses[with_loop(loop, 0)].insert(name);
      } else {
        status.additions.mistakes.push_back(text(name, " can't send large packets: check its MTU"));
      }
    }
  }
  for (wire::NodeStatus& node : status.nodes) {
    if (node.member.role == Role::kRelay) node.up = all_loops_present(attendance, node.member);
    const auto found = witnesses.find(node.member.address());
    if (!node.up || found == witnesses.end()) continue;
    std::vector<std::string> names(found->second.begin(), found->second.end());
    names.resize(std::min(names.size(), kMaxNamedWitnesses));
    status.additions.unreachable.push_back(
        {node.member.name, std::move(names), static_cast<uint32_t>(found->second.size())});
  }
}

std::vector<std::string> absent_engines(std::vector<std::string> names, const wire::ClusterStatus& status) {
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::binary_search(status.additions.engines, name, {}, &Member::name);
  });
  return names;
}

}  // namespace metalog
