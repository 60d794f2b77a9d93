#include "server/sequencer/admin/member_check.h"

#include <algorithm>
#include <cctype>

#include "common/base/text.h"

namespace metalog {

Status check_node_name(Bytes name) {
  const auto plain = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  const auto allowed = [&](char letter) {
    return plain(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= 64 && plain(name[0]) && std::ranges::all_of(name, allowed)) return {};
  return Failure{
      text("'", name, "' isn't a name: 1 to 64 letters, digits and \"._-\", a letter or digit first")};
}

std::optional<std::string> flaw_of(const Member& member) {
  constexpr size_t kMaxTextBytes = 255;
  if (member.role != Role::kSequencer && member.role != Role::kStorage && member.role != Role::kRelay) {
    return "only sequencers, storage nodes and relays are members";
  }
  if (member.name.empty() || member.endpoint.empty()) return "a member needs a name and an endpoint";
  if (const Status named = check_node_name(member.name); !named) return named.failure().message;
  if (std::max(member.endpoint.size(), member.domain.size()) > kMaxTextBytes) {
    return text("a member's endpoint and domain have at most ", kMaxTextBytes, " bytes each");
  }
  if (member.loops == 0 || member.loops > kMaxLoops)
    return text("a member has 1 to ", int{kMaxLoops}, " loops");
  if (member.role == Role::kSequencer && member.loops != 1) return "a sequencer has one loop";
  return std::nullopt;
}

}  // namespace metalog
