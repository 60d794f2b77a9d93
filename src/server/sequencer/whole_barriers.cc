#include "server/sequencer/whole_barriers.h"

namespace metalog {
namespace {

constexpr size_t kMaxOpenRounds = 1024;

}  // namespace

bool WholeBarriers::receive(Address from, const Message& message) {
  if (const auto whole = message.as<wire::WholeBarrierRequest>()) {
    if (raft_.serving()) waiting_.push_back({from, whole->request});
  } else if (auto reply = message.as<wire::BarrierReply>()) {
    if (role_of(from) == Role::kSequencer && reply->boot == env_.boot) on_reply(from, std::move(*reply));
  } else {
    return false;
  }
  return true;
}

void WholeBarriers::poll() {
  if (waiting_.empty()) return;
  if (open_.size() == kMaxOpenRounds) open_.pop_front();
  open_.push_back({++rounds_, std::exchange(waiting_, {})});
  const wire::BarrierRequest request{env_.boot, rounds_};
  for (const Address sequencer : raft_.sequencers()) {
    if (sequencer != env_.self) env_.send(sequencer, request);
  }
  on_reply(env_.self, raft_.barrier(request));
}

void WholeBarriers::on_reply(Address from, wire::BarrierReply reply) {
  if (open_.empty() || reply.round - open_.front().number >= open_.size()) return;
  const uint64_t number = reply.round;
  BarrierQuorum& quorum = open_[number - open_.front().number].quorum;
  quorum.count(from, std::move(reply));
  // An asker fetches the entry from here, so the barrier of a newer leader is of no use.
  if (quorum.leader() != env_.self || quorum.majority().empty()) return;
  const wire::BarrierReply own = quorum.leaders_reply();
  for (; !open_.empty() && open_.front().number <= number; open_.pop_front()) {
    for (const auto& [address, request] : open_.front().askers)
      env_.send(address, wire::whole_barrier(request, own.commit, own.incarnation));
  }
}

}  // namespace metalog
