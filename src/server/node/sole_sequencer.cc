#include "server/node/sole_sequencer.h"

#include <algorithm>
#include <future>

#include "server/runtime/dialer.h"

namespace metalog {
namespace {

// The members as the first storage node that answers knows them, so one that is paused delays nothing.
std::vector<Member> ask_storage_for_members(const Config& config, const TlsContext* tls) {
  std::promise<std::vector<Member>> members;
  std::future<std::vector<Member>> answer = members.get_future();
  auto awaited = std::ranges::count(config.nodes, Role::kStorage, &NodeConfig::role);
  if (awaited == 0) return {};
  const auto take = [&](Result<Dialed> dialed) {
    if (awaited == 0) return;
    const bool ours = dialed && dialed->welcome.cluster == config.cluster;
    awaited = ours ? 0 : awaited - 1;
    if (awaited == 0) members.set_value(ours ? std::move(dialed->welcome.seeds) : std::vector<Member>());
  };
  Dialer dialer(tls);
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kStorage) dialer.dial({.endpoint = node.address.text(), .done = take});
  }
  return answer.get();
}

}  // namespace

std::optional<std::string> find_sole_sequencers_twin(const Config& config, const NodeConfig& node,
                                                     const TlsContext* tls) {
  if (node.role != Role::kSequencer || std::ranges::count(config.nodes, node.role, &NodeConfig::role) != 1)
    return std::nullopt;
  std::vector<Member> members = ask_storage_for_members(config, tls);
  std::ranges::reverse(members);  // Of two endpoints, the second is the metalog's.
  const auto known = std::ranges::find(members, node.name, &Member::name);
  std::string endpoint = known == members.end() ? node.address.text() : known->endpoint;
  // Anyone may come and go as an engine, and only that name of this cluster welcomes this hello.
  const wire::PeerHello hello{.cluster = config.cluster,
                              .from = make_address(Role::kEngine, random_id()),
                              .boot = BootId{random_id()},
                              .to = node.member().address()};
  if (!Dialer(tls).dial_and_wait({endpoint, hello})) return std::nullopt;
  return endpoint;
}

}  // namespace metalog
