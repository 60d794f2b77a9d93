#include "ordering/fences.h"

#include <algorithm>

namespace metalog {
namespace {

using wire::Standing;

// A round costs several wake-ups, so on a busy node they are spaced and each serves more.
constexpr Duration kBusyGap = 250us;
constexpr size_t kBusyWaiters = 8;
constexpr size_t kMaxOpenRounds = 64;

}  // namespace

void Fences::count(Round& round, Address from, wire::FenceReply reply) {
  if (reply.standing != Standing::kVoter && reply.standing != Standing::kLeader) return;
  // Each reply was made after the round began, so a voter's lowest term is the one that says most.
  const auto known = std::ranges::find(round.votes, reply.voter, &Vote::boot);
  if (known == round.votes.end()) {
    round.votes.push_back({from, reply.voter, reply.term});
  } else {
    known->term = std::min(known->term, reply.term);
  }
  if (reply.standing == Standing::kLeader && (!round.leader || reply.term > round.leader->term)) {
    round.leader = std::move(reply);
    round.leader_address = from;
  }
}

std::vector<Address> Fences::supporters(const Round& round) {
  const std::vector<BootId>& electorate = round.leader->sequencers;
  std::vector<Address> found;
  for (const Vote& vote : round.votes) {
    if (vote.term <= round.leader->term && std::ranges::find(electorate, vote.boot) != electorate.end()) {
      found.push_back(vote.from);
    }
  }
  return found;
}

std::optional<Fence> Fences::on_reply(Address from, wire::FenceReply reply) {
  if (open_.empty() || reply.round - open_.front().ticket.value >= open_.size()) return std::nullopt;
  const auto round = open_.begin() + static_cast<ptrdiff_t>(reply.round - open_.front().ticket.value);
  CHECK(round->ticket.value == reply.round);
  Fence fence{round->ticket, reply.commit, round->applied, from, reply.life};
  if (role_of(from) == Role::kSequencer) {
    count(*round, from, std::move(reply));
    if (!round->leader) return std::nullopt;
    std::vector<Address> majority = supporters(*round);
    if (majority.size() * 2 <= round->leader->sequencers.size()) return std::nullopt;
    quickest_ = std::move(majority);
    fence.index = round->leader->commit;
    fence.life = round->leader->life;
    fence.source = round->leader_address;
  } else if (role_of(from) != Role::kRelay || reply.standing != Standing::kRelay) {
    return std::nullopt;
  }
  patience_.observe(env_.now - round->began);
  open_.erase(open_.begin(), round + 1);
  failures_ = 0;
  // While answers keep coming, the later rounds are only queueing behind this one.
  retry_at_ = open_.empty() ? kNever : env_.now + patience_.wait();
  return fence;
}

void Fences::ask(const Round& round) {
  const wire::FenceRequest request{env_.boot, round.ticket.value};
  const bool widely = failures_ > 0;
  if (upstream_.through_relay()) {
    env_.send(upstream_.current(), request);
    if (widely && upstream_.spare() != Address()) env_.send(upstream_.spare(), request);
    return;
  }
  const bool has_leader = std::ranges::find(quickest_, upstream_.current()) != quickest_.end();
  for (const Address sequencer : widely || !has_leader ? upstream_.sequencers() : quickest_) {
    env_.send(sequencer, request);
  }
}

Time Fences::next_start() const {
  if (waiting_ == 0 || open_.size() == kMaxOpenRounds) return kNever;
  if (failures_ > 0) return began_at_ + patience_.wait(failures_ - 1) / 2;
  // To a relay it travels with its reads' fetches. If it left a frame later, their answers would be too old.
  return upstream_.through_relay() || (open_.empty() && !busy_) ? env_.now : began_at_ + kBusyGap;
}

void Fences::begin_round() {
  CHECK(open_.empty() || open_.back().ticket + 1 == next_);
  if (open_.empty()) retry_at_ = env_.now + patience_.wait();
  open_.push_back({next_, env_.now, state_.index()});
  ++next_;
  busy_ = std::exchange(waiting_, 0) >= kBusyWaiters;
  began_at_ = env_.now;
  ask(open_.back());
}

Time Fences::poll() {
  if (open_.empty()) retry_at_ = kNever;
  const bool overdue = env_.now >= retry_at_;
  if (overdue) retry_at_ = env_.now + patience_.wait(++failures_);
  if (env_.now >= next_start() || (overdue && next_start() != kNever)) {
    begin_round();
  } else if (overdue) {
    ask(open_.back());
  }
  return std::min(retry_at_, next_start());
}

}  // namespace metalog
