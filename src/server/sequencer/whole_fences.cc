#include "server/sequencer/whole_fences.h"

namespace metalog {
namespace {

constexpr size_t kMaxOpenRounds = 1024;

}  // namespace

bool WholeFences::receive(Address from, const Message& message) {
  if (const auto whole = message.as<wire::WholeFenceRequest>()) {
    if (raft_.serving()) waiting_.push_back({from, whole->request});
  } else if (auto reply = message.as<wire::FenceReply>()) {
    if (role_of(from) == Role::kSequencer && reply->boot == env_.boot) on_reply(from, std::move(*reply));
  } else {
    return false;
  }
  return true;
}

void WholeFences::poll() {
  if (waiting_.empty()) return;
  if (open_.size() == kMaxOpenRounds) open_.pop_front();
  open_.push_back({++rounds_, std::exchange(waiting_, {})});
  const wire::FenceRequest request{env_.boot, rounds_};
  for (const Address sequencer : raft_.sequencers()) {
    if (sequencer != env_.self) env_.send(sequencer, request);
  }
  on_reply(env_.self, raft_.fence(request));
}

void WholeFences::on_reply(Address from, wire::FenceReply reply) {
  if (open_.empty() || reply.round - open_.front().number >= open_.size()) return;
  const uint64_t number = reply.round;
  FenceQuorum& quorum = open_[number - open_.front().number].quorum;
  quorum.count(from, std::move(reply));
  // An asker fetches the entry from here, so the fence of a newer leader is of no use.
  if (quorum.leader() != env_.self || quorum.majority().empty()) return;
  const wire::FenceReply own = quorum.leaders_reply();
  for (; !open_.empty() && open_.front().number <= number; open_.pop_front()) {
    for (const auto& [address, request] : open_.front().askers)
      env_.send(address, wire::whole_fence(request, own.commit, own.incarnation));
  }
}

}  // namespace metalog
