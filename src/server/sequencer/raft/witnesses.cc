#include "server/sequencer/raft/witnesses.h"

#include <algorithm>
#include <set>

#include "common/base/text.h"
#include "server/ordering/tree.h"

namespace metalog::raft {
namespace {

constexpr size_t kMostWitnesses = 9;
constexpr Duration kChoiceInterval = 100ms;
// How long a witness may be late. Once most have answered, a paused shard must not hold up the others.
constexpr Duration kPatience = 150ms;
constexpr Duration kPatienceWithTheRest = 3ms;
// If every shard needs the late ones anyway, only commands and the status lose by the wait.
constexpr Duration kPatienceWithAllShards = 3s;

struct Choice {
  std::vector<Address> loops;  // One of each node.
  size_t whole_shards = 0;     // So many have all their nodes in it, and share none.
};

Choice choice_in(const State& state) {
  Choice choice;
  std::set<Address> nodes;
  const auto is_new = [&](Address replica) { return !nodes.contains(with_loop(replica, 0)); };
  for (const bool only_whole : {true, false}) {
    for (ShardId id = 0; id < state.shard_count() && nodes.size() < kMostWitnesses; ++id) {
      const std::vector<Address>& replicas = state.shard(id).replicas;
      const bool is_whole =
          nodes.size() + replicas.size() <= kMostWitnesses && std::ranges::all_of(replicas, is_new);
      if (only_whole && !is_whole) continue;
      choice.whole_shards += is_whole ? 1 : 0;
      for (const Address replica : replicas) {
        if (nodes.size() < kMostWitnesses && nodes.insert(with_loop(replica, 0)).second)
          choice.loops.push_back(replica);
      }
    }
  }
  return choice;
}

// Until a record has been ordered under the first panel, unless that began with its history.
bool is_needed(const State& state) {
  if (state.panel().sets.empty()) return true;
  const auto is_its_restore = [&](const Incarnations::Incarnation& one) {
    return one.tail_before == state.tail() && is_of_restore(one.id);
  };
  return state.tail() == state.panel().first_tail && state.tail() > SeqNum() &&
         std::ranges::none_of(state.incarnations().kept, is_its_restore);
}

}  // namespace

MetaIndex Witnesses::poll(MetaIndex durable) {
  due_ = kNever;
  const State& state = log_.committed();
  if (state.version() < kSecondClusterVersion || !is_needed(state)) return durable;
  if (clock_.now() >= choose_at_) choose();
  if (!state.panel().sets.empty()) {
    first_panel_ = std::min(first_panel_, log_.commit());
    for (Witness& witness : witnesses_) ask(witness, first_panel_);
    return durable;
  }

  // The first panel is proposed once they have a committed entry. Cuts after it may yet be retracted.
  MetaIndex asked = state.version() >= kThirdClusterVersion ? log_.commit() : MetaIndex();
  for (MetaIndex index = log_.commit() + 1; index <= durable && !names_witnesses(log_.at(index)); ++index) {
    if (is_cut(log_.at(index))) asked = index;
  }
  for (Witness& witness : witnesses_) ask(witness, asked);
  for (MetaIndex index = log_.commit() + 1; index <= asked; ++index) {
    if (is_cut(log_.at(index)) && !is_witnessed(index)) return index - 1;
  }
  due_ = kNever;
  return durable;
}

bool Witnesses::holds_cuts_back(const State& tip) const {
  return !tip.panel().sets.empty() && is_needed(tip) && !has_outvoted(first_panel_);
}

bool Witnesses::has_outvoted(MetaIndex entry) const {
  const size_t missing =
      std::ranges::count_if(witnesses_, [&](const auto& one) { return one.synced < entry; });
  return missing < enough_followers_;
}

void Witnesses::choose() {
  choose_at_ = clock_.now() + kChoiceInterval;
  const std::vector<Witness> former = std::exchange(witnesses_, {});
  const State& state = log_.committed();
  const Tree tree(state.members(), env_.tuning.fan_out);
  is_large_ = tree.is_large();
  const Choice choice = choice_in(state);
  shares_all_nodes_ = choice.loops.size() <= std::min(2 * size_t{state.f()} + 1, kMostWitnesses - 1);
  // No more may be asked for than are left when f replicas of each shard are down.
  enough_followers_ = std::min(choice.whole_shards * (state.f() + 1), (choice.loops.size() + 1) / 2);
  for (const Address loop : choice.loops) {
    if (const auto found = std::ranges::find(former, loop, &Witness::address); found != former.end()) {
      witnesses_.push_back(*found);
      continue;
    }
    witnesses_.push_back({loop, is_large_ ? tree.relays().front()->address() : loop});
  }
}

void Witnesses::ask(Witness& witness, MetaIndex cut) {
  const Time now = clock_.now();
  if (witness.synced >= cut) return;
  if (witness.synced >= witness.asked) witness.owes_since = now;
  const bool is_news = cut > witness.asked && now < witness.owes_since + kPatience;
  if (is_news || now >= witness.ask_at) {
    const State& state = log_.committed();
    // A new leader has inherited this cut, and nobody has looked for it yet.
    if (const Member* member = state.term() < log_.term() ? state.member_at(witness.way) : nullptr)
      env_.introduce(*member);
    const wire::Witness request{{state.incarnations().current(), cut}, witness.address, env_.self};
    env_.send(witness.way, request);
    if (!is_large_ && witness.way != witness.address) env_.send(witness.address, request);
    witness.asked = cut;
    witness.ask_at = now + env_.frames.timeout(witness.way, is_news ? 0 : ++witness.repeats);
  }
  due_ = std::min(due_, witness.ask_at);
}

// All but f of them have f+1 replicas of each of their shards.
bool Witnesses::is_witnessed(MetaIndex cut) {
  const size_t missing = std::ranges::count_if(witnesses_, [&](const auto& one) { return one.synced < cut; });
  const bool has_most = 2 * missing < witnesses_.size();
  if (has_most && missing <= log_.committed().f()) return true;
  Duration patience = 2 * missing <= witnesses_.size() ? kPatienceWithTheRest : kPatience;
  if (shares_all_nodes_) patience = kPatienceWithAllShards;
  Time awaited_until{};
  for (const Witness& witness : witnesses_) {
    if (witness.synced >= cut || (!shares_all_nodes_ && clock_.now() < witness.congested_until)) continue;
    awaited_until = std::max(awaited_until, witness.owes_since + patience);
  }
  if (clock_.now() >= awaited_until) return true;
  due_ = std::min(due_, awaited_until);
  return false;
}

void Witnesses::on_answer(const wire::Witnessed& answer) {
  const auto witness = std::ranges::find(witnesses_, answer.witness, &Witness::address);
  if (witness == witnesses_.end() || answer.entry.index <= witness->synced ||
      answer.entry.incarnation != log_.committed().incarnations().current())
    return;
  witness->synced = answer.entry.index;
  witness->owes_since = clock_.now();
  witness->repeats = 0;
  if (answer.is_congested) witness->congested_until = clock_.now() + kPatience;
}

void Witnesses::on_report(const wire::Report& report, Address relay) {
  const auto witness = std::ranges::find(witnesses_, report.replica, &Witness::address);
  if (witness == witnesses_.end()) return;
  witness->follows |=
      report.replaces == report.boot && report.incarnation == log_.committed().incarnations().current();
  witness->way = relay == Address() ? witness->address : relay;
}

bool Witnesses::may_object() const {
  const State& state = log_.committed();
  if (state.tail() == SeqNum() || state.lineage().restore() || !is_needed(state)) return false;
  const size_t following = std::ranges::count_if(witnesses_, &Witness::follows);
  return state.tail() == state.incarnations().kept.back().tail_before && following < enough_followers_;
}

std::string Witnesses::obstacle() const {
  if (!may_object()) return "";
  std::string absent;
  for (const Witness& witness : witnesses_) {
    const Member* member = log_.committed().member_at(witness.address);
    if (!witness.follows && member != nullptr) absent += (absent.empty() ? "" : ", ") + member->name;
  }
  const size_t following = std::ranges::count_if(witnesses_, &Witness::follows);
  return text("all sequencers have restarted, so it needs ", enough_followers_ - following,
              " more of these witnesses: ", absent);
}

}  // namespace metalog::raft
