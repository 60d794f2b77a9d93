#include "server/ordering/barriers.h"

#include <algorithm>

namespace metalog {
namespace {

using wire::Authority;

// A sequencer that has become slow would stay in the quickest majority if no other were ever asked.
constexpr uint64_t kRoundsForEachWideOne = 64;
constexpr size_t kMaxOpenRounds = 64;
// Longer than an election. The tries keep a pause of this process from counting.
constexpr Duration kFailingAfter = 2s;
constexpr unsigned kFailingAfterTries = 8;

}  // namespace

std::optional<Barrier> Barriers::on_reply(Address from, wire::BarrierReply reply) {
  if (open_.empty() || reply.round - open_.front().ticket.value >= open_.size()) return std::nullopt;
  const auto round = open_.begin() + static_cast<ptrdiff_t>(reply.round - open_.front().ticket.value);
  CHECK(round->ticket.value == reply.round);
  Barrier barrier{round->ticket, reply.commit, round->applied, from, reply.incarnation};
  const wire::Timestamp asked = reply.asked;
  const bool is_whole = reply.authority == Authority::kWhole;
  const bool is_sequencers = role_of(from) == Role::kSequencer;
  if (!is_whole) {
    if (is_sequencers) round->quorum.count(from, std::move(reply));
    std::vector<Address> majority = round->quorum.majority();
    if (majority.empty()) return std::nullopt;
    quickest_ = std::move(majority);
    barrier.index = round->quorum.leaders_reply().commit;
    barrier.incarnation = round->quorum.leaders_reply().incarnation;
    barrier.source = round->quorum.leader();
  }
  if (is_sequencers) env_.peers.answered(from, asked);
  relies_on_leader_ = is_whole && is_sequencers;
  open_.erase(open_.begin(), round + 1);
  failures_ = 0;
  // While answers keep coming, the later rounds are only queueing behind this one.
  retry_at_ = open_.empty() ? kNever : env_.now + timeout(0);
  return barrier;
}

// Frames show a queue at the next node sooner, and only barriers show the way beyond it.
Duration Barriers::timeout(unsigned failures) const {
  const Address next = upstream_.current();
  return std::max(env_.peers.timeout(role_of(next), failures), env_.frames.timeout(next, failures));
}

void Barriers::ask(const Round& round) {
  const wire::BarrierRequest request{env_.boot, round.ticket.value, wire::Timestamp::of(env_.now)};
  std::vector<Address>& relays = upstream_.to_test();
  if (upstream_.through_relay()) {
    relays.push_back(upstream_.current());
    if (failures_ > 0) upstream_.on_late_barrier();
  } else {
    const bool lacks_majority = failures_ > 0 || relies_on_leader_;
    const bool widely = lacks_majority || round.ticket.value % kRoundsForEachWideOne == 0 ||
                        std::ranges::find(quickest_, upstream_.current()) == quickest_.end();
    for (const Address sequencer : widely ? upstream_.sequencers() : quickest_) env_.send(sequencer, request);
    if (lacks_majority && upstream_.connected())
      env_.send(upstream_.current(), wire::WholeBarrierRequest{request});
  }
  std::ranges::sort(relays);
  relays.erase(std::unique(relays.begin(), relays.end()), relays.end());
  for (const Address relay : relays) {
    env_.peers.asked(relay);
    env_.send(relay, request);
  }
  relays.clear();
}

// A round begins when its request can leave, so it serves all who came while the frame gathered.
Time Barriers::next_start() const {
  if ((!wanted_ && upstream_.to_test().empty()) || open_.size() == kMaxOpenRounds) return kNever;
  if (failures_ > 0) return began_at_ + timeout(failures_ - 1) / 2;
  return env_.frames.ready_at(upstream_.current());
}

void Barriers::begin_round() {
  CHECK(open_.empty() || open_.back().ticket + 1 == next_);
  if (open_.empty()) retry_at_ = env_.now + timeout(0);
  open_.push_back({next_, state_.index()});
  ++next_;
  wanted_ = false;
  began_at_ = env_.now;
  ask(open_.back());
}

bool Barriers::failing() const {
  return !open_.empty() && failures_ >= kFailingAfterTries && env_.now - failing_since_ >= kFailingAfter;
}

Time Barriers::poll() {
  if (open_.empty()) retry_at_ = kNever;
  const bool overdue = env_.now >= retry_at_;
  // Without a leader, or before the first epoch, no one gets a barrier.
  if (failures_ == 0 || !upstream_.connected() || (overdue && !state_.in_use())) failing_since_ = env_.now;
  if (overdue) retry_at_ = env_.now + timeout(++failures_);
  const Time start = next_start();
  if (env_.now >= start || (overdue && start != kNever)) {
    begin_round();
    return retry_at_;
  }
  if (overdue) ask(open_.back());
  return std::min(retry_at_, start);
}

}  // namespace metalog
