#include "sim/random_run/operator.h"

#include "server/sequencer/raft/consent.h"
#include "sim/cluster/excuse.h"
#include "sim/random_run/draw.h"

namespace metalog::sim {

Operator::Operator(SimCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {
  if (cluster.options().sequencers <= raft::kMostThatNeedConsent) excuse_awaited({});
}

// It does what a sequencer's health check says at two looks in a row.
void Operator::excuse_awaited(const std::set<std::string>& awaited_before) {
  std::set<std::string> awaited;
  for (const Host* sequencer : cluster_.hosts(Role::kSequencer)) {
    const std::string problem = sequencer->health().problem;
    for (const Node* node : cluster_.nodes(Role::kStorage)) {
      if (problem.ends_with(text("member excuse ", node->member.name, '`')))
        awaited.insert(node->member.name);
    }
  }
  for (const std::string& name : awaited) {
    if (awaited_before.contains(name)) start_excuse(cluster_, name);
  }
  cluster_.world().scheduler().after(200ms, [this, awaited] { excuse_awaited(awaited); });
}

void Operator::start_change() {
  if (finishing_ || !idle() || cluster_.state().index() == MetaIndex()) return;
  switch (random_.below(5)) {
    case 0:
      plan_ = {wire::AddCommand{cluster_.add_node(one_of(random_, {Role::kStorage, Role::kRelay})).member}};
      break;
    case 1: {
      const Member member = any_member(Role::kStorage);
      plan_ = {wire::DrainCommand{member.name}, wire::AddCommand{member}};
      break;
    }
    case 2:
      replace(Role::kStorage);
      break;
    default:
      replace(cluster_.options().relays > 0 && random_.chance(0.3) ? Role::kRelay : Role::kSequencer);
  }
  plan_.emplace_back(wire::StatusCommand{});
  send();
}

void Operator::upgrade() {
  if (finishing_) return;
  if (cluster_.state().index() > MetaIndex()) {
    const bool goes_back = random_.chance(0.15);
    cluster_.install(goes_back ? cluster_.options().release : next_release());
    if (!restart_an_outdated_loop() && !goes_back && idle()) {
      plan_ = {wire::FinalizeCommand{next_release().newest}};
      return send();
    }
  }
  cluster_.world().scheduler().after(any_scale(random_, 1ms, 100ms), [this] { upgrade(); });
}

bool Operator::restart_an_outdated_loop() {
  std::vector<Host*> outdated;
  for (const Node& node : cluster_.nodes()) {
    std::ranges::copy_if(node.loops, std::back_inserter(outdated), [](Host* loop) {
      return loop->up() && loop->env().release != loop->options.release;
    });
  }
  if (outdated.empty()) return false;
  if (Host* loop = pick(random_, outdated); !loop->paused()) {
    loop->crash();
    loop->boot();
  }
  return true;
}

void Operator::finish() {
  finishing_ = true;
  if (cluster_.world().run_until([this] { return idle(); }, 30s)) return;
  cluster_.evidence().problem(Request(plan_.front()), " still waits for: ", waiting_for_);
}

Member Operator::any_member(Role role) {
  std::vector<Member> members = cluster_.state().members();
  std::erase_if(members, [&](const Member& member) { return member.role != role; });
  return pick(random_, members);
}

// The old node keeps running, and must do no harm.
void Operator::replace(Role role) {
  const Member fresh = cluster_.add_node(role).member;
  const std::string old = any_member(role).name;
  plan_ = {wire::AddCommand{fresh}, wire::RemoveCommand{old}};
  if (role == Role::kSequencer && cluster_.options().sequencers == kMaxSequencers)
    std::swap(plan_[0], plan_[1]);
  if (role == Role::kStorage) plan_.emplace_front(wire::ReplaceCommand{old, fresh});
}

void Operator::send() {
  cluster_.engine(random_.below(cluster_.options().engines))
      .start(plan_.front(), 1s, [this](const Answer& answer) { on_answer(answer); });
}

void Operator::on_answer(const Answer& answer) {
  const bool status = std::holds_alternative<wire::StatusCommand>(plan_.front());
  const auto progress = decode<wire::Completion>(answer.text);
  waiting_for_ = answer.ok() && progress ? progress->waiting_for : answer.text;
  if (answer.ok() &&
      !(status ? decode<wire::ClusterStatus>(answer.text).has_value() : progress.has_value())) {
    return cluster_.evidence().problem("a command's result is malformed");
  }
  // A drain is refused if too few nodes would be left.
  const bool refused = answer.error && !answer.retryable();
  if (refused && !std::holds_alternative<wire::DrainCommand>(plan_.front())) {
    return cluster_.evidence().problem("a command was refused: ", answer);
  }
  if (refused || (answer.ok() && (status || progress->done))) plan_.pop_front();
  if (!idle()) cluster_.world().scheduler().after(50ms, [this] { send(); });
}

}  // namespace metalog::sim
